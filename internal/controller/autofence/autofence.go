// Package autofence fences the dead hosts that hold up a drain or a rollout, and evacuates them.
//
// It gives only the orders that an operator would, through the same checks. Before that it gathers
// the evidence that package rule asks for, and counts the fence in the ledger and on the controllers'
// disks. Whatever it leaves to an operator gets an event that names the command.
package autofence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/autofence/rule"
	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Settings are a controller's flags. The zero value has the defaults.
type Settings struct {
	After  time.Duration // for which a host must have been silent
	AtMost *int          // hosts that may be fenced

	// OneLink is the operator's word that a host's own networks fail together with its address.
	OneLink bool
}

// Orders are the calls of the API by which an operator would deal with a dead host.
type Orders interface {
	FenceHosts(context.Context, *ferryv1.FenceHostsRequest) (*ferryv1.FenceHostsResponse, error)
	MarkHosts(context.Context, *ferryv1.MarkHostsRequest) (*ferryv1.MarkHostsResponse, error)
	Evacuate(ctx context.Context, host string, avoid ...string) (*ferryv1.EvacuateHostResponse, error)
}

// Rollouts say which hosts they need.
type Rollouts interface {
	// HostsAwaited returns the rollout that is at work now, and the hosts that it has yet to empty.
	HostsAwaited(ctx context.Context) (id string, hosts []string)
	Rollouts() []*ferryv1.Rollout
}

// A Fencer acts during one term. Set its exported fields before any call. It is safe for concurrent use.
type Fencer struct {
	*leader.Term
	Settings
	Switches  fencing.Switches // nil if there is no fence agent
	Witnesses *confirm.Tracker
	Orders    Orders
	Rollouts  Rollouts

	runs chan struct{} // holds a token for each host that is being dealt with

	mu    sync.Mutex           // taken under the inventory's lock, so nothing is called under it
	cases map[string]*hostCase // by silent host
}

// A hostCase is what has been tried for one silence of a host.
type hostCase struct {
	busy      bool
	needless  bool // it held nothing up when that was last asked
	notBefore time.Time
	refusal   string // the last, if it has had an event
}

func (f *Fencer) isOn() bool           { return f.Switches != nil && (f.AtMost == nil || *f.AtMost > 0) }
func (f *Fencer) after() time.Duration { return cmp.Or(f.After, DefaultAfter) }

// MayYetFence reports whether a rollout should wait for what is done about a silent host.
func (f *Fencer) MayYetFence(host string, silentFor time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := f.cases[host]
	return f.isOn() && silentFor < f.after()+verdictTimeout && (c == nil || c.refusal == "" && !c.needless)
}

// Run returns when the term ends.
func (f *Fencer) Run() {
	var work sync.WaitGroup
	defer work.Wait()
	f.runs = make(chan struct{}, fencing.RunsAtOnce)
	for f.isOn() && wait.For(f.Ctx, lookInterval) {
		due := f.dueHosts()
		fences, err := f.endFencesOfReturnedHosts()
		if err != nil || len(due) == 0 {
			continue // the term ends if an error lasts
		}
		heldUp := f.heldUp()
		for _, h := range due {
			var unfinished *fleet.Fence
			if i := slices.IndexFunc(fences, isUnfinished(h.Name)); i >= 0 && time.Since(fences[i].At) < rule.CountsFor {
				unfinished = &fences[i]
			}
			order := heldUp[h.Name]
			if order == "" && unfinished == nil {
				f.editCase(h.Name, func(c *hostCase) { c.needless, c.notBefore = true, time.Now().Add(lookInterval) })
				continue
			}
			f.editCase(h.Name, func(c *hostCase) { c.needless, c.busy = false, true })
			work.Go(func() { f.dealWith(h, order, unfinished) })
		}
	}
}

// endFencesOfReturnedHosts returns the fences, and first marks as done those whose hosts answer again. An
// unfinished fence needs no order, and so must not last until its host's next silence.
func (f *Fencer) endFencesOfReturnedHosts() ([]fleet.Fence, error) {
	hasReturned := func(fence fleet.Fence) bool {
		h, _ := f.Fleet.Host(fence.Host)
		return !fence.Done && h.Report.Answered()
	}
	fences, err := f.Backup.Fences(f.Ctx)
	if err != nil || !slices.ContainsFunc(fences, hasReturned) {
		return fences, err
	}
	if err := f.Backup.EditFences(f.Ctx, func(fences []fleet.Fence) ([]fleet.Fence, error) {
		for i, fence := range fences {
			fences[i].Done = fence.Done || hasReturned(fence)
		}
		return fences, nil
	}); err != nil {
		return nil, err
	}
	return f.Backup.Fences(f.Ctx)
}

// dueHosts returns the hosts that have been silent for long enough, and forgets the cases of those that answer.
func (f *Fencer) dueHosts() (due []inventory.Host) {
	silent := f.Fleet.HostsWhere(func(h *inventory.Host) bool { return h.HasAgent() && h.Report.Silent() })
	f.mu.Lock()
	defer f.mu.Unlock()
	cases := map[string]*hostCase{}
	for name, c := range f.cases { // any order
		if c.busy {
			cases[name] = c
		}
	}
	for _, h := range silent {
		c := cmp.Or(f.cases[h.Name], &hostCase{})
		if cases[h.Name] = c; !c.busy && time.Now().After(c.notBefore) && time.Since(h.Report.Failing) >= f.after() {
			due = append(due, h)
		}
	}
	f.cases = cases
	return due
}

func (f *Fencer) editCase(host string, edit func(*hostCase)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit(f.cases[host])
}

// heldUp gives, by host, the drain or the rollout that cannot finish if that host stays silent.
func (f *Fencer) heldUp() map[string]string {
	orders, unheard := f.Jobs.HostsAwaited()
	id, hosts := f.Rollouts.HostsAwaited(f.Ctx)
	for _, host := range hosts {
		orders[host] = id
	}
	for h := range f.Fleet.AllHosts() {
		if h.KnownEmpty || h.Down && h.Vouched {
			delete(orders, h.Name) // it keeps no place from being safe
		}
	}
	maps.Copy(orders, unheard)
	return orders
}

// dealWith is for a host that holds up an order, or whose fence an earlier try has left unfinished.
func (f *Fencer) dealWith(h inventory.Host, order string, unfinished *fleet.Fence) {
	err := f.fence(h, order, unfinished)
	if err == nil {
		err = f.evacuate(h.Name)
	}
	rest := retryInterval
	if unfinished != nil && unfinished.Off { // each try at VMs that cannot boot leaves events
		rest = min(max(rest, time.Since(unfinished.At)/4), longestRetryInterval)
	}
	isRefused, isNews := err != nil && !errors.Is(err, rule.ErrTooSoon) && f.Ctx.Err() == nil && order != "", false
	f.editCase(h.Name, func(c *hostCase) {
		if c.busy = false; !errors.Is(err, rule.ErrTooSoon) {
			c.notBefore = time.Now().Add(rest)
		}
		if isRefused {
			gist := fencing.WithoutOutput(firstLine(err)) // which has the time of day
			c.refusal, isNews = gist, c.refusal != gist
		}
	})
	if isNews {
		slog.Warn("a silent host holds up an order, and is left to an operator", "host", h.Name, "order", order, "reason", firstLine(err))
		f.report(h.Name, order, ferryv1.Refused, fencing.WithoutOutput(firstLine(err))+"; "+f.wayOn(h, err))
	}
}

func firstLine(err error) string {
	line, _, _ := strings.Cut(outcome.MessageOf(err), "\n")
	return line
}

// errUnread wraps the failure to read a host's status.
var errUnread = errors.New("its power cannot be read")

// errStranded is for a fenced host with VMs that have not booted. A rollout's own rack may have the room for them.
var errStranded = errors.New("it is fenced, and not all its VMs could be booted yet, so Ferry will try again for a day")

// wayOn names the command that is left to an operator.
func (f *Fencer) wayOn(h inventory.Host, err error) string {
	if errors.Is(err, errStranded) {
		return "ferry host evacuate " + h.Name + " --fenced says why"
	}
	fence := "ferry host fence " + h.Name
	if errors.Is(err, errUnread) {
		fence = "see for yourself that it is off, and run ferry host fence " + f.Fleet.SilentPlaceOf(h.Name) + " --manual"
	}
	return fmt.Sprintf("if it is dead: %s, and then ferry host evacuate %s --fenced", fence, h.Name)
}

func (f *Fencer) report(host, order, result, reason string) {
	f.Events.Add(&ferryv1.Event{Author: events.Ferry, Kind: "host.fence", Subjects: []string{host}, Outcome: result, Reason: reason, Details: map[string]string{"job": order}})
}

// fence returns nil once the host is declared down and fenced.
func (f *Fencer) fence(h inventory.Host, order string, unfinished *fleet.Fence) error {
	select {
	case f.runs <- struct{}{}:
		defer func() { <-f.runs }()
	case <-f.Ctx.Done():
		return f.Ctx.Err()
	}
	status := f.Switches.ReadStatus(f.Ctx, h.Name)
	hasPower := errors.Is(status, fencing.ErrPoweredOn)
	if status != nil && (!hasPower || order == "") {
		return fmt.Errorf("%w: %w", errUnread, status)
	}
	if hasPower {
		if err := f.examine(h.Name).CheckMayCut(f.after()); err != nil {
			return err
		}
	}
	// A host that an operator has fenced needs its fence renewed after a restart of the store, and is not Ferry's to count.
	if isNew := hasPower || unfinished == nil && !f.Fleet.Vouching.IsFenced(h.Name); isNew {
		if err := f.count(fleet.Fence{Host: h.Name, For: order, At: time.Now(), Cut: hasPower}); err != nil {
			return err
		}
	}
	if !hasPower {
		_, err := f.Orders.MarkHosts(f.Ctx, &ferryv1.MarkHostsRequest{Targets: []string{h.Name}, Down: new(true), Fenced: true})
		switch {
		case err != nil:
		case unfinished != nil && unfinished.Cut && !unfinished.Off:
			f.report(h.Name, unfinished.For, events.Done, "it held that up, and is off after an earlier try to cut its power")
		case order != "" && (unfinished == nil || !unfinished.Off):
			f.report(h.Name, order, events.Done, "it held that up, and was off already")
		}
		return err
	}
	// The count may have waited long for the store.
	if err := f.examine(h.Name).CheckMayCut(f.after()); err != nil {
		return err
	} else if f.heldUp()[h.Name] == "" {
		return errors.New("it holds nothing up any more")
	}
	_, err := f.Orders.FenceHosts(f.Ctx, &ferryv1.FenceHostsRequest{Place: h.Name})
	if err == nil {
		f.report(h.Name, order, events.Done, fmt.Sprintf("it held that up, and no host had reached it for %v, so its power was cut", f.after()))
	}
	return err
}

func (f *Fencer) count(fence fleet.Fence) error {
	limits := rule.Limits{Hosts: DefaultCuts + f.largestRack(), Cuts: DefaultCuts}
	if f.AtMost != nil {
		limits = rule.Limits{Hosts: *f.AtMost, Cuts: *f.AtMost}
	}
	live := map[string]bool{}
	for _, order := range f.Jobs.OpenOrders() {
		live[order.Id] = true
	}
	for _, rollout := range f.Rollouts.Rollouts() {
		live[rollout.Order.Id] = !rollout.Over()
	}
	return f.Backup.EditFences(f.Ctx, func(fences []fleet.Fence) ([]fleet.Fence, error) {
		return rule.Count(fences, fence, limits, func(order string) bool { return live[order] })
	})
}

func (f *Fencer) largestRack() (largest int) {
	hosts := map[string]int{}
	for h := range f.Fleet.AllHosts() {
		if h.HasAgent() {
			hosts[h.Rack]++
			largest = max(largest, hosts[h.Rack])
		}
	}
	return largest
}

func isUnfinished(host string) func(fleet.Fence) bool {
	return func(fence fleet.Fence) bool { return fence.Host == host && !fence.Done }
}

// evacuate boots the VMs of a host that Ferry has fenced. Each VM's event says how that went.
func (f *Fencer) evacuate(host string) error {
	fences, err := f.Backup.Fences(f.Ctx)
	ours := slices.IndexFunc(fences, isUnfinished(host))
	if err != nil || ours < 0 {
		return err
	}
	evacuated, err := f.Orders.Evacuate(f.Ctx, host, f.excludedBy(fences[ours])...)
	if err != nil {
		slog.Warn("cannot evacuate a fenced host yet", "host", host, "error", err)
	}
	isDone := err == nil && len(evacuated.Left) == 0
	err = f.Backup.EditFences(f.Ctx, func(fences []fleet.Fence) ([]fleet.Fence, error) {
		if i := slices.IndexFunc(fences, isUnfinished(host)); i >= 0 {
			fences[i].Off, fences[i].Done = true, isDone
		}
		return fences, nil
	})
	if err == nil && !isDone {
		return errStranded
	}
	return err
}

// excludedBy names the hosts that a fence's drain or rollout may send no VM to.
func (f *Fencer) excludedBy(fence fleet.Fence) []string {
	job, _ := f.Jobs.Get(fence.For) // there is none for a rollout
	places := job.GetOrder().GetExclude()
	for _, rollout := range f.Rollouts.Rollouts() {
		if rollout.Order.Id == fence.For {
			places = rollout.Order.Exclude
		}
	}
	hosts := f.Jobs.ExclusionsOf(fence.Host)
	for _, place := range places {
		hosts = append(hosts, inventory.Names(f.Fleet.Hosts(place))...)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
