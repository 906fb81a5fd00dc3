package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file answers a controller that moves the local disks of a VM that does not run. It knows
// which files each kind of VM has. Package localdisk does the rest.

// findDisks returns the set that has a label for an ID, or could have one.
func (a *api) findDisks(vm fleet.Spec, id string) (set localdisk.Set, found bool) {
	if known, found := a.disks.Find(id); found {
		return known.Set, true
	}
	set = localdisk.Set{VM: vm.Name, ID: id, Files: []localdisk.File{{Path: filepath.Clean(vm.Guest.Disk)}}}
	return set, vm.Guest.Disk != "" && vm.DisksID() == id && disk.AwaitStorage(vm.Guest.Disk, func() error {
		if !disk.IsLocal(filepath.Dir(vm.Guest.Disk)) {
			return errors.ErrUnsupported
		}
		return nil
	}) == nil
}

// describeDisks returns a set without files unless this host has the VM's own disks, on its own
// drives. With files, an error says why they cannot move.
func (a *api) describeDisks(ctx context.Context, vm fleet.VM) (set localdisk.Set, visible bool, err error) {
	set = localdisk.Set{VM: vm.Name, ID: vm.DisksID()}
	if vm.Hypervisor == fleet.Libvirt {
		files, shutOff, obstacle := a.domains.DescribeShutOff(ctx, vm.Spec)
		for _, f := range files {
			err = errors.Join(err, set.Add(f.Path, f.ReadOnly))
		}
		set.OnLive, _ = json.Marshal(shutOff) // both are of plain fields, so this cannot fail
		set.OnSpare, _ = json.Marshal(vm.Spec)
		set.Described = shutOff.Digest()
		return set, false, cmp.Or(obstacle, err)
	}
	if set, visible, err = a.files().ofGuest(vm.Spec); err == nil && len(set.Files) > 0 {
		err = disk.CheckBoot(a.guestDirs, vm.Guest.Disk, vm.Guest.DiskID, vm.DiskGeneration)
	}
	return set, visible, err
}

func (a *api) ShowDisks(ctx context.Context, req *connect.Request[agentv1.ShowDisksRequest]) (*connect.Response[agentv1.ShowDisksResponse], error) {
	record, err := a.records.Read(ctx, req.Msg.Vm)
	var label handover.DiskLabel
	if set, found := a.findDisks(record.VM.Spec, req.Msg.Id); found && err == nil {
		label, err = a.disks.Show(set)
	}
	answer := &agentv1.ShowDisksResponse{Label: agentv1.DiskLabelOf(label)}
	if label.MayDelete() && err == nil {
		var flags libvirt.Autostart
		var known bool
		if flags, known, err = a.domains.LastAutostart(record.VM.Spec, label.Move); known {
			answer.Autostart, _ = json.Marshal(flags) // of plain fields, so it cannot fail
		}
	}
	if err == nil && req.Msg.Inspect {
		set, visible, obstacle := a.describeDisks(ctx, record.VM)
		if req.Msg.DryRun && errors.Is(obstacle, libvirt.ErrStarted) { // a restart asks before it shuts the domain down
			obstacle = nil
		}
		answer.Visible, answer.Local = visible, len(set.Files) > 0
		answer.LocalBytes, answer.ReadOnlyBytes = int64(set.Allocated()), int64(set.ReadOnlyAllocated())
		answer.UsedByOthers = visible && answer.Local && disk.IsUsedByOthers(record.VM.Guest.Disk, a.self)
		if obstacle != nil {
			answer.Obstacle = obstacle.Error()
		}
		if req.Msg.DryRun && req.Msg.Offered != nil {
			if refusal := a.tryDisks(ctx, record.VM, req.Msg.Offered); refusal != nil {
				answer.Refusal = fmt.Sprintf("%.4000s", refusal)
			}
		} else if req.Msg.DryRun && answer.Local && obstacle == nil {
			if refusal := a.writers.checkOwn(ctx, set, writersLifetime); refusal != nil {
				answer.Refusal = fmt.Sprintf("%.4000s", refusal)
			}
			answer.Set, err = a.forDryRun(ctx, record.VM, set)
		}
	}
	return reply(answer, err)
}

// forDryRun encodes a set for hosts that the VM may never reach, and so leaves out its secrets.
func (a *api) forDryRun(ctx context.Context, vm fleet.VM, set localdisk.Set) ([]byte, error) {
	if vm.Hypervisor == fleet.Libvirt {
		var shutOff libvirt.ShutOff
		err := json.Unmarshal(set.OnLive, &shutOff)
		if err == nil {
			shutOff, err = a.domains.WithoutSecrets(ctx, vm.Spec, shutOff)
		}
		if err != nil {
			return nil, err
		}
		set.OnLive, _ = json.Marshal(shutOff) // of plain fields, so it cannot fail
		set.Described = ""
	}
	return json.Marshal(set)
}

// tryDisks says why AcceptDisks would refuse a set. It changes nothing.
func (a *api) tryDisks(ctx context.Context, vm fleet.VM, offered []byte) error {
	set, _, err := a.expectStopped(ctx, vm, &agentv1.AcceptDisksRequest{Set: offered})
	if err != nil {
		return err
	}
	return a.admitFiles(ctx, set)
}

func (a *api) OfferDisks(ctx context.Context, req *connect.Request[agentv1.OfferDisksRequest]) (*connect.Response[agentv1.OfferDisksResponse], error) {
	record, err := a.records.Read(ctx, req.Msg.Vm)
	if err != nil {
		return reply[agentv1.OfferDisksResponse](nil, err)
	}
	vm := record.VM
	set, _, err := a.describeDisks(ctx, vm)
	if err == nil && (vm.Host != a.self || !vm.IsShutDown() || len(set.Files) == 0) {
		err = fmt.Errorf("%s is not a stopped VM of %s that has local disks", req.Msg.Vm, a.self)
	}
	if err == nil {
		err = a.writers.checkOwn(ctx, set, 0)
	}
	if err != nil {
		return reply[agentv1.OfferDisksResponse](nil, err)
	}
	answer := &agentv1.OfferDisksResponse{Size: int64(set.Allocated())}
	answer.Set, _ = json.Marshal(set) // of plain fields, so it cannot fail
	set.OnLive = nil
	label, err := a.disks.Offer(set, req.Msg.Move, req.Msg.To, firstEpoch(vm))
	answer.Label = agentv1.DiskLabelOf(label)
	return reply(answer, err)
}

func (a *api) AcceptDisks(ctx context.Context, req *connect.Request[agentv1.AcceptDisksRequest]) (*connect.Response[agentv1.AcceptDisksResponse], error) {
	record, err := a.records.Read(ctx, req.Msg.Vm)
	if err == nil && record.VM.Host != req.Msg.From {
		err = fmt.Errorf("the ledger does not give %s to %s", req.Msg.Vm, req.Msg.From)
	}
	if err != nil {
		return reply[agentv1.AcceptDisksResponse](nil, err)
	}
	set, admit, err := a.expectStopped(ctx, record.VM, req.Msg)
	if err == nil {
		err = a.writers.check(ctx, set, 0)
	}
	if err == nil {
		err = a.disks.Accept(set, req.Msg.From, req.Msg.Label.Handover(), admit)
	}
	return reply(&agentv1.AcceptDisksResponse{}, err)
}

// expectStopped checks the set that a stopped VM's host offers, and returns the one that this host is to fill.
func (a *api) expectStopped(ctx context.Context, vm fleet.VM, offer *agentv1.AcceptDisksRequest) (set localdisk.Set, admit localdisk.Admit, err error) {
	var offered localdisk.Set
	if err := cmp.Or(json.Unmarshal(offer.Set, &offered), a.kernel.CheckPorts(vm.NICs())); err != nil {
		return set, nil, err
	}
	if vm.DisksID() != offered.ID || len(offered.Files) == 0 {
		return set, nil, fmt.Errorf("the ledger does not give those disks of %s to %s", vm.Name, vm.Host)
	}
	set = localdisk.Set{VM: vm.Name, ID: offered.ID, Files: offered.Files, Dirs: offered.Dirs}
	if set.Places, err = a.files().placesOf(ctx, vm.Spec); err != nil {
		return set, nil, err
	}
	if vm.Hypervisor == fleet.Libvirt {
		set.OnLive, admit, err = a.expectDomain(ctx, vm, offer.Label.GetMove(), offered)
	} else {
		admit, err = a.files().expectGuest(vm, offered, disk.Backing{Fingerprints: offer.Fingerprints})
	}
	return set, admit, err
}

func (a *api) expectDomain(ctx context.Context, vm fleet.VM, move string, offered localdisk.Set) (onLive json.RawMessage, _ localdisk.Admit, err error) {
	arrival, err := arrivalOf(vm, a.self, offered)
	if arrival.Move.ID = move; err != nil {
		return nil, nil, err
	}
	onLive, _ = json.Marshal(arrival) // of plain fields, so it cannot fail
	err = a.domains.AdmitShutOff(ctx, arrival, func(string) string { return "" })
	return onLive, func(ctx context.Context, find func(string) string) error {
		return a.domains.PrepareShutOff(ctx, arrival, find)
	}, err
}

// holdStopped is the localdisk.Config's Hold.
func holdStopped(ctx context.Context, host localvm.Config, set localdisk.Set) error {
	record, err := host.Records.Read(ctx, set.VM)
	switch vm := record.VM; {
	case err != nil:
		return err
	case vm.Host != host.Self.Name || !vm.IsShutDown() || vm.DisksID() != set.ID:
		return fmt.Errorf("%s is no longer a stopped VM of %s with those disks", set.VM, host.Self.Name)
	case vm.Hypervisor == fleet.Libvirt:
		return host.Domains.Hold(ctx, vm.Spec, set.Described)
	}
	return nil
}

func domainOf(set localdisk.Set) fleet.Spec {
	return fleet.Spec{Name: set.VM, Domain: fleet.Domain{UUID: set.ID}}
}

// followDisks is the localdisk.Config's Conclude. It has a domain's definition follow its disks.
func followDisks(ctx context.Context, self string, domains domain.Config) func(handover.DiskLabel, json.RawMessage) error {
	return func(label handover.DiskLabel, owed json.RawMessage) error {
		var arrival domain.Arrival
		if label.MayBoot() {
			if err := json.Unmarshal(owed, &arrival); err != nil {
				return err
			}
			return domains.Define(ctx, arrival)
		}
		if err := json.Unmarshal(owed, &arrival.VM); err != nil {
			return err
		}
		return domains.Undefine(ctx, arrival.VM, fleet.Move{ID: label.Move, From: self, To: label.Peer})
	}
}

func (a *api) SendDisks(ctx context.Context, req *connect.Request[agentv1.SendDisksRequest]) (*connect.Response[agentv1.SendDisksResponse], error) {
	to, err := a.records.Host(ctx, req.Msg.To)
	if err != nil {
		return reply[agentv1.SendDisksResponse](nil, err)
	}
	set, found := a.findDisks(fleet.Spec{}, req.Msg.Id)
	if !found {
		return nil, a.notHere("offer of those disks")
	}
	record, err := a.records.Read(ctx, set.VM)
	if err == nil {
		set.Places, err = a.files().placesOf(ctx, record.VM.Spec)
	}
	if err != nil {
		return reply[agentv1.SendDisksResponse](nil, err)
	}
	label, sent, err := a.disks.Send(ctx, set, localdisk.Order{Move: req.Msg.Move, To: to, Rate: fleet.Rate(req.Msg.Rate)})
	return reply(&agentv1.SendDisksResponse{Label: agentv1.DiskLabelOf(label), Sent: int64(sent)}, err)
}

func (a *api) SettleDisks(ctx context.Context, req *connect.Request[agentv1.SettleDisksRequest]) (*connect.Response[agentv1.SettleDisksResponse], error) {
	record, err := a.records.Read(ctx, req.Msg.Vm)
	var label handover.DiskLabel
	switch set, found := a.findDisks(record.VM.Spec, req.Msg.Id); {
	case err == nil && !found && req.Msg.LeastEpoch > 0:
		if vm, _ := a.vms.Find(req.Msg.Vm); vm != nil && vm.Domain() != nil {
			err = a.supersedeLabel(ctx, vm)
		}
	case err != nil || !found:
	case req.Msg.LeastEpoch > 0:
		label, err = a.disks.Outrank(set, req.Msg.LeastEpoch)
	case req.Msg.LoseWrites:
		var epoch uint64 // under an old record, the next boot's census ranks the copies
		if record.VM.Host == a.self && record.VM.Incarnation == record.Incarnation && record.VM.DisksID() == set.ID {
			epoch = firstEpoch(record.VM)
		}
		label, err = a.disks.LoseWrites(set, req.Msg.Peer, epoch)
	default:
		if req.Msg.Autostart != nil {
			err = a.disks.AmendOnLive(set, req.Msg.Label.GetMove(), withAutostart(req.Msg.Autostart))
		}
		if err == nil {
			label, err = a.disks.Settle(set, req.Msg.Peer, req.Msg.Label.Handover())
		}
	}
	return reply(&agentv1.SettleDisksResponse{Label: agentv1.DiskLabelOf(label)}, err)
}

// withAutostart gives an arriving domain the flags that it had last, which may be newer than its offer.
func withAutostart(flags []byte) func(json.RawMessage) (json.RawMessage, error) {
	return func(onLive json.RawMessage) (json.RawMessage, error) {
		var arrival domain.Arrival
		if err := cmp.Or(json.Unmarshal(onLive, &arrival), json.Unmarshal(flags, &arrival.ShutOff.Autostart)); err != nil {
			return nil, err
		}
		return json.Marshal(arrival)
	}
}

func (a *api) ListDisks(ctx context.Context, req *connect.Request[agentv1.ListDisksRequest]) (*connect.Response[agentv1.ListDisksResponse], error) {
	places, err := a.files().placesOfAllDomains(ctx)
	if err != nil {
		return reply[agentv1.ListDisksResponse](nil, err)
	}
	select {
	case found := <-searches.DoChan(a.self, func() (any, error) { return a.disks.Search(req.Msg.Dirs, places...), nil }):
		return reply(&agentv1.ListDisksResponse{Disks: listDisks(found.Val.([]localdisk.Labelled), func(l localdisk.Labelled) bool { return l.Label.MayBeTrue() })}, nil)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// searches keeps a mount that has stalled from taking a thread for each call.
var searches singleflight.Group

func (a *api) unsettledDisks() []*agentv1.UnsettledDisks {
	return listDisks(a.disks.Known(), localdisk.Labelled.IsUnsettled)
}

func listDisks(labelled []localdisk.Labelled, keep func(localdisk.Labelled) bool) (all []*agentv1.UnsettledDisks) {
	for _, known := range labelled {
		if keep(known) {
			all = append(all, &agentv1.UnsettledDisks{Vm: cmp.Or(known.VM, "unknown"), Id: known.ID, Label: agentv1.DiskLabelOf(known.Label)})
		}
	}
	return all
}

func (a *api) useOfSpare(ctx context.Context, spare localdisk.Set) localdisk.Use {
	record, errVM := a.records.Read(ctx, spare.VM)
	self, errHost := a.records.Host(ctx, a.self)
	switch {
	case errVM != nil || errHost != nil:
		return localdisk.Awaited
	case record.VM.DisksID() != spare.ID:
		return localdisk.Useless
	case self.Cordoned:
		return localdisk.Awaited
	}
	return localdisk.Usual
}
