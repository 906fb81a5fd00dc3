package simulation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file models package localdisk. Labels change by the real rules, those of handover.DiskLabel.

const diskSize = 64 * fleet.MiB

// A diskCopy is one host's copy of a VM's local disk. A disk's ID is its VM's name.
type diskCopy struct {
	label   handover.DiskLabel
	version int    // of the guest's writes, or zero if the copy is missing or partial
	filling string // the move that this run of the agent has accepted
}

// isVisible reports whether the copy has the disk's real name.
func (d diskCopy) isVisible() bool {
	return d.label.MayBoot() || d.label.State == "" && d.version > 0
}

func (h *host) relabel(vm string, next func(handover.DiskLabel) (handover.DiskLabel, error)) error {
	d := h.disks[vm]
	label, err := next(d.label)
	if err != nil {
		return refuse("%v", err)
	}
	if label != d.label {
		h.w.note("%s: the disk of %s is %v", h.Name, vm, label)
		d.label = label
		h.disks[vm] = d
	}
	return nil
}

func (h *host) setLabel(vm string, label handover.DiskLabel) {
	_ = h.relabel(vm, func(handover.DiskLabel) (handover.DiskLabel, error) { return label, nil })
}

func (h *host) offerDisk(vm, move, to string) error {
	if !h.disks[vm].isVisible() {
		return refuse("%s lacks the disk of %s", h.Name, vm)
	}
	return h.relabel(vm, func(label handover.DiskLabel) (handover.DiskLabel, error) {
		first := handover.DiskLabel{State: handover.DiskLive, Epoch: uint64(h.record(vm).VM.Permit.Serial)}
		return cmp.Or(label, first).Offer(move, to)
	})
}

func (h *host) acceptDisk(vm, from string, offer handover.DiskLabel) error {
	if h.disks[vm].isVisible() {
		return refuse("%s has another file in place of the disk of %s", h.Name, vm)
	}
	err := h.relabel(vm, func(label handover.DiskLabel) (handover.DiskLabel, error) { return label.Accept(offer, from) })
	if err == nil {
		h.disks[vm] = diskCopy{label: h.disks[vm].label, filling: offer.Move}
	}
	return err
}

// completeCopy gives the destination the last of a disk's blocks, and marks the source's copy as leaving.
func (h *host) completeCopy(vm, move string, to *host) error {
	theirs := to.disks[vm]
	if !h.reaches(to) || theirs.filling != move || theirs.label.State != handover.DiskIncoming {
		return refuse("lost the connection to %s", to.Name)
	}
	theirs.version = h.disks[vm].version
	to.disks[vm] = theirs
	return h.relabel(vm, func(label handover.DiskLabel) (handover.DiskLabel, error) { return label.Leave(move) })
}

func (h *host) settleDisk(vm, peer string, theirs handover.DiskLabel) {
	d, c := h.disks[vm], h.copies[vm]
	switch {
	case d.label.Peer != peer, c != nil && c.gate != fleet.Released && d.label.State != handover.DiskArrived:
	case d.label.State != handover.DiskIncoming:
		h.setLabel(vm, d.label.Settle(theirs))
	case d.version == 0 || d.filling != theirs.Move || theirs.State != handover.DiskLeaving:
		h.setLabel(vm, d.label.Drop())
	default:
		h.w.count("stopped VMs' disks that arrive")
		_ = h.arriveDisk(vm, theirs.Move) // which the label allows
	}
}

func (h *host) arriveDisk(vm, move string) error {
	return h.relabel(vm, func(label handover.DiskLabel) (handover.DiskLabel, error) { return label.Arrive(move) })
}

// tendDisks takes back the disks of VMs that have stayed, and drops the copies that an earlier agent was filling.
func (h *host) tendDisks() {
	for vm, d := range fleet.InOrder(h.disks) {
		if c := h.copies[vm]; c != nil && c.gate == fleet.Running && c.move == nil {
			h.setLabel(vm, d.label.TakeBack())
		} else if d.filling == "" {
			h.setLabel(vm, d.label.Drop())
		}
	}
}

func (h *host) stopFilling(vm string) {
	if d, found := h.disks[vm]; found {
		d.filling = ""
		h.disks[vm] = d
	}
}

func (h *host) listDisks(keep func(handover.DiskLabel) bool) (all []*agentv1.UnsettledDisks) {
	for vm, d := range fleet.InOrder(h.disks) {
		if keep(d.label) {
			all = append(all, &agentv1.UnsettledDisks{Vm: vm, Id: vm, Label: agentv1.DiskLabelOf(d.label)})
		}
	}
	return all
}

// withStore answers a call for which the real agent first reads the VM's record.
func withStore[Response any](a *agent, answer func() (*Response, error)) (*connect.Response[Response], error) {
	if !a.h.reachesStore() {
		return nil, errNoStore
	}
	response, err := answer()
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (h *host) checkHasDisk(vm string) error {
	if h.record(vm).VM.Guest.Disk != "" && !h.disks[vm].isVisible() {
		return refuse("%s has no such file as the disk of %s", h.Name, vm)
	}
	return nil
}

func (a *agent) IdentifyDisk(_ context.Context, req *connect.Request[agentv1.IdentifyDiskRequest]) (*connect.Response[agentv1.IdentifyDiskResponse], error) {
	return withStore(a, func() (*agentv1.IdentifyDiskResponse, error) {
		return &agentv1.IdentifyDiskResponse{Id: req.Msg.Vm}, a.h.checkHasDisk(req.Msg.Vm)
	})
}

func (a *agent) InspectDisk(_ context.Context, req *connect.Request[agentv1.InspectDiskRequest]) (*connect.Response[agentv1.InspectDiskResponse], error) {
	return withStore(a, func() (*agentv1.InspectDiskResponse, error) {
		layer := &agentv1.DiskLayer{Path: pathOfDisk(req.Msg.Vm), Fingerprint: req.Msg.Vm}
		return &agentv1.InspectDiskResponse{Layers: []*agentv1.DiskLayer{layer}}, a.h.checkHasDisk(req.Msg.Vm)
	})
}

func (a *agent) ShowDisks(_ context.Context, req *connect.Request[agentv1.ShowDisksRequest]) (*connect.Response[agentv1.ShowDisksResponse], error) {
	return withStore(a, func() (*agentv1.ShowDisksResponse, error) {
		d := a.h.disks[req.Msg.Vm]
		answer := &agentv1.ShowDisksResponse{Label: agentv1.DiskLabelOf(d.label)}
		if req.Msg.Inspect && d.isVisible() {
			answer.Visible, answer.Local, answer.LocalBytes = true, true, int64(diskSize)
		} else if req.Msg.Inspect {
			answer.Obstacle = "no such file"
		}
		return answer, nil
	})
}

func (a *agent) ListDisks(context.Context, *connect.Request[agentv1.ListDisksRequest]) (*connect.Response[agentv1.ListDisksResponse], error) {
	return connect.NewResponse(&agentv1.ListDisksResponse{Disks: a.h.listDisks(handover.DiskLabel.MayBeTrue)}), nil
}

func (h *host) checkIsStoppedHere(vm string) error {
	if record := h.record(vm).VM; !h.reachesStore() || record.Host != h.Name || !record.IsShutDown() || h.copies[vm] != nil {
		return refuse("%s is not a stopped VM of %s", vm, h.Name)
	}
	return nil
}

func (a *agent) OfferDisks(_ context.Context, req *connect.Request[agentv1.OfferDisksRequest]) (*connect.Response[agentv1.OfferDisksResponse], error) {
	return withStore(a, func() (*agentv1.OfferDisksResponse, error) {
		err := a.h.checkIsStoppedHere(req.Msg.Vm)
		if err == nil {
			err = a.h.offerDisk(req.Msg.Vm, req.Msg.Move, req.Msg.To)
		}
		return &agentv1.OfferDisksResponse{Label: agentv1.DiskLabelOf(a.h.disks[req.Msg.Vm].label), Size: int64(diskSize)}, err
	})
}

func (a *agent) AcceptDisks(_ context.Context, req *connect.Request[agentv1.AcceptDisksRequest]) (*connect.Response[agentv1.AcceptDisksResponse], error) {
	return withStore(a, func() (*agentv1.AcceptDisksResponse, error) {
		if a.h.record(req.Msg.Vm).VM.Host != req.Msg.From {
			return nil, refuse("the ledger does not give %s to %s", req.Msg.Vm, req.Msg.From)
		}
		return &agentv1.AcceptDisksResponse{}, a.h.acceptDisk(req.Msg.Vm, req.Msg.From, req.Msg.Label.Handover())
	})
}

func (a *agent) SendDisks(ctx context.Context, req *connect.Request[agentv1.SendDisksRequest]) (*connect.Response[agentv1.SendDisksResponse], error) {
	return withStore(a, func() (*agentv1.SendDisksResponse, error) {
		vm, process := req.Msg.Id, a.h.agent
		if !wait.For(ctx, time.Duration(float64(diskSize)/req.Msg.Rate*float64(time.Second))) || !process.alive() {
			return nil, errors.New("the copy was stopped")
		}
		err := a.h.checkIsStoppedHere(vm)
		if err == nil {
			err = a.h.completeCopy(vm, req.Msg.Move, a.h.w.host(req.Msg.To))
		}
		if err == nil {
			a.h.w.noteDiskLeaves(a.h, a.h.w.host(req.Msg.To))
		}
		return &agentv1.SendDisksResponse{Label: agentv1.DiskLabelOf(a.h.disks[vm].label), Sent: int64(diskSize)}, err
	})
}

func (a *agent) SettleDisks(_ context.Context, req *connect.Request[agentv1.SettleDisksRequest]) (*connect.Response[agentv1.SettleDisksResponse], error) {
	return withStore(a, func() (*agentv1.SettleDisksResponse, error) {
		if req.Msg.LoseWrites || req.Msg.LeastEpoch > 0 {
			a.h.w.fail(ruleDisks, "%s is told to give up writes of %s, which no operator has asked for", a.h.Name, req.Msg.Vm)
		}
		a.h.settleDisk(req.Msg.Vm, req.Msg.Peer, req.Msg.Label.Handover())
		return &agentv1.SettleDisksResponse{Label: agentv1.DiskLabelOf(a.h.disks[req.Msg.Vm].label)}, nil
	})
}
