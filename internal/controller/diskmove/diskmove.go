// Package diskmove takes the local disks of a stopped VM to another host, and then gives the VM's
// record to that host.
//
// The package only carries each host's label to the other host, and the hosts decide by
// handover.DiskLabel. So no write is lost if a controller dies or is deposed. Hosts report their
// unsettled labels, and any leader can finish those moves.
package diskmove

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/disksurvey"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Mover moves stopped VMs' local disks, and settles unfinished moves of disks. It is safe for
// concurrent use.
type Mover struct {
	preflight.Checker
	Survey *disksurvey.Survey

	// Give changes the record of a VM that does not run, so that it is stopped on another host.
	Give func(ctx context.Context, vm fleet.VM, to string) error

	// CheckIsOwn fails if the disk at a guest's path is on record as another VM's, as it does before a boot.
	CheckIsOwn func(ctx context.Context, vm fleet.VM) error

	busy sync.Map // by VM: the *work on its disks
}

// work is the one thing that this controller is doing to a VM's disks.
type work struct {
	cancel context.CancelCauseFunc
	done   chan struct{}
}

// begin waits for other work on the VM's disks. If interruption is not nil, it ends that work first.
func (m *Mover) begin(ctx context.Context, vm string, interruption error) (_ context.Context, end func(), err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	this := &work{cancel, make(chan struct{})}
	for {
		other, taken := m.busy.LoadOrStore(vm, this)
		if !taken {
			return ctx, func() {
				cancel(nil)
				m.busy.Delete(vm)
				close(this.done)
			}, nil
		}
		if interruption != nil {
			other.(*work).cancel(interruption)
		}
		select {
		case <-other.(*work).done:
		case <-ctx.Done():
			return nil, nil, context.Cause(ctx)
		}
	}
}

// Hold stops any copy of the VM's disks, and lets no other begin until end is called.
func (m *Mover) Hold(ctx context.Context, vm string, why error) (end func(), err error) {
	_, end, err = m.begin(ctx, vm, why)
	return end, err
}

// Reassign moves the VM's disks if they are local, and then gives the VM to a host.
func (m *Mover) Reassign(ctx context.Context, vm fleet.VM, to string, terms Terms) error {
	if terms.DryRun {
		_, err := m.mustMove(ctx, vm, to, true)
		return err
	}
	if vm.DisksID() == "" {
		return m.Give(ctx, vm, to)
	}
	var interruption error
	if terms.Urgent {
		interruption = errors.New("the VM is being restarted")
	}
	ctx, end, err := m.begin(ctx, vm.Name, interruption)
	if err != nil {
		return err
	}
	defer end()
	switch must, err := m.mustMove(ctx, vm, to, false); {
	case errors.Is(err, preflight.ErrUnsettled):
		return cmp.Or(m.locate(ctx, vm), error(preflight.HostError{Host: vm.Host, Err: err}))
	case err != nil || to == "":
		return err
	case !must:
		return m.Give(ctx, vm, to)
	}
	if err := m.Survey.CheckIsNewest(ctx, vm, vm.Host); err != nil {
		return asMustStay(err)
	}
	return m.move(ctx, vm, to, terms)
}

// mustMove is MustMove, but also fails if a guest would take another VM's disk along.
func (m *Mover) mustMove(ctx context.Context, vm fleet.VM, to string, dryRun bool) (bool, error) {
	must, err := m.MustMove(ctx, vm, to, dryRun)
	if must && vm.Guest.Disk != "" {
		err = asMustStay(m.CheckIsOwn(ctx, vm))
	}
	return must, err
}

// asMustStay wraps preflight.ErrMustStay if the error is a refusal, and leaves out its advice.
func asMustStay(err error) error {
	if refused, is := errors.AsType[*connect.Error](err); is && refused.Code() == connect.CodeFailedPrecondition {
		reason, _, _ := strings.Cut(refused.Message(), "\n")
		return preflight.MustStay("%s", reason)
	}
	return err
}

var errCopyFailed = errors.New("the copy of its disks failed")

// move copies the VM's disks in as many turns as that takes, and then gives the VM to the host.
func (m *Mover) move(ctx context.Context, vm fleet.VM, to string, terms Terms) error {
	defer terms.Turns.Leave()
	for failures := 0; ; {
		turn, rate, err := terms.Turns.Await(ctx)
		if err != nil {
			return err
		}
		err = m.attempt(turn, vm, to, rate, terms.Copying)
		yielded := errors.Is(context.Cause(turn), ErrYield)
		switch {
		case err == nil, !yielded && !errors.Is(err, errCopyFailed):
			return err
		case !yielded:
			if failures++; failures == attempts {
				return preflight.UnfitHost("%v", err)
			}
		}
		if !wait.For(ctx, retryInterval) { // the hosts end their sessions meanwhile
			return err
		}
		// The source may have let go of its disks just as the attempt was cut short.
		if err := m.settle(ctx, disks{vm.Name, vm.DisksID()}, vm.Host); err != nil {
			slog.Debug("the move of a local disk cannot end yet", "vm", vm.Name, "host", vm.Host, "error", err)
		}
		if now, _ := m.Fleet.VM(vm.Name); now.Host == to && now.DisksID() == vm.DisksID() {
			return nil
		}
	}
}

func (m *Mover) attempt(ctx context.Context, vm fleet.VM, to string, rate fleet.Rate, copying func(fleet.Bytes)) error {
	if err := m.checkPremises(vm, to); err != nil { // it may have waited long for its turn
		return err
	}
	fingerprints, err := m.fingerprintsOf(ctx, vm)
	if err != nil {
		return asRefusal(err, preflight.ErrMustStay, vm.Host)
	}
	move, began := rand.Text(), time.Now()
	offer, err := preflight.Call(ctx, m.Fleet, vm.Host, preflight.CallTimeout, agentv1.AgentServiceClient.OfferDisks, &agentv1.OfferDisksRequest{Vm: vm.Name, Move: move, To: to})
	if err != nil {
		return asRefusal(err, preflight.ErrMustStay, vm.Host)
	}
	_, err = preflight.Call(ctx, m.Fleet, to, preflight.CallTimeout, agentv1.AgentServiceClient.AcceptDisks, &agentv1.AcceptDisksRequest{Vm: vm.Name, From: vm.Host, Label: offer.Label, Set: offer.Set, Fingerprints: fingerprints})
	if err != nil {
		return asRefusal(err, preflight.ErrUnfitHost, to)
	}
	if copying != nil {
		copying(fleet.Bytes(offer.Size))
	}
	sent, err := m.send(ctx, vm, move, to, rate)
	if err != nil {
		err = asRefusal(err, errCopyFailed, vm.Host)
	}

	err = cmp.Or(context.Cause(ctx), err)

	// The labels must settle even if the job has ended.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), preflight.CallTimeout)
	defer cancel()
	d := disks{vm.Name, vm.DisksID()}
	if err == nil {
		err = cmp.Or(m.Fleet.Sync(ctx), m.checkPremises(vm, to))
	}
	if err != nil {
		_, _ = m.tell(ctx, d, to, vm.Host, handover.DiskLabel{}) // that drops the copy, as the host would by itself
		if sent != nil {
			_ = m.settle(ctx, d, vm.Host) // or else Run gives the source its disks back
		}
		return err
	}
	if err := m.settle(ctx, d, vm.Host); err != nil {
		return err
	}
	m.Fleet.Poller.Ask(ctx, to) // for which the job is waiting
	if now, _ := m.Fleet.VM(vm.Name); now.Host != to {
		return fmt.Errorf("the disks of %s were copied, but %s did not take the VM", vm.Name, to)
	}
	slog.Info("a stopped VM's local disks have moved", "vm", vm.Name, "from", vm.Host, "to", to, "size", fleet.Bytes(offer.Size), "sent", fleet.Bytes(sent.Sent), "took", time.Since(began))
	return nil
}

// fingerprintsOf asks a guest's host for those of its disk's layers. A domain has none.
func (m *Mover) fingerprintsOf(ctx context.Context, vm fleet.VM) (fingerprints []string, _ error) {
	if vm.Guest.Disk == "" {
		return nil, nil
	}
	found, err := preflight.Call(ctx, m.Fleet, vm.Host, preflight.CallTimeout, agentv1.AgentServiceClient.InspectDisk, &agentv1.InspectDiskRequest{Vm: vm.Name, OnlyRead: true})
	for _, layer := range found.GetLayers() {
		fingerprints = append(fingerprints, layer.Fingerprint)
	}
	return fingerprints, err
}

// send stops the copy once checkPremises fails.
func (m *Mover) send(ctx context.Context, vm fleet.VM, move, to string, rate fleet.Rate) (*agentv1.SendDisksResponse, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for wait.For(ctx, checkInterval) {
			if err := m.checkPremises(vm, to); err != nil {
				stop(err)
			}
		}
	}()
	request := &agentv1.SendDisksRequest{Id: vm.DisksID(), Move: move, To: to, Rate: float64(rate)}
	sent, err := preflight.Call(ctx, m.Fleet, vm.Host, fleet.Forever, agentv1.AgentServiceClient.SendDisks, request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return sent, nil
}

// checkPremises fails unless the VM's record and both hosts still allow the move. It comes before the
// copy, throughout it, and last before the destination's copy becomes the true one.
func (m *Mover) checkPremises(vm fleet.VM, to string) error {
	now, _ := m.Fleet.VM(vm.Name)
	if now.Host != vm.Host || now.DisksID() != vm.DisksID() || !now.IsShutDown() {
		return fmt.Errorf("%s has been started, deleted or given another disk", vm.Name)
	}
	for _, name := range []string{vm.Host, to} {
		if host, _ := m.Fleet.Host(name); host.Report.Silent() && time.Since(host.Report.Failing) > silenceLimit {
			return preflight.HostError{Host: name, Err: fmt.Errorf("the agent of %s does not answer", name)}
		}
	}
	destination, _ := m.Fleet.Host(to)
	if label := destination.Labels.Lacks(now.Policy.Require); label != "" {
		return fmt.Errorf("%s lacks the label %s", to, label)
	}
	if hold, sealed := destination.Seal(); sealed {
		return fmt.Errorf("%s is held by %v", to, hold)
	}
	return nil
}

// asRefusal wraps kind if the error is a host's own refusal.
func asRefusal(err, kind error, host string) error {
	if refusal, is := errors.AsType[*connect.Error](err); is && connect.IsWireError(err) && refusal.Code() == connect.CodeFailedPrecondition {
		return preflight.Refusal{Kind: kind, Reason: "on " + host + ", " + refusal.Message()}
	}
	return err
}
