// Package hosts carries out an operator's orders about hosts: adding, removing, cordoning and
// readdressing them, and declaring them down. If a host's own report contradicts an order, the
// order is refused or undone. The package also reports the hosts that have stopped answering.
package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/proof"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Registry looks after the hosts' records during one term. It is safe for concurrent use.
type Registry struct {
	*leader.Term
	proof      *proof.Prover
	addressing sync.Mutex // held while a host's address is changed, or put back
	cuts       cuts

	// BeforeRemoval are called in turn before a host is removed, and each may refuse that.
	BeforeRemoval []func(ctx context.Context, host string) error
}

// New returns the Registry of a term.
func New(t *leader.Term, prover *proof.Prover) *Registry {
	return &Registry{Term: t, proof: prover, cuts: cuts{running: map[string]int{}, mayLandUntil: map[string]time.Time{}}}
}

// ListHosts lists hosts by rack and name. A page's token has the name and the rack of the last host before it.
func (r *Registry) ListHosts(_ context.Context, req *ferryv1.ListHostsRequest) (*ferryv1.ListHostsResponse, error) {
	hosts, err := r.Fleet.Lookup.HostsOf(req.At)
	name, rack, _ := strings.Cut(req.PageToken, " ")
	hosts = slices.DeleteFunc(hosts, func(h inventory.Host) bool { return h.Rack < rack || h.Rack == rack && h.Name <= name })
	response := &ferryv1.ListHostsResponse{}
	if n := int(req.PageSize); n > 0 && len(hosts) > n {
		hosts, response.NextPageToken = hosts[:n], hosts[n-1].Name+" "+hosts[n-1].Rack
	}
	response.Hosts = r.Jobs.AddHealth(DescribeHosts(hosts, r.Jobs.Reserved()))
	return response, err
}

// AddHost registers a third party.
func (r *Registry) AddHost(ctx context.Context, req *ferryv1.AddHostRequest) (*ferryv1.AddHostResponse, error) {
	addr, _ := netip.ParseAddr(req.Addr)
	if req.Name == "" || !addr.Is4() || !addr.IsGlobalUnicast() {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "a host needs a name and an IPv4 address, but got the name %q and the address %q", req.Name, req.Addr)
	}
	host := fleet.Host{Name: req.Name, Rack: req.Rack, Addr: addr, ThirdParty: true}
	if err := checkHostNames(host); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	for _, other := range r.Fleet.Hosts("") {
		if other.Name == host.Rack {
			return nil, outcome.Errorf(connect.CodeInvalidArgument, "%s cannot be in the rack %s, because a host has that name; give the rack another", host.Name, host.Rack)
		}
		same := other.ThirdParty && other.Name == host.Name && other.Addr == addr
		if !same && (other.Name == host.Name || other.Rack == host.Name || other.Addr == addr) {
			return nil, outcome.Errorf(connect.CodeAlreadyExists, "that name or address is taken by %s (rack %q, address %s); choose another, or run `ferry host remove %[1]s`", other.Name, other.Rack, other.Addr)
		}
	}
	return &ferryv1.AddHostResponse{Host: ferryv1.HostOf(host)}, r.Ledger.RegisterHost(ctx, host)
}

// checkHostNames holds a third party to the rules that a certificate and the store set for a host with an agent.
func checkHostNames(host fleet.Host) error {
	switch {
	case host.Rack == host.Name:
		return errors.New("a rack cannot have a host's name; give the rack another")
	case len(host.Rack) > maxRackBytes || strings.ContainsFunc(host.Rack, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("a rack's name has at most %d bytes, and no control characters", maxRackBytes)
	}
	return pki.Peer{Role: pki.Host, Name: host.Name}.Check()
}

// RemoveHost forgets a host. An agent that still has its certificate may register again.
func (r *Registry) RemoveHost(ctx context.Context, req *ferryv1.RemoveHostRequest) (*ferryv1.RemoveHostResponse, error) {
	host, known := r.Fleet.Host(req.Name)
	if !known {
		return nil, outcome.Errorf(connect.CodeNotFound, "no host is named %q; see `ferry host list`", req.Name)
	}
	if err := r.checkHasNoVMs(req.Name); err != nil {
		return nil, err
	}
	current, err := r.proof.AdvanceRecovery(ctx)
	if err != nil {
		return nil, err
	}
	if current.Recovering() && r.proof.IsUnvouched(req.Name) {
		return nil, outcome.Refusef("%s has not reported since the store was wiped or restored, and may run VMs that the ledger does not show\n  try: start its agent; or confirm that it is powered off, and run ferry host down %[1]s --fenced; then repeat this command", req.Name)
	}
	if vm, err := r.Backup.YetToPutBack(ctx, current, req.Name); err != nil || vm != "" {
		return nil, cmp.Or(err, outcome.Refusef("%s has VMs that the store has forgotten, such as %s, and they are put back once every host has reported\n  try: for each host that `ferry host list` shows as unreachable, start its agent, or confirm that it is powered off and run ferry host down NAME --fenced; then start or delete those VMs, and repeat this command", req.Name, vm))
	}
	if other := r.Backup.BetterRegister(current); other != "" && host.HasAgent() {
		return nil, outcome.Refusef("%s may have VMs that only %s remembers, and they are put back once every host has reported\n  try: for each host that `ferry host list` shows as unreachable, start its agent, or confirm that it is powered off and run ferry host down NAME --fenced; then repeat this command", req.Name, other)
	}
	for _, step := range r.BeforeRemoval {
		if err := step(ctx, req.Name); err != nil {
			return nil, err
		}
	}
	err = r.Jobs.WithRoom(func(plan.Fleet) error { // so that no VM is placed meanwhile
		if err := cmp.Or(r.Fleet.Sync(ctx), r.checkHasNoVMs(req.Name)); err != nil {
			return err
		}
		// Every controller hears of a record that is deleted, and then forgets the host.
		if err := r.recordForgottenHosts(ctx, []inventory.Host{host}); err != nil {
			return err
		}
		// A later machine of that name may be quite another.
		if err := r.Backup.EditLabels(ctx, func(byHost map[string]fleet.Labels) error { delete(byHost, req.Name); return nil }); err != nil {
			return err
		}
		if err := r.Ledger.RemoveHost(ctx, req.Name); err != nil {
			return err
		}
		return r.Fleet.Sync(ctx)
	})
	if err != nil {
		return nil, err
	}
	_, err = r.Backup.Update(ctx, func(next *recovery.State) { next.Overrule(req.Name) })
	return &ferryv1.RemoveHostResponse{}, err
}

func (r *Registry) checkHasNoVMs(host string) error {
	held := r.Fleet.VMsOn(host)
	if len(held) > 0 {
		return outcome.Refusef("%s still has VMs, such as %s; first drain the host, or delete its VMs", host, held[0].Name)
	}
	return nil
}

// recordForgottenHosts writes the records that the store has lost, so that an operator's order can change them.
func (r *Registry) recordForgottenHosts(ctx context.Context, hosts []inventory.Host) error {
	var records []fleet.Host
	for _, h := range hosts {
		if h.Forgotten {
			records = append(records, h.Host)
		}
	}
	return r.Ledger.RegisterHost(ctx, records...)
}

// checkMayFence refuses to fence a host that is not being declared down, or that answers.
func (r *Registry) checkMayFence(ctx context.Context, req *ferryv1.MarkHostsRequest, names []string) error {
	if !req.GetDown() {
		return outcome.Errorf(connect.CodeInvalidArgument, "only hosts that are being declared down can be fenced")
	}
	return r.proof.CheckPoweredOff(ctx, names...)
}

// MarkHosts cordons hosts or declares them down, or takes either back.
func (r *Registry) MarkHosts(ctx context.Context, req *ferryv1.MarkHostsRequest) (*ferryv1.MarkHostsResponse, error) {
	if len(req.Targets) == 0 || slices.Contains(req.Targets, "") {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the hosts or racks to mark")
	}
	if err := job.CheckReason(req.Reason); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	hosts, err := r.Fleet.Lookup.HostsOf(req.Targets...)
	if err != nil {
		return nil, err
	}
	if req.Fenced {
		if err := r.checkMayFence(ctx, req, inventory.Names(hosts)); err != nil {
			return nil, err
		}
	}
	return r.mark(ctx, hosts, req)
}

// mark is MarkHosts after its checks.
func (r *Registry) mark(ctx context.Context, hosts []inventory.Host, req *ferryv1.MarkHostsRequest) (*ferryv1.MarkHostsResponse, error) {
	if err := r.recordForgottenHosts(ctx, hosts); err != nil {
		return nil, err
	}
	if req.GetDown() {
		if err := r.recordFences(ctx, inventory.Names(hosts), req.Fenced); err != nil {
			return nil, err
		}
	}
	owner, now := daemon.Caller(ctx).Name, time.Now().UTC()
	mark := func(h *fleet.Host, cordons *fleet.RackCordons) {
		for _, place := range fleet.Parts(req.Targets...) {
			switch {
			case req.Cordoned == nil || !h.Named(place):
			case *req.Cordoned:
				cordons.Cordon(h, fleet.Hold{Place: place, Owner: owner, Reason: req.Reason, Since: now})
			default:
				cordons.Uncordon(h, place)
			}
		}
		if req.Down != nil {
			h.Down = *req.Down
		}
		if req.Fenced {
			liftClosure(h)
		}
	}
	if err := r.Ledger.UpdateHolds(ctx, inventory.Names(hosts), mark); err != nil {
		return nil, err
	}
	described, err := r.describeChangedHosts(ctx, inventory.Names(hosts), req.GetDown())
	return &ferryv1.MarkHostsResponse{Hosts: described}, err
}

// describeChangedHosts describes hosts whose records have just been written. It first polls each
// host whose last report disagrees with expectSilent. A host that is back from maintenance, or has
// just been powered off, is thus noticed at once.
func (r *Registry) describeChangedHosts(ctx context.Context, names []string, expectSilent bool) ([]*ferryv1.Host, error) {
	if err := r.Fleet.Sync(ctx); err != nil {
		return nil, err
	}
	r.Fleet.Poller.Ask(ctx, slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		h, _ := r.Fleet.Host(name)
		return h.Report.Silent() == expectSilent
	})...)
	var hosts []inventory.Host
	for _, name := range names {
		if h, known := r.Fleet.Host(name); known {
			hosts = append(hosts, h)
		}
	}
	return DescribeHosts(hosts, r.Jobs.Reserved()), nil
}

// RetractFalseDowns clears the Down mark of each host whose agent has since reported that it holds
// VMs. Otherwise the host would count as safe to power off the next time that its agent stopped.
func (r *Registry) RetractFalseDowns(ctx context.Context) {
	if names := r.Fleet.Reports.DownButRunningVMs(); len(names) > 0 {
		err := r.Ledger.UpdateHosts(ctx, names, func(h *fleet.Host) { h.Down = false })
		slog.Warn("hosts that were declared down are running VMs, and count as up again", "hosts", names, "error", err)
		if err == nil {
			r.Events.Add(&ferryv1.Event{Author: events.Ferry, Kind: "host.up", Subjects: names, Outcome: events.Done, Reason: "a host that was declared down says that it runs VMs"})
		}
	}
}

// KeepRetractingFalseDowns calls RetractFalseDowns periodically, until ctx ends.
func (r *Registry) KeepRetractingFalseDowns(ctx context.Context) {
	for wait.For(ctx, retractDownInterval) {
		r.RetractFalseDowns(ctx)
	}
}

func DescribeHosts(hosts []inventory.Host, reserved map[string]fleet.Bytes) []*ferryv1.Host {
	described := make([]*ferryv1.Host, len(hosts))
	for i, h := range hosts {
		d := ferryv1.HostOf(h.Host)
		d.MemoryUsed = int64(h.Used)
		d.MemoryReserved = int64(reserved[h.Name])
		d.Labels = h.Labels.Map()
		d.Vms, d.ExternalVms = int32(h.VMs), int32(h.Externals)
		d.Unreachable = h.Report.Silent()
		d.VcpusUsed = int32(h.UsedVCPUs)
		if runs := h.Report.Software; runs != nil {
			d.Kernel, d.Qemu, d.Cpu, d.Booted = runs.Kernel, runs.Qemu, runs.Cpu, timestamppb.New(time.Unix(runs.BootedS, 0))
		}
		described[i] = d
	}
	return described
}

// Undrain ends the maintenances that hold a place.
func (r *Registry) Undrain(ctx context.Context, req *ferryv1.UndrainRequest) (*ferryv1.UndrainResponse, error) {
	if req.Place == "" {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the host or rack to undrain")
	}
	hosts, err := r.Fleet.Lookup.HostsOf(req.Place)
	if err != nil && !slices.ContainsFunc(r.Jobs.Maintenances(), func(m *ferryv1.Maintenance) bool { return m.Place == req.Place }) {
		return nil, err // a maintenance can still be ended after its hosts have been removed
	}
	names := inventory.Names(hosts)
	lifted, err := r.Jobs.Undrain(ctx, req.Place, names)
	if err != nil {
		return nil, err
	}
	described, err := r.describeChangedHosts(ctx, names, false)
	return &ferryv1.UndrainResponse{Hosts: described, Lifted: lifted}, err
}
