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
	adopted, err := b.API.AdoptDomains(ctx, &ferryv1.AdoptDomainsRequest{
		At: host, Names: []string{spec.Name}, Group: spec.Group, Policy: ferryv1.PolicyOf(spec.Policy),
		Join: map[string]string{libvirtd.Bridge: spec.Tenant}, Ips: map[string]string{spec.MAC.String(): spec.IP.String()},
	})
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
	b.VMs = append(b.VMs, entry.VM)
	return nil
}
