package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file answers a controller that keeps domains' definitions, and boots domains from them.

func (a *api) ShowDefinition(ctx context.Context, req *connect.Request[agentv1.ShowDefinitionRequest]) (*connect.Response[agentv1.ShowDefinitionResponse], error) {
	record, err := a.records.Read(ctx, req.Msg.Vm)
	if err == nil && req.Msg.Adopt && record.VM.Host == a.self && !record.VM.Move.UnderWay() {
		err = a.domains.AdoptDefined(ctx, record.VM.Spec)
	}
	if err == nil && req.Msg.HoldBack {
		if err = a.starts.checkMayStop(a.registration, req.Msg.Vm, req.Msg.Term); err == nil && req.Msg.Lend {
			err = a.vms.Lend(ctx, record.VM.Spec)
		} else if err == nil {
			err = a.vms.HoldBack(ctx, record.VM.Spec)
		}
		if err == nil && !req.Msg.Lend { // a start by hand takes no definition from here
			err = a.domains.BeginLeaving(ctx, record.VM.Spec)
		}
	}
	if err != nil || req.Msg.Lend && req.Msg.OfferedDisks == "" {
		return reply(&agentv1.ShowDefinitionResponse{}, err)
	}
	includes, err := a.intents.carriedOut(ctx, record.VM.Domain.UUID)
	if err != nil {
		return reply[agentv1.ShowDefinitionResponse](nil, err)
	}
	if req.Msg.Outline {
		p, about, err := a.domains.Outline(ctx, record.VM.Spec)
		if err != nil {
			return reply[agentv1.ShowDefinitionResponse](nil, err)
		}
		p.Includes = includes
		return reply(&agentv1.ShowDefinitionResponse{Definition: a.packDefinition(p, about), StorageHasStalled: about.Stalled}, nil)
	}
	p, about, version, err := a.vms.DescribeDomain(ctx, record.VM.Spec)
	if err == nil && a.domains.Recorder().Inherit(libvirt.Marker{Name: record.VM.Name, UUID: record.VM.Domain.UUID}, req.Msg.Predecessor) {
		p, about, version, err = a.vms.DescribeDomain(ctx, record.VM.Spec)
	}
	includes.Version = version
	p.Includes, p.Gap = includes, a.domains.Daemon.Gap()
	answer := &agentv1.ShowDefinitionResponse{Version: version}
	if disks := req.Msg.OfferedDisks; disks != "" { // after the description, which gives a record to a domain that has none
		if err := a.domains.Recorder().CheckStartElsewhere(libvirt.Marker{Name: record.VM.Name, UUID: record.VM.Domain.UUID}, disks); err != nil {
			answer.StaleImage = err.Error()
		}
	}
	if req.Msg.ToRestart {
		if err := a.checkRestartable(ctx, record.VM); err != nil {
			answer.ObstacleToRestart = err.Error()
		} else if req.Msg.Stays {
			if err := a.domains.CheckNextBootHere(ctx, record.VM.Spec); err != nil {
				answer.ObstacleToRestart = err.Error()
			}
		}
	}
	if errors.Is(err, domain.ErrNoDefinition) {
		if answer.Undefined, err = a.domains.WasUndefined(ctx, record.VM.Spec); err == nil && len(req.Msg.Saved) > 0 {
			answer.Refreshed, err = a.domains.RefreshFirmware(ctx, record.VM.Spec, req.Msg.Saved)
		}
		return reply(answer, err)
	} else if err != nil {
		return reply(answer, err)
	}
	answer.Definition = a.packDefinition(p, about)
	return reply(answer, nil)
}

func (a *api) packDefinition(p libvirt.Portable, about libvirt.Portability) *agentv1.Definition {
	d := &agentv1.Definition{
		Domain: describeDomain(libvirt.Description{Definition: about.Definition, Status: libvirt.Running}), Packed: p.Pack(),
		Obstacle: about.Obstacle, Loss: about.Loss, LocalDisks: len(p.LocalFiles) > 0, LocalTpm: about.LocalTPM, TpmIsPacked: about.PackedTPM,
		TpmIsTransient: about.TransientTPM,
	}
	keys := slices.Concat(a.domains.Daemon.DiskKeys(about.Definition), a.domains.Daemon.DiskKeysOfRun(about.Name()))
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	d.DiskKeys = keys[:min(len(keys), claim.MaxKeys)]
	if len(d.Packed) > libvirt.MaxPortableBytes {
		d.Packed, d.Obstacle = nil, fmt.Sprintf("the domain's definition and firmware state take over %d bytes", libvirt.MaxPortableBytes)
	}
	return d
}

// arrivalInterval is how often checkRestartable looks at disks that have just arrived.
const arrivalInterval = 50 * time.Millisecond

// checkRestartable fails if a domain could boot nowhere after a shutdown, or only from other disks than its own.
func (a *api) checkRestartable(ctx context.Context, vm fleet.VM) error {
	for {
		known, _ := a.disks.Find(vm.DisksID())
		if known.Label.State != handover.DiskArrived {
			return a.domains.CheckRestartable(ctx, vm)
		}
		if a.disks.CheckNotStranded(vm.DisksID()) != nil || !wait.For(ctx, arrivalInterval) {
			return known.Stranded()
		}
	}
}

func (a *api) NoteDefinitionSaved(_ context.Context, req *connect.Request[agentv1.NoteDefinitionSavedRequest]) (*connect.Response[agentv1.NoteDefinitionSavedResponse], error) {
	a.vms.NoteSaved(req.Msg.Vm, req.Msg.Version, req.Msg.Incarnation)
	return reply(&agentv1.NoteDefinitionSavedResponse{}, nil)
}

func (a *api) ConfirmDomain(ctx context.Context, req *connect.Request[agentv1.ConfirmDomainRequest]) (*connect.Response[agentv1.ConfirmDomainResponse], error) {
	checkTerm := func() error { return a.starts.checkMayStop(a.registration, req.Msg.Vm, req.Msg.Term) }
	if req.Msg.Start == "" {
		return reply(&agentv1.ConfirmDomainResponse{}, a.vms.ConfirmDomain(ctx, req.Msg.Vm, checkTerm))
	}
	err := checkTerm()
	if err == nil {
		err = a.domains.Daemon.Door().AnswerStart(req.Msg.Start, func(start libvirt.StartByHand) libvirt.StartAnswer {
			refusal, stale := req.Msg.Refusal, req.Msg.StaleImage
			if len(req.Msg.Saved) > 0 {
				var err error
				if stale, err = a.domains.JudgeStartBySaved(ctx, start, req.Msg.Saved); err != nil {
					refusal = err.Error()
				}
			}
			return libvirt.StartAnswer{Allowed: refusal == "" && stale == "", Refusal: refusal, StaleImage: stale}
		})
	}
	return reply(&agentv1.ConfirmDomainResponse{}, err)
}

// roomForDisks keeps the status under its limit however many starts wait. The others get their turn as those are answered.
const roomForDisks = 2 * libvirt.MaxDisksBytes

func (a *api) startsByHand() (starts []*agentv1.StartByHand) {
	if _, isReal := a.kernel.(realKernel); !isReal {
		return nil // the machine's door is not this host's
	}
	door, room := a.domains.Daemon.Door(), roomForDisks
	for _, start := range door.Starts() {
		listed := &agentv1.StartByHand{Name: start.Name, Uuid: start.UUID, Token: start.Token, Vms: start.VMs, Allowed: door.AnswerTo(start).Allowed}
		if !listed.Allowed && len(start.Disks) <= room {
			listed.Disks, room = start.Disks, room-len(start.Disks)
		}
		starts = append(starts, listed)
	}
	return starts
}

func (a *api) addAdoptedDomains(status *agentv1.StatusResponse) {
	unsaved, held := a.vms.AdoptedDomains(a.registration.incarnation())
	status.UnsavedDefinitions = unsaved
	migrated := a.domains.Adoptions().Migrated()
	for _, id := range migrated { // at once, so that no status lacks both the domain's copy and this
		if m, adopted := a.domains.Adoptions().Find(id); adopted && !slices.Contains(held, m) {
			held = append(held, m)
		}
	}
	for _, m := range held {
		status.HeldDomains = append(status.HeldDomains, &agentv1.UnmanagedDomain{Name: m.Name, Uuid: m.UUID, Migrated: slices.Contains(migrated, m.UUID)})
	}
}
