package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

func (a *api) ShutDown(ctx context.Context, req *connect.Request[agentv1.ShutDownRequest]) (*connect.Response[agentv1.ShutDownResponse], error) {
	vm, err := a.vms.Find(req.Msg.Vm)
	if err == nil {
		err = a.starts.checkMayStop(a.registration, req.Msg.Vm, req.Msg.Term)
	}
	if err == nil && vm != nil {
		a.sender.GiveWay(vm, "the VM is being shut down")
		err = vm.ShutDown(ctx, req.Msg.Sequence, time.Duration(req.Msg.GraceNs))
	}
	if err != nil {
		return reply[agentv1.ShutDownResponse](nil, err)
	}
	// The VM has stopped, so no failure from here on is a refusal.
	err = a.vms.RecordStop(ctx, req.Msg.Vm)
	if err != nil && !errors.Is(err, localvm.ErrStoreUnavailable) {
		err = connect.NewError(connect.CodeAborted, fmt.Errorf("%s has shut down, but that could not be recorded: %w", req.Msg.Vm, err))
	}
	return reply(&agentv1.ShutDownResponse{}, err)
}

func (a *api) ConfirmAbsent(ctx context.Context, req *connect.Request[agentv1.ConfirmAbsentRequest]) (*connect.Response[agentv1.ConfirmAbsentResponse], error) {
	a.receiver.GiveUpSource(req.Msg.Vm, req.Msg.DeadMove)
	return reply(&agentv1.ConfirmAbsentResponse{}, a.vms.ConfirmAbsent(ctx, req.Msg.Vm))
}

func (a *api) IdentifyDisk(ctx context.Context, req *connect.Request[agentv1.IdentifyDiskRequest]) (*connect.Response[agentv1.IdentifyDiskResponse], error) {
	record, err := a.records.Read(ctx, req.Msg.Vm)
	if err != nil {
		return reply[agentv1.IdentifyDiskResponse](nil, err)
	}
	id, err := disk.Identify(a.guestDirs, record.VM.Guest.Disk)
	return reply(&agentv1.IdentifyDiskResponse{Id: string(id)}, err)
}

func (a *api) InspectDisk(ctx context.Context, req *connect.Request[agentv1.InspectDiskRequest]) (*connect.Response[agentv1.InspectDiskResponse], error) {
	record, err := a.records.Read(ctx, req.Msg.Vm)
	if err != nil {
		return reply[agentv1.InspectDiskResponse](nil, err)
	}
	inspect := disk.Inspect
	if req.Msg.OnlyRead {
		inspect = disk.ReadTraces
	}
	layers, err := inspect(a.guestDirs, record.VM.Guest.Disk)
	if errors.As(err, new(disk.Busy)) {
		err = connect.NewError(connect.CodeDeadlineExceeded, err) // which says nothing about the disk
	}
	response := new(agentv1.InspectDiskResponse)
	for _, l := range layers {
		response.Layers = append(response.Layers, &agentv1.DiskLayer{Path: l.Path, Fingerprint: l.Fingerprint, Marks: l.Marks, OwnMarks: l.OwnMarks, Unmarkable: l.Unmarkable})
	}
	return reply(response, err)
}

func (a *api) Console(_ context.Context, req *connect.Request[agentv1.ConsoleRequest]) (*connect.Response[agentv1.ConsoleResponse], error) {
	vm, err := a.find(req.Msg.Vm)
	if err == nil && vm.Keeper() == nil {
		err = fmt.Errorf("%s is not run by Ferry, which therefore does not have its console", req.Msg.Vm)
	}
	if err != nil {
		return reply[agentv1.ConsoleResponse](nil, err)
	}
	output, err := vm.Keeper().Console(req.Msg.Offset, req.Msg.Input)
	return reply(&agentv1.ConsoleResponse{Output: output.Text, Next: output.Next}, err)
}

// recordLastStops is for an agent that is stopping. If its host is shutting down, the guests
// have just done so, and the host may never come back to say that.
func recordLastStops(vms *localvm.Host) {
	ctx, cancel := context.WithTimeout(context.Background(), localvm.StoreTimeout)
	defer cancel()
	_ = vms.RecordStops(ctx) // the next agent finds the same notes
}
