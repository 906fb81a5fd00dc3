package ferryv1

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// HostOf describes h. How full it is, and whether it answers, the caller adds.
func HostOf(h fleet.Host) *Host {
	out := &Host{
		Name: h.Name, Rack: h.Rack, Addr: h.Addr.String(),
		Memory: int64(h.Memory), Vcpus: int32(h.VCPUs), Link: float64(h.Link), Uplink: float64(h.Uplink), Pod: h.Pod, PodUplink: float64(h.PodUplink),
		Cordoned: h.Cordoned, Down: h.Down, ThirdParty: h.ThirdParty,
	}
	if h.MoveNetwork.Exists() {
		out.MoveAddr, out.MoveLink = h.MoveNetwork.Addr.String(), float64(h.MoveNetwork.Link)
	}
	for _, hold := range h.Holds {
		out.Holds = append(out.Holds, &Hold{
			Maintenance: hold.Maintenance, Place: hold.Place, Owner: hold.Owner, Reason: hold.Reason, Since: timestamppb.New(hold.Since),
		})
	}
	return out
}

// VMOf describes vm, in the given state.
func VMOf(vm fleet.VM, state string) *VM { return vmOf(&vm, SpecOf(vm.Spec), state) }

// BriefVMOf is VMOf for ListVMsRequest.Brief.
func BriefVMOf(vm fleet.VM, state string) *VM { return vmOf(&vm, briefSpecOf(&vm.Spec), state) }

func briefSpecOf(s *fleet.Spec) *Spec {
	out := &Spec{Name: s.Name, Group: s.Group, Tenant: s.Tenant, Memory: int64(s.Memory)}
	if s.MAC != (fleet.MAC{}) && s.Attached() {
		out.Mac = s.MAC.String()
	}
	if s.IP.IsValid() {
		out.Ip = s.IP.String()
	}
	return out
}

func vmOf(vm *fleet.VM, spec *Spec, state string) *VM {
	out := &VM{Spec: spec, Host: vm.Host, Sequence: vm.Sequence, State: state}
	if vm.Move.UnderWay() {
		out.MovingTo = vm.Move.To
	}
	return out
}

// SpecOf describes s. What s leaves zero is left out.
func SpecOf(s fleet.Spec) *Spec {
	out := briefSpecOf(&s)
	out.Vni, out.Policy = s.VNI, PolicyOf(s.Policy)
	if s.IP6.IsValid() {
		out.Ip6 = s.IP6.String()
	}
	out.Router = s.Router
	out.VirtualIps = s.Virtual.Strings()
	switch s.Hypervisor {
	case fleet.QEMU:
		g := s.Guest
		out.Hypervisor = &Spec_Qemu{&Qemu{
			Cpus: int32(g.CPUs), Kernel: g.Kernel, Initrd: g.Initrd, Cmdline: g.Cmdline, Disk: g.Disk,
			Devices: strings.Fields(g.Devices), Machine: g.Machine, Cpu: g.CPU, Accelerator: string(g.Accelerator),
		}}
	case fleet.Libvirt:
		out.Hypervisor = &Spec_Libvirt{libvirtOf(s)}
	case fleet.External:
		out.Hypervisor = &Spec_External{&External{Interface: s.Interface}}
	default:
		w, d := s.Workload, s.Workload.Dirty
		out.Hypervisor = &Spec_Standin{&Standin{
			Seed: w.Seed, FillZero: w.Fill.Zero, FillText: w.Fill.Text, FillDisk: w.Fill.Disk, Disk: w.Disk,
			DirtyRate: float64(d.Rate), Pattern: string(d.Pattern), WorkingSet: d.WorkingSet,
			BytesPerPage: int32(d.BytesPerPage), Drift: span(d.Drift),
			BurstRate: float64(d.Burst.Rate), BurstEvery: span(d.Burst.Every), BurstFor: span(d.Burst.For),
		}}
	}
	return out
}

func libvirtOf(s fleet.Spec) *Libvirt {
	out := &Libvirt{Uuid: s.Domain.UUID, Cpus: int32(s.Guest.CPUs), Bridged: int32(s.Domain.Bridged)}
	for _, more := range s.Domain.More.All() {
		seen := SpecOf(fleet.Spec{NIC: more.NIC})
		out.More = append(out.More, &Attachment{Tenant: more.Tenant, Vni: seen.Vni, Mac: seen.Mac, Ip: seen.Ip, Ip6: seen.Ip6})
	}
	return out
}

// PolicyOf describes p, or is nil if p is zero.
func PolicyOf(p fleet.Policy) *Policy {
	if p == (fleet.Policy{}) {
		return nil
	}
	ifStuck := IfStuckBlock
	if p.RestartIfStuck {
		ifStuck = IfStuckRestart
	}
	return &Policy{IfStuck: &ifStuck, MaxSilence: span(p.MaxSilence), MaxSlowdown: &p.MaxSlowdown, CheckSilence: span(p.CheckSilence), Spread: &p.Spread, SpreadRacks: &p.SpreadRacks, Require: p.Require.Map()}
}

// Names end up in the ledger's keys and in the paths of sockets.
var validName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

func checkName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("%q is not a name; use up to 63 letters, digits, dots, dashes and underscores", name)
	}
	return nil
}

// Fleet checks s and fills in its defaults. Parts of the NIC that s leaves out
// stay zero, for the controller to assign.
func (s *Spec) Fleet() (fleet.Spec, error) {
	out := fleet.Spec{
		Name: s.GetName(), Group: s.GetGroup(), Tenant: cmp.Or(s.GetTenant(), DefaultTenant),
		Memory: fleet.Bytes(s.GetMemory()),
	}
	for _, name := range []string{out.Name, out.Tenant, cmp.Or(out.Group, out.Name)} {
		if err := checkName(name); err != nil {
			return out, err
		}
	}
	var nicErr, virtualErr, policyErr error
	out.NIC, nicErr = s.nic()
	out.Virtual, virtualErr = fleet.ParseAddrs(s.GetVirtualIps())
	out.Policy, policyErr = s.GetPolicy().Apply(fleet.DefaultPolicy)
	if err := cmp.Or(nicErr, virtualErr, policyErr, s.hypervisor(&out)); err != nil {
		return out, fmt.Errorf("%s: %w", out.Name, err)
	}
	return out, nil
}

func (s *Spec) nic() (nic fleet.NIC, err error) {
	if nic.VNI = s.Vni; nic.VNI >= 1<<24 {
		return nic, fmt.Errorf("vni %d does not fit in 24 bits", nic.VNI)
	}
	if s.Mac != "" {
		if err := nic.MAC.UnmarshalText([]byte(s.Mac)); err != nil {
			return nic, err
		}
		if nic.MAC[0]&1 != 0 {
			return nic, fmt.Errorf("%s is a multicast address; start it with 02", s.Mac)
		}
		if nic.MAC == fleet.DHCPServerMAC {
			return nic, fmt.Errorf("%s is the MAC of every network's DHCP server; choose another", s.Mac)
		}
	}
	if s.Ip != "" {
		nic.IP, err = netip.ParseAddr(s.Ip)
		if err != nil || !nic.IP.Is4() {
			return nic, fmt.Errorf("%q is not an IPv4 address; write it like 10.1.0.5", s.Ip)
		}
	}
	if s.Ip6 != "" {
		nic.IP6, err = netip.ParseAddr(s.Ip6)
		if err != nil || !nic.IP6.Is6() {
			return nic, fmt.Errorf("%q is not an IPv6 address; write it like fd00:1::5", s.Ip6)
		}
	}
	nic.Router = s.Router
	return nic, nil
}

func (s *Spec) hypervisor(out *fleet.Spec) (err error) {
	if e := s.GetExternal(); e != nil {
		out.Hypervisor, out.Interface = fleet.External, e.Interface
		if e.Interface == "" || out.Memory != 0 {
			return errors.New("an external VM needs an interface, and takes no memory")
		}
		return nil
	}
	if out.Memory < fleet.MiB || out.Memory%fleet.PageSize != 0 {
		return fmt.Errorf("memory is %d bytes; give it 1MiB or more, in whole pages of 4KiB", out.Memory)
	}
	if d := s.GetLibvirt(); d != nil {
		out.Hypervisor = fleet.Libvirt
		out.Domain.UUID = d.Uuid
		out.Guest.CPUs = int(d.Cpus)
		return nil
	}
	if q := s.GetQemu(); q != nil {
		out.Hypervisor = fleet.QEMU
		out.Guest, err = q.guest()
		return err
	}
	out.Hypervisor = fleet.Standin
	out.Workload, err = cmp.Or(s.GetStandin(), &Standin{}).workload()
	return err
}

func (q *Qemu) guest() (fleet.Guest, error) {
	usual := fleet.DefaultGuest
	g := fleet.Guest{
		CPUs: cmp.Or(int(q.Cpus), usual.CPUs), Kernel: q.Kernel, Initrd: q.Initrd, Cmdline: q.Cmdline, Disk: q.Disk,
		Devices: strings.Join(q.Devices, " "), Machine: cmp.Or(q.Machine, usual.Machine), CPU: cmp.Or(q.Cpu, usual.CPU),
		Accelerator: fleet.Accelerator(q.Accelerator),
	}
	relative := func(file string) bool { return file != "" && !path.IsAbs(file) }
	switch {
	case g.Kernel == "" && g.Disk == "" || g.CPUs < 0:
		return g, errors.New("a QEMU guest needs CPUs, and a kernel or a disk to boot")
	case g.Kernel == "" && g.Initrd+g.Cmdline != "":
		return g, errors.New("an initrd or a command line needs a kernel")
	case relative(g.Kernel) || relative(g.Initrd) || relative(g.Disk):
		return g, errors.New("a guest's files are opened on its host, so their paths must begin with /")
	case g.Accelerator != "" && g.Accelerator != fleet.KVM && g.Accelerator != fleet.TCG:
		return g, fmt.Errorf("%q is not an accelerator; use kvm or tcg", g.Accelerator)
	}
	return g, nil
}

func (s *Standin) workload() (fleet.Workload, error) {
	d := fleet.Dirty{
		Rate: fleet.Rate(s.DirtyRate), Pattern: fleet.Pattern(s.Pattern), WorkingSet: s.WorkingSet,
		BytesPerPage: int(s.BytesPerPage), Drift: s.Drift.AsDuration(),
		Burst: fleet.Burst{Rate: fleet.Rate(s.BurstRate), Every: s.BurstEvery.AsDuration(), For: s.BurstFor.AsDuration()},
	}
	w := fleet.Workload{Seed: s.Seed, Fill: fleet.Fill{Zero: s.FillZero, Text: s.FillText, Disk: s.FillDisk}, Dirty: d, Disk: s.Disk}
	const fastest = 1e12 // bytes a second; keeps out infinity, which the ledger cannot store
	switch {
	case !within(s.FillZero, 1) || !within(s.FillText, 1) || s.FillZero+s.FillText > 1+1e-9 || !within(s.WorkingSet, 1):
		return w, errors.New("fill and working_set are shares of memory, from 0 to 1")
	case d.Pattern != "" && d.Pattern != fleet.Uniform && d.Pattern != fleet.Zipf && d.Pattern != fleet.Sequential:
		return w, fmt.Errorf("%q is not a pattern; use uniform, zipf or sequential", d.Pattern)
	case d.BytesPerPage < 0 || d.BytesPerPage > fleet.PageSize:
		return w, fmt.Errorf("bytes_per_page is %d, and a page holds %d", d.BytesPerPage, fleet.PageSize)
	case !within(s.DirtyRate, fastest) || !within(s.BurstRate, fastest) || min(d.Drift, d.Burst.Every, d.Burst.For) < 0:
		return w, errors.New("a stand-in's rates and times must be finite, and not negative")
	}
	return w, nil
}

// Apply returns base, changed by what p states.
func (p *Policy) Apply(base fleet.Policy) (_ fleet.Policy, err error) {
	if p == nil {
		return base, nil
	}
	if p.MaxSilence != nil {
		base.MaxSilence = p.MaxSilence.AsDuration()
	}
	if p.MaxSlowdown != nil {
		base.MaxSlowdown = *p.MaxSlowdown
	}
	if p.CheckSilence != nil {
		base.CheckSilence = p.CheckSilence.AsDuration()
	}
	if p.Spread != nil {
		base.Spread = *p.Spread
	}
	if p.SpreadRacks != nil {
		base.SpreadRacks = *p.SpreadRacks
	}
	if p.IfStuck != nil {
		if err := CheckIfStuck(*p.IfStuck); err != nil {
			return base, err
		}
		base.RestartIfStuck = *p.IfStuck == IfStuckRestart
	}
	if base.MaxSilence <= 0 {
		return base, fmt.Errorf("max_silence is %v; no move is that quiet, so give it a time such as 50ms", base.MaxSilence)
	}
	if base.CheckSilence < 0 {
		return base, fmt.Errorf("check_silence is %v; give it a time such as 500ms, or 0 for the default", base.CheckSilence)
	}
	if !within(base.MaxSlowdown, 1) {
		return base, fmt.Errorf("max_slowdown is %v; it is a share of write speed, from 0 to 1", base.MaxSlowdown)
	}
	base.Require, err = base.Require.With(p.Require)
	return base, err
}

// AttemptOf describes move m, of which its source gave report r.
func AttemptOf(m fleet.Move, r trace.Report) *Attempt {
	a := &Attempt{
		Id: m.ID, From: m.From, To: m.To,
		Outcome: string(r.Outcome), Reason: r.Reason, Sequence: r.Sequence,
		Took: span(r.Took), Waited: span(r.Waited), Sent: int64(r.Sent), Wire: int64(r.Wire), DiskSent: int64(r.DiskSent),
		Pauses: int32(r.Pauses), Throttle: r.Throttle, Digest: r.Digest, Frozen: r.Frozen, Lineage: r.Lineage, MemoryCheck: r.MemoryCheck(),
	}
	if !r.Started.IsZero() {
		a.Started = timestamppb.New(r.Started)
	}
	for _, round := range r.Rounds {
		a.Rounds = append(a.Rounds, &Round{Sent: int64(round.Sent), Took: span(round.Took)})
	}
	a.Pause, a.CalledOff = pauseOf(r.Pause), pauseOf(r.CalledOff)
	a.Frames = FramesOf(r.Frames)
	if f := r.Fill; f.Read > 0 {
		a.Fill = &DiskFill{Read: int64(f.Read), Saved: int64(f.Saved), Latency: span(f.Latency), LatencyP99: span(f.LatencyP99)}
	}
	return a
}

func pauseOf(p trace.Pause) *Pause {
	if p == (trace.Pause{}) {
		return nil
	}
	return &Pause{Stop: span(p.Stop), Pages: span(p.Pages), Commit: span(p.Commit), Total: span(p.Total), Sent: int64(p.Sent)}
}

// span leaves a zero time out.
func span(d time.Duration) *durationpb.Duration {
	if d == 0 {
		return nil
	}
	return durationpb.New(d)
}

// within is false for NaN.
func within(x, most float64) bool { return x >= 0 && x <= most }
