package rollout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

const drainTime = 30 * time.Second

// A world is a half-full fleet that does what a rollout asks, a second at a time.
type world struct {
	*State
	t   testing.TB
	v   View
	now time.Time

	command    func(rack string) (result string) // empty if the terminal dies; nil for no terminal
	unsafe     map[string]bool                   // by rack
	refused    map[string]string                 // the kind of blocker, by rack
	later      map[time.Time][]func()
	deaf       map[string]string // by host
	lagging    bool              // an endpoint keeps every rack unsafe
	checksWait bool              // for their turn
	delay      time.Duration     // of each drain
	orders     []*ferryv1.Order
	ran        []string
	mostClosed int
}

func newWorld(t testing.TB, racks, hostsPerRack int) *world {
	w := &world{t: t, now: time.Unix(1e9, 0), unsafe: map[string]bool{}, refused: map[string]string{}, later: map[time.Time][]func(){}}
	w.v = View{Jobs: map[string]*ferryv1.Job{}, Incarnation: "first", Guests: func() []Guest { return nil }}
	for i := range racks * hostsPerRack {
		rack := fmt.Sprint("r", i/hostsPerRack)
		w.v.Hosts = append(w.v.Hosts, Host{
			Host: fleet.Host{Name: fmt.Sprint(rack, "h", i%hostsPerRack), Rack: rack, Memory: 10 * fleet.GiB}, Used: 4 * fleet.GiB, VMs: 4, Asked: w.now, Boot: 1, Software: 1,
		})
	}
	w.command = w.reboot
	return w
}

func (w *world) view() *View {
	v := w.v
	v.byPlace, v.byPart = nil, nil
	return &v
}

func (w *world) each(place string, change func(*Host)) {
	for _, h := range w.view().hostsOf(place) {
		change(h)
	}
}

func (w *world) after(d time.Duration, do func()) {
	w.later[w.now.Add(d)] = append(w.later[w.now.Add(d)], do)
}

func (w *world) reboot(place string) string   { return w.boot(place, false) }
func (w *world) cutPower(place string) string { return w.boot(place, true) }

func (w *world) boot(place string, unclean bool) string {
	w.each(place, func(h *Host) {
		if !h.Silent {
			h.Silent = true
			w.after(10*time.Second, func() { h.Silent, h.Boot, h.UncleanBoot = false, h.Boot+1, unclean })
		}
	})
	return ferryv1.CommandSucceeded
}

func (w *world) start(order *ferryv1.RolloutOrder) *world {
	order.Id, order.All = "night", len(order.Racks) == 0
	if w.command != nil {
		order.Command = "patch"
	}
	must.Do(w.t, CheckOrder(order))
	w.State = must.Get(New(order, "ann", w.view(), w.now))
	w.Plan(w.view(), w.now, func(orders []*ferryv1.Order) (jobs []*ferryv1.Job) {
		for _, order := range orders {
			jobs = append(jobs, w.admit(order))
		}
		return jobs
	})
	return w
}

func (w *world) admit(order *ferryv1.Order) *ferryv1.Job {
	job := &ferryv1.Job{Order: order, Plan: &ferryv1.Plan{Estimate: durationpb.New(drainTime), Bytes: 1}, Progress: &ferryv1.Progress{}}
	if kind := w.refused[order.Drain]; kind != "" {
		job.Outcome, job.Plan.Blockers = ferryv1.Refused, []*ferryv1.Blocker{{Kind: kind, Reason: order.Drain + " lacks " + kind}}
	}
	return job
}

func (w *world) submit(order *ferryv1.Order) *ferryv1.Job {
	job := w.admit(order)
	w.v.Jobs[order.Id], w.orders = job, append(w.orders, order)
	if job.Outcome != "" || order.Prepare {
		return job
	}
	w.undrain(order.Drain)
	w.v.Maintenances = append(w.v.Maintenances, &ferryv1.Maintenance{Name: order.Id, Job: order.Id, Place: order.Drain, Rollout: order.Rollout, Reason: order.Reason, Held: true})
	w.mostClosed = max(w.mostClosed, len(w.v.Maintenances))
	w.after(drainTime+w.delay, func() {
		if job.Outcome == "" {
			job.Outcome = ferryv1.Drained
			w.each(order.Drain, func(h *Host) { h.Used, h.KnownEmpty = 0, true })
		}
	})
	return job
}

func (w *world) undrain(rack string) {
	w.v.Maintenances = slices.DeleteFunc(w.v.Maintenances, func(m *ferryv1.Maintenance) bool { return m.Place == rack })
}

func (w *world) closed() (racks []string) {
	for _, m := range w.v.Maintenances {
		racks = append(racks, m.Place)
	}
	return racks
}

func (w *world) check(rack string) []*ferryv1.Blocker {
	if w.lagging {
		return []*ferryv1.Blocker{{Kind: ferryv1.BlockedByRoutes, Reason: "an endpoint lags"}}
	}
	if w.unsafe[rack] {
		return []*ferryv1.Blocker{{Reason: "a VM runs there"}}
	}
	return nil
}

func (w *world) carryOut(a Action) {
	switch a.Kind {
	case Submit:
		w.NoteAnswer(a, w.submit(a.Order), w.view(), w.now)
	case Check:
		if !w.checksWait {
			w.NoteCheck(a, w.check(a.Rack), w.v.Jobs[a.Job], w.view(), w.now)
		}
	case TryPaths:
		w.NotePaths(a, w.deaf)
	case PauseJob, ResumeJob:
		w.v.Jobs[a.Job].Paused = a.Kind == PauseJob
	case CancelJob:
		w.v.Jobs[a.Job].Outcome = ferryv1.Partial
	case Cordon:
		for _, name := range a.Hosts {
			w.each(name, func(h *Host) { h.Cordon(fleet.Hold{Place: name, Owner: w.User}) })
		}
	case Reopen:
		w.undrain(a.Rack)
	}
}

func (w *world) claim(rack, claim string) error {
	_, err := w.Claim(rack, claim, w.check(rack), w.view(), w.now)
	if err == nil && !w.Order.ExpectsReboots() {
		w.v.Commands.Note(w.Started.AsTime().UnixMicro(), rack)
	}
	return err
}

func (w *world) release(rack, claim, result string) {
	w.Release(&ferryv1.ReleaseRackRequest{Rack: rack, Claim: claim, Result: result, Reason: "exit status 1"}, w.view(), w.now)
}

func (w *world) tick() {
	w.now = w.now.Add(time.Second)
	for _, do := range w.later[w.now] {
		do()
	}
	for i := range w.v.Hosts {
		h := &w.v.Hosts[i]
		h.Asked, h.RunsVMs = w.now, !h.Silent && !h.KnownEmpty
	}
	for _, rack := range w.RacksIn(ferryv1.RackSafe) {
		if w.command != nil && w.claim(rack.Name, "mine") == nil {
			w.ran = append(w.ran, rack.Name)
			if result := w.command(rack.Name); result != "" {
				w.release(rack.Name, "mine", result)
			}
		}
	}
	for _, a := range w.Step(w.view(), w.now) {
		w.carryOut(a)
	}
}

func (w *world) until(what string, holds func() bool) {
	w.t.Helper()
	for began := w.now; !holds(); w.tick() {
		if w.now.Sub(began) > 3*time.Hour {
			w.t.Fatalf("waited in vain until %s: %v", what, w.Rollout)
		}
	}
}

func (w *world) pass(d time.Duration) {
	end := w.now.Add(d)
	w.until("time has passed", func() bool { return !w.now.Before(end) })
}

func (w *world) reach(stage string) {
	w.t.Helper()
	w.until("the rollout is "+stage, func() bool { return w.Stage == stage })
}

func (w *world) reachRack(rack, stage string) {
	w.t.Helper()
	w.until(rack+" is "+stage, func() bool { return w.Rack(rack).Stage == stage })
}

func (w *world) steer(action string) { w.Steer(action, "bob", w.view(), w.now) }

// lead has a new leader take over a record.
func (w *world) lead(record *ferryv1.Rollout) { w.State = Resume(proto.CloneOf(record), w.now) }

func (w *world) leftovers() (names []string) {
	for _, old := range w.Leftovers {
		names = append(names, old.Name)
	}
	return names
}

func (w *world) expect(what string, got any, want string) {
	w.t.Helper()
	if fmt.Sprint(got) != want {
		w.t.Fatalf("%s: got %v, want %s\n%v", what, got, want, w.Rollout)
	}
}
