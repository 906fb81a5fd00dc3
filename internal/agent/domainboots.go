package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file answers a controller that keeps domains' definitions, and boots domains from them.

func (a *api) ShowDefinition(ctx context.Context, req *connect.Request[agentv1.ShowDefinitionRequest]) (*connect.Response[agentv1.ShowDefinitionResponse], error) {
	record, err := a.records.Read(ctx, req.Msg.Vm)
	if err == nil && req.Msg.Adopt && record.VM.Host == a.self && !record.VM.Move.UnderWay() {
		err = a.domains.AdoptDefined(ctx, record.VM.Spec)
	}
	if err == nil && req.Msg.HoldBack {
		if err = a.starts.checkMayStop(a.registration, req.Msg.Vm, req.Msg.Term); err == nil {
			err = a.vms.HoldBack(ctx, record.VM.Spec)
		}
	}
	if err != nil {
		return reply[agentv1.ShowDefinitionResponse](nil, err)
	}
	if req.Msg.Outline {
		p, about, err := a.domains.Outline(ctx, record.VM.Spec)
		if err != nil {
			return reply[agentv1.ShowDefinitionResponse](nil, err)
		}
		return reply(&agentv1.ShowDefinitionResponse{Definition: packDefinition(p, about), StorageHasStalled: about.Stalled}, nil)
	}
	includes, err := a.intents.carriedOut(ctx, record.VM.Domain.UUID)
	if err != nil {
		return reply[agentv1.ShowDefinitionResponse](nil, err)
	}
	p, about, version, err := a.vms.DescribeDomain(ctx, record.VM.Spec)
	includes.Version = version
	p.Includes, p.Gap = includes, a.domains.Daemon.Gap()
	answer := &agentv1.ShowDefinitionResponse{Version: version}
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
	answer.Definition = packDefinition(p, about)
	return reply(answer, nil)
}

func packDefinition(p libvirt.Portable, about libvirt.Portability) *agentv1.Definition {
	d := &agentv1.Definition{
		Domain: describeDomain(libvirt.Description{Definition: about.Definition, Status: libvirt.Running}), Packed: p.Pack(),
		Obstacle: about.Obstacle, Loss: about.Loss, LocalDisks: len(p.LocalFiles) > 0, LocalTpm: about.LocalTPM, TpmIsPacked: about.PackedTPM,
		TpmIsTransient: about.TransientTPM,
	}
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
	err := a.vms.ConfirmDomain(ctx, req.Msg.Vm, func() error { return a.starts.checkMayStop(a.registration, req.Msg.Vm, req.Msg.Term) })
	return reply(&agentv1.ConfirmDomainResponse{}, err)
}

func (a *api) addAdoptedDomains(status *agentv1.StatusResponse) {
	unsaved, held := a.vms.AdoptedDomains(a.registration.incarnation())
	status.UnsavedDefinitions = unsaved
	for _, m := range held {
		status.HeldDomains = append(status.HeldDomains, &agentv1.UnmanagedDomain{Name: m.Name, Uuid: m.UUID})
	}
}
