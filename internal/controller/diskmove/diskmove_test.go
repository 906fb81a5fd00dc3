package diskmove

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/disksurvey"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A rig is a real Mover and a real store. Its agents keep labels by the real rules, and have no
// files. The stopped VM db has its disks on the host "from".
type rig struct {
	*Mover
	t  *testing.T
	vm fleet.VM

	// send plays the nth copy. letGo is the last step of a whole copy.
	send func(ctx context.Context, n int, letGo func() error) error

	mu      sync.Mutex
	labels  map[string]handover.DiskLabel // by host
	rates   []fleet.Rate                  // of the copies so far
	endTurn context.CancelCauseFunc
	turns   int
	hasLeft bool // the queue
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	store := storetest.Start(t)
	records := store.Client(pki.Controller, "controller0")
	r := &rig{t: t, labels: map[string]handover.DiskLabel{"from": {State: handover.DiskLive, Epoch: 1}}}
	for i, name := range []string{"from", "to"} {
		host := fleet.Host{Name: name, Rack: "r" + name, Addr: netip.AddrFrom4([4]byte{127, 0, 0, byte(2 + i)}), Memory: fleet.GiB, Link: fleet.Gbit}
		must.Do(t, records.RegisterHost(t.Context(), host))
	}
	spec := fleet.Spec{
		Name: "db", Tenant: "t", Memory: fleet.MiB, Policy: fleet.DefaultPolicy, Hypervisor: fleet.Libvirt,
		NIC: fleet.NIC{VNI: 1, MAC: fleet.MAC{2, 0, 0, 0, 0, 1}, IP: netip.MustParseAddr("100.64.0.2")},
	}
	spec.Domain.UUID = "6f1c0e0e-6b1a-4a57-9d0c-0d6d5c1f7a10"
	r.vm = fleet.VM{Spec: spec, Host: "from", Sequence: 1, Stopped: true, Incarnation: must.Get(records.Incarnation(t.Context()))}
	must.Do(t, records.Create(t.Context(), r.vm))

	hosts := inventory.New(records, func(h fleet.Host) agentv1.AgentServiceClient { return labelAgent{rig: r, host: h.Name} })
	go hosts.Run(t.Context())
	must.Do(t, hosts.Sync(t.Context()))
	r.Mover = &Mover{Checker: preflight.Checker{Fleet: hosts}, Survey: disksurvey.New(hosts, records), Give: func(ctx context.Context, vm fleet.VM, to string) error {
		entry, err := records.VM(ctx, vm.Name)
		if err != nil {
			return err
		}
		vm.Host, vm.Sequence = to, vm.Sequence+1
		_, _, err = records.Swap(ctx, entry, vm)
		return errors.Join(err, hosts.Sync(ctx))
	}}
	return r
}

// Await and Leave make the rig a Turns. The nth turn has a rate of n.
func (r *rig) Await(ctx context.Context) (turn context.Context, rate fleet.Rate, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.turns++
	turn, r.endTurn = context.WithCancelCause(ctx)
	return turn, fleet.Rate(r.turns), nil
}

func (r *rig) Leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hasLeft = true
}

func (r *rig) yield(turn context.Context) error {
	r.mu.Lock()
	r.endTurn(ErrYield)
	r.mu.Unlock()
	<-turn.Done()
	return turn.Err()
}

func (r *rig) reassign(urgent bool) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	return r.Reassign(ctx, r.vm, "to", Terms{Turns: r, Urgent: urgent})
}

// wantOwner checks that one host has the VM and its only live copy, and that the queue is empty.
func (r *rig) wantOwner(owner, other string) {
	r.t.Helper()
	vm, _ := r.Fleet.VM("db")
	r.mu.Lock()
	defer r.mu.Unlock()
	if vm.Host != owner || !r.labels[owner].MayBoot() || r.labels[other].MayBeTrue() || !r.hasLeft {
		r.t.Errorf("db belongs to %s, want %s; the labels are %v; the copy has left the queue: %t", vm.Host, owner, r.labels, r.hasLeft)
	}
}

type labelAgent struct {
	agentv1.AgentServiceClient
	*rig
	host string
}

func (a labelAgent) relabel(next func(handover.DiskLabel) (handover.DiskLabel, error)) (*agentv1.DiskLabel, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	label, err := next(a.labels[a.host])
	if a.labels[a.host] = label; a.labels["from"].MayBoot() && a.labels["to"].MayBoot() {
		a.t.Error("both copies are live")
	}
	return agentv1.DiskLabelOf(label), err
}

func (a labelAgent) Status(context.Context, *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	return connect.NewResponse(&agentv1.StatusResponse{Incarnation: a.vm.Incarnation}), nil
}

func (a labelAgent) ShowDisks(context.Context, *connect.Request[agentv1.ShowDisksRequest]) (*connect.Response[agentv1.ShowDisksResponse], error) {
	label, err := a.relabel(func(l handover.DiskLabel) (handover.DiskLabel, error) { return l, nil })
	return connect.NewResponse(&agentv1.ShowDisksResponse{Label: label, Local: label.Handover().MayBoot()}), err
}

func (a labelAgent) OfferDisks(_ context.Context, req *connect.Request[agentv1.OfferDisksRequest]) (*connect.Response[agentv1.OfferDisksResponse], error) {
	label, err := a.relabel(func(l handover.DiskLabel) (handover.DiskLabel, error) { return l.Offer(req.Msg.Move, req.Msg.To) })
	return connect.NewResponse(&agentv1.OfferDisksResponse{Label: label}), err
}

func (a labelAgent) AcceptDisks(_ context.Context, req *connect.Request[agentv1.AcceptDisksRequest]) (*connect.Response[agentv1.AcceptDisksResponse], error) {
	_, err := a.relabel(func(l handover.DiskLabel) (handover.DiskLabel, error) {
		return l.Accept(req.Msg.Label.Handover(), req.Msg.From)
	})
	return connect.NewResponse(&agentv1.AcceptDisksResponse{}), err
}

func (a labelAgent) SendDisks(ctx context.Context, req *connect.Request[agentv1.SendDisksRequest]) (*connect.Response[agentv1.SendDisksResponse], error) {
	a.mu.Lock()
	a.rates = append(a.rates, fleet.Rate(req.Msg.Rate))
	n := len(a.rates)
	a.mu.Unlock()
	return connect.NewResponse(&agentv1.SendDisksResponse{}), a.send(ctx, n, func() error {
		_, err := a.relabel(func(l handover.DiskLabel) (handover.DiskLabel, error) { return l.Leave(req.Msg.Move) })
		return err
	})
}

func (a labelAgent) SettleDisks(_ context.Context, req *connect.Request[agentv1.SettleDisksRequest]) (*connect.Response[agentv1.SettleDisksResponse], error) {
	label, err := a.relabel(func(l handover.DiskLabel) (handover.DiskLabel, error) {
		switch theirs := req.Msg.Label.Handover(); {
		case l.State != handover.DiskIncoming:
			return l.Settle(theirs), nil
		case theirs.State == handover.DiskLeaving && theirs.Move == l.Move:
			return l.Arrive(l.Move)
		}
		return l.Drop(), nil
	})
	return connect.NewResponse(&agentv1.SettleDisksResponse{Label: label}), err
}

func TestACopyThatYieldsGoesOnAtItsNextTurnsRate(t *testing.T) {
	r := newRig(t)
	r.send = func(ctx context.Context, n int, letGo func() error) error {
		if n <= attempts { // to yield is not to fail
			return r.yield(ctx)
		}
		return letGo()
	}
	must.Do(t, r.reassign(false))
	r.wantOwner("to", "from")
	if !slices.Equal(r.rates, []fleet.Rate{1, 2, 3, 4}) {
		t.Errorf("the copies had the rates %v", r.rates)
	}
}

func TestACopyThatYieldsJustAsItsSourceLetsGoStillArrives(t *testing.T) {
	r := newRig(t)
	r.send = func(ctx context.Context, n int, letGo func() error) error {
		if err := letGo(); err != nil || n > 1 {
			return err
		}
		return r.yield(ctx)
	}
	must.Do(t, r.reassign(false))
	r.wantOwner("to", "from")
}

func TestADestinationIsUnfitOnceItsCopiesKeepFailing(t *testing.T) {
	r := newRig(t)
	r.send = func(context.Context, int, func() error) error {
		return connect.NewWireError(connect.CodeFailedPrecondition, errors.New("the drive is full"))
	}
	if err := r.reassign(false); !errors.Is(err, preflight.ErrUnfitHost) || len(r.rates) != attempts {
		t.Errorf("after %d copies, the error is %v", len(r.rates), err)
	}
	r.wantOwner("from", "to")
}

func TestARestartDoesNotWaitForAnotherJobsWorkOnItsOwnDisks(t *testing.T) {
	r := newRig(t)
	began, interrupted := make(chan struct{}), make(chan error)
	r.send = func(ctx context.Context, n int, letGo func() error) error {
		if n > 1 {
			return letGo()
		}
		close(began)
		<-ctx.Done()
		return ctx.Err()
	}
	go func() { interrupted <- r.reassign(false) }()
	<-began
	must.Do(t, r.reassign(true))
	if err := <-interrupted; err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the other job's copy ended with %v", err)
	}
	r.wantOwner("to", "from")
}
