package testbed

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// adoptDomains has libvirt boot those of the scenario's VMs that are its domains, and Ferry adopt them.
func (b *Testbed) adoptDomains(ctx context.Context) error {
	vms := slices.DeleteFunc(b.Scenario.VMs(), func(vm scenario.VM) bool { return vm.Group.Hypervisor != fleet.Libvirt })
	if len(vms) == 0 {
		return nil
	}
	if err := b.Local.AwaitLibvirt(ctx); err != nil {
		return err
	}
	for i, vm := range vms {
		spec := b.specOf(vm)
		spec.NIC = fleet.NIC{MAC: fleet.MAC{0x52, 0x54, 0, 0, byte(i >> 8), byte(i)}, IP: netip.AddrFrom4([4]byte{100, 125, byte(i >> 8), byte(i)})}
		if err := libvirtd.Daemon(vm.Host).Boot(ctx, spec); err != nil {
			return err
		}
		if err := b.Adopt(ctx, vm.Host, spec); err != nil {
			return err
		}
	}
	return nil
}

// Adopt has Ferry adopt a domain that a host's libvirt runs, and adds its record to VMs.
func (b *Testbed) Adopt(ctx context.Context, host string, spec fleet.Spec) error {
	request := &ferryv1.AdoptDomainsRequest{At: host, Names: []string{spec.Name}, Group: spec.Group, Policy: ferryv1.PolicyOf(spec.Policy)}
	bridged := spec.Tenant == scenario.Bridges
	if !bridged {
		request.Join, request.Ips = map[string]string{libvirtd.Bridge: spec.Tenant}, map[string]string{spec.MAC.String(): spec.IP.String()}
	}
	adopted, err := b.API.AdoptDomains(ctx, request)
	if err != nil {
		return err
	}
	if reason := adopted.Failures[spec.Name]; reason != "" {
		return fmt.Errorf("adopt %s: %s", spec.Name, reason)
	}
	entry, err := b.Ledger.VM(ctx, spec.Name)
	if err != nil {
		return err
	}
	if bridged { // for the clients
		entry.VM.Tenant, entry.VM.MAC, entry.VM.IP = spec.Tenant, spec.MAC, spec.IP
	}
	b.VMs = append(b.VMs, entry.VM)
	return nil
}
