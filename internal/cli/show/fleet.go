package show

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// VMs lists VMs in a table.
func VMs(w io.Writer, vms []*ferryv1.VM) {
	sizes := map[int64]string{}
	printLongTable(w, len(vms), []string{"NAME", "HOST", "STATE", "MEMORY", "TENANT", "IP", "MAC", "SEQUENCE"}, func(i int, cells []string) []string {
		vm, s := vms[i], vms[i].Spec
		if sizes[s.Memory] == "" {
			sizes[s.Memory] = sizeOrDash(s.Memory)
		}
		return append(cells, s.Name, vm.Host, vm.State, sizes[s.Memory], cmp.Or(s.Tenant, "-"), cmp.Or(s.Ip, "-"), cmp.Or(s.Mac, "-"), strconv.Itoa(int(vm.Sequence)))
	})
	var unchecked []string
	for _, vm := range vms {
		if vm.Unchecked {
			unchecked = append(unchecked, vm.Spec.Name)
		}
	}
	if len(unchecked) > 0 {
		fmt.Fprintf(w, "unchecked, since a move has not reported its memory check: %s\n", Names(unchecked))
	}
}

// VM describes one VM, and gives the command that would create it again.
func VM(w io.Writer, vm *ferryv1.VM, create string) {
	s := vm.Spec
	t := newTable(w, "name:", s.Name)
	row := func(name string, value any) {
		if value != "" {
			t.row(name+":", value)
		}
	}
	row("state", vm.State)
	row("host", vm.Host)
	row("moving to", vm.MovingTo)
	row("group", s.Group)
	row("tenant", s.Tenant)
	row("ip", s.Ip)
	row("ip6", s.Ip6)
	row("virtual IPs", strings.Join(s.VirtualIps, " "))
	if s.Router {
		row("router", "yes")
	}
	row("mac", s.Mac)
	row("sequence", vm.Sequence)
	row("memory", sizeOrDash(s.Memory))
	if vm.Unchecked {
		row("memory check", "not reported for a move since its boot; see ferry history "+s.Name)
	}
	if vm.QemuReplaced {
		row("QEMU", vm.QemuVersion+", which has since been replaced on disk")
	} else {
		row("QEMU", vm.QemuVersion)
	}
	if g := s.GetQemu(); g != nil {
		row("vCPUs", g.Cpus)
		row("disk", g.Disk)
		row("kernel", g.Kernel)
	}
	if d := s.GetLibvirt(); d != nil {
		row("vCPUs", d.Cpus)
		row("libvirt's UUID", d.Uuid)
		for _, more := range d.More {
			row("interface", fmt.Sprintf("%s has %s in tenant %s", more.Mac, more.Ip, more.Tenant))
		}
		if d.Bridged > 0 {
			row("on your own networks", Count(int(d.Bridged), "interface"))
		}
	}
	row("max_silence", span(s.Policy.GetMaxSilence()))
	row("max_slowdown", s.Policy.GetMaxSlowdown())
	row("check_silence", checkSilence(s.Policy))
	t.Flush()
	fmt.Fprintf(w, "\nTo create it again:\n  %s\n", create)
}

// Networks lists networks in a table.
func Networks(w io.Writer, networks []*ferryv1.Network) {
	t := newTable(w, "TENANT", "VNI", "SUBNET", "GATEWAY", "SUBNET6", "GATEWAY6", "DNS", "MTU", "VMS")
	for _, n := range networks {
		t.row(n.Tenant, n.Vni, n.Subnet, n.Gateway, cmp.Or(n.Subnet6, "-"), cmp.Or(n.Gateway6, "-"), cmp.Or(strings.Join(n.Dns, ","), "-"), n.Mtu, n.Vms)
	}
	t.Flush()
}

// Policies lists VMs' policies in a table.
func Policies(w io.Writer, vms []*ferryv1.VM) {
	t := newTable(w, "NAME", "GROUP", "MAX_SILENCE", "MAX_SLOWDOWN", "SPREAD", "SPREAD_RACKS", "IF_STUCK", "REQUIRE", "CHECK_SILENCE")
	for _, vm := range vms {
		p := vm.Spec.Policy
		t.row(vm.Spec.Name, cmp.Or(vm.Spec.Group, "-"), span(p.GetMaxSilence()), p.GetMaxSlowdown(), p.GetSpread(), p.GetSpreadRacks(), cmp.Or(p.GetIfStuck(), ferryv1.IfStuckBlock), labels(p.GetRequire()), checkSilence(p))
	}
	t.Flush()
}

func checkSilence(p *ferryv1.Policy) time.Duration {
	return cmp.Or(p.GetCheckSilence().AsDuration(), fleet.DefaultPolicy.MaxSilence)
}

// Labels lists hosts' labels in a table.
func Labels(w io.Writer, hosts []*ferryv1.Host) {
	t := newTable(w, "NAME", "RACK", "LABELS")
	for _, h := range hosts {
		t.row(h.Name, cmp.Or(h.Rack, "-"), labels(h.Labels))
	}
	t.Flush()
}

func labels(byKey map[string]string) fleet.Labels {
	all, _ := fleet.Labels("").With(byKey) // the controller has checked them
	return cmp.Or(all, "-")
}

// VirtualIPs lists the addresses that VMs may hold, in a table.
func VirtualIPs(w io.Writer, vms []*ferryv1.VM) {
	t := newTable(w, "NAME", "TENANT", "IP", "VIRTUAL_IPS")
	for _, vm := range vms {
		s := vm.Spec
		t.row(s.Name, s.Tenant, s.Ip, cmp.Or(strings.Join(s.VirtualIps, " "), "-"))
	}
	t.Flush()
}

// Hosts lists hosts in a table.
func Hosts(w io.Writer, hosts []*ferryv1.Host) {
	t := newTable(w, "NAME", "RACK", "STATE", "VMS", "USED", "RESERVED", "MEMORY", "LINK", "ADDRESS")
	for _, h := range hosts {
		t.row(h.Name, cmp.Or(h.Rack, "-"), hostState(h), h.Vms, sizeOrDash(h.MemoryUsed), sizeOrDash(h.MemoryReserved), sizeOrDash(h.Memory), hostLinks(h), h.Addr)
	}
	t.Flush()
	sickHosts(w, hosts)
}

// hostLinks gives the rate of a host's link, and after a plus that of its link for moves.
func hostLinks(h *ferryv1.Host) string {
	if h.MoveLink == 0 {
		return fleet.Rate(h.Link).Bits()
	}
	return fleet.Rate(h.Link).Bits() + " + " + fleet.Rate(h.MoveLink).Bits()
}

func hostState(h *ferryv1.Host) string {
	if h.Cordoned && (h.Down || h.Unreachable) {
		return h.State() + ",cordoned"
	}
	if isOnProbation(h) {
		return h.State() + ",probation"
	}
	return h.State()
}

func sizeOrDash(bytes int64) string {
	if bytes == 0 {
		return "-"
	}
	return size(bytes)
}
