// Package follower keeps the ledger in step with whatever creates and deletes a host's libvirt domains.
//
// On a host whose agent has --adopt-all, it adopts each domain that starts, and releases each that
// has been deleted. It gives the orders that an operator would, so all their guards hold. It puts
// no interface on a tenant's network, and takes no record from a host that still has the domain.
package follower

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/deletion"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/power"
	"github.com/tallowmere/ferry/internal/controller/provision"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Follower works for one term.
type Follower struct {
	*leader.Term
	Creator *provision.Creator
	Deleter *deletion.Deleter
	Power   *power.Driver
}

// A visit is what is remembered of one host between looks. Only one goroutine at a time has it.
type visit struct {
	Follower
	busy         sync.Mutex
	deletedSince map[string]time.Time // by UUID
	failures     map[string]failure   // by UUID
}

// A failure keeps a domain that cannot be adopted from being tried, and logged, at every look.
type failure struct {
	reason string
	pause  time.Duration
	at     time.Time
}

// Run returns when the term ends.
func (f Follower) Run() {
	var looks sync.WaitGroup
	defer looks.Wait()
	visits, slots := map[string]*visit{}, make(chan struct{}, leader.HostsAskedAtOnce)
	hasNews := func(h *inventory.Host) bool {
		return h.Report.Answered() && h.Report.AdoptAll != nil && (len(h.Report.Unmanaged)+len(h.Report.AdoptAll.Deleted) > 0 || visits[h.Name] != nil)
	}
	for wait.For(f.Ctx, lookInterval) {
		for _, h := range f.Fleet.HostsWhere(hasNews) {
			if visits[h.Name] == nil {
				visits[h.Name] = &visit{Follower: f}
			}
			v := visits[h.Name]
			if !v.busy.TryLock() {
				continue
			}
			if len(h.Report.Unmanaged)+len(h.Report.AdoptAll.Deleted) == 0 {
				delete(visits, h.Name)
				continue
			}
			looks.Go(func() {
				defer v.busy.Unlock()
				slots <- struct{}{}
				defer func() { <-slots }()
				v.look(h.Name)
			})
		}
	}
}

func (v *visit) look(host string) {
	ctx, cancel := context.WithTimeout(v.Ctx, lookTimeout)
	defer cancel()
	h, _ := v.Fleet.Host(host)
	if !h.Report.Answered() || h.Report.AdoptAll == nil || v.Fleet.Sync(ctx) != nil {
		return
	}
	v.releaseDeleted(ctx, h) // first, since a new domain may want the name
	v.adoptStarted(ctx, h)
}

func (v *visit) adoptStarted(ctx context.Context, h inventory.Host) {
	var fresh, moved []string
	failures, idOf := map[string]failure{}, map[string]string{}
	for _, domain := range h.Report.Unmanaged {
		last, hasFailed := v.failures[domain.Uuid]
		if idOf[domain.Name] = domain.Uuid; hasFailed {
			failures[domain.Uuid] = last
		}
		switch vm, _ := v.Fleet.VM(domain.Name); {
		case time.Since(last.at) < last.pause || domain.Uuid == "" || slices.Contains(h.Report.AdoptAll.Released, domain.Uuid):
		case vm.Domain.UUID != domain.Uuid:
			if !domain.Adopted { // or else its host has yet to hear of a release, or to put a lost record back
				fresh = append(fresh, domain.Name)
			}
		case vm.Host != h.Name && !vm.Attached() && v.isGivenUp(vm):
			moved = append(moved, domain.Name)
		}
	}
	policy := &ferryv1.Policy{}
	if silence := h.Report.AdoptAll.MaxSilenceNs; silence > 0 {
		policy.MaxSilence = durationpb.New(time.Duration(silence))
	}
	for _, request := range []*ferryv1.AdoptDomainsRequest{{At: h.Name, Names: fresh, Policy: policy}, {At: h.Name, Names: moved}} {
		for name, err := range fleet.InOrder(v.adopt(ctx, request)) {
			if err == nil {
				vm, _ := v.Fleet.VM(name)
				v.record("vm.adopt", vm)
				continue
			}
			last := failures[idOf[name]]
			next := failure{outcome.MessageOf(err), min(max(2*last.pause, firstRetry), lastRetry), time.Now()}
			if failures[idOf[name]] = next; next.reason != last.reason {
				slog.Warn("cannot yet adopt a domain that has started", "vm", name, "host", h.Name, "error", next.reason)
			}
		}
	}
	v.failures = failures
}

// adopt returns the outcome for each name.
func (v *visit) adopt(ctx context.Context, request *ferryv1.AdoptDomainsRequest) map[string]error {
	outcomes := map[string]error{}
	if len(request.Names) == 0 {
		return outcomes
	}
	room := max(maxDomainsOfHost-len(v.Fleet.VMsOn(request.At)), 0)
	for _, name := range request.Names[min(room, len(request.Names)):] {
		outcomes[name] = fmt.Errorf("its host has %d VMs, and only an operator can adopt more", maxDomainsOfHost)
	}
	if request.Names = request.Names[:min(room, len(request.Names))]; room == 0 {
		return outcomes
	}
	response, err := v.Creator.AdoptStarted(ctx, request)
	for _, name := range request.Names {
		if reason, failed := response.GetFailures()[name]; failed {
			outcomes[name] = outcome.Refusef("%s", reason)
		} else {
			outcomes[name] = err
		}
	}
	return outcomes
}

// isGivenUp reports whether a domain's host says that it no longer has the domain. Without that
// word, any host could take the record of a domain that is shut off.
func (f Follower) isGivenUp(vm fleet.VM) bool {
	h, _ := f.Fleet.Host(vm.Host)
	return h.Report.Answered() && slices.ContainsFunc(h.Report.AdoptAll.GetDeleted(), func(d *agentv1.DeletedDomain) bool { return d.Uuid == vm.Domain.UUID })
}

func (f Follower) record(kind string, vm fleet.VM) {
	event := &ferryv1.Event{Author: events.Ferry, Kind: kind, Subjects: []string{vm.Name}, Outcome: events.Done, Details: map[string]string{"at": vm.Host}}
	if vm.Tenant != "" {
		event.Details["tenant"] = vm.Tenant
	}
	f.Events.Add(event)
}
