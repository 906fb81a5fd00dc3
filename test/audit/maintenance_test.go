package audit

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	briefWindow = 5 * time.Second

	// pauseGrace is how long a pause that was decided on inside its window may take to begin.
	pauseGrace = 500 * time.Millisecond
)

// A window is when a schedule allows VMs to be paused.
type window struct {
	job                    string
	ordered, opens, closes time.Time
}

// schedule gives an order for a window that opens as soon as Ferry will accept.
func (a *audit) schedule(order []string, lasts time.Duration) *window {
	w, lead := &window{ordered: time.Now()}, 2*time.Second
	a.await(func() error {
		a.schedules++
		lead += time.Second
		w.job, w.opens = fmt.Sprint("window-", a.schedules), time.Now().Add(lead).Truncate(time.Second)
		w.closes = w.opens.Add(lasts)
		return ferry(nil, append(order, "--id", w.job, "--at", w.opens.Format(time.RFC3339), "--deadline", lasts.String(), "--detach")...)
	})
	a.t.Logf("  %s the window is from %s to %s", clock(time.Now()), clock(w.opens), clock(w.closes))
	return w
}

// checkPauses calls a pause late only if its VM still answered after the window, so a slow
// machine cannot make it fail.
func (a *audit) checkPauses(w *window) {
	for _, p := range a.pauses.since(w.ordered) {
		a.windowPauses++
		v := a.everyVM[slices.IndexFunc(a.everyVM, func(v *vm) bool { return v.name == p.vm })]
		if p.stamped.Before(w.opens) || v.client.heardBetween(v.name, w.closes.Add(pauseGrace), p.stamped) {
			a.t.Errorf("window: %s was paused at %s, and its window is from %s to %s", v.name, clock(p.stamped), clock(w.opens), clock(w.closes))
		}
	}
}

func (a *audit) placement() map[string]string {
	hosts := map[string]string{}
	a.watch.look(func() {
		for name, v := range a.watch.vms {
			hosts[name] = v.owner.host.name
		}
	})
	return hosts
}

// maintain drains a rack, and cuts its power as soon as Ferry calls that safe, which must
// cost no client anything. It returns the homes of the VMs that left, once the rack is back.
func (a *audit) maintain(rack string) (homes map[string]string) {
	homes = a.placement()
	span := calm{from: time.Now(), moved: map[string]bool{}}
	said := a.order("drain", rack, "--deadline", a.patience.String())
	a.await(func() error { return ferry(nil, "host", "check", rack) })
	a.watch.look(func() { a.checkSafe(rack) })
	cut := a.newStorm(parseFaults("0s crash "+rack+" 300ms"), move{})
	cut.end()
	span.to = time.Now()
	a.calms = append(a.calms, span)
	a.rest()
	a.watch.look(func() { a.checkAtRest(said, homes, true, span.moved) })
	a.await(func() error { return ferry(nil, "undrain", rack, "--return", "--dry-run") })
	maps.DeleteFunc(homes, func(name, _ string) bool { return !span.moved[name] })
	return homes
}

// checkHomes is called under look, after a return.
func (a *audit) checkHomes(homes map[string]string, said answer, mustMove bool) {
	for _, m := range said.Moves {
		if home, left := homes[m.VM]; m.State == "committed" && left && m.To != home {
			a.t.Errorf("return: %s was taken to %s, and its home is %s", m.VM, m.To, home)
		}
	}
	for name, home := range homes {
		if v := a.watch.vms[name]; v != nil && mustMove && !v.runsIn(home) {
			a.t.Errorf("return: %s is on %s, and its home is %s", name, v.owner.host.name, home)
		}
	}
}

// doubt keeps asking whether a rack is safe to power off, and checks each yes.
func (a *audit) doubt(rack string) (stop func()) {
	var asking sync.WaitGroup
	stopped := make(chan struct{})
	asking.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(250 * time.Millisecond):
			}
			a.doubts.Add(1)
			if ferry(nil, "host", "check", rack, "--wait", "0") == nil {
				a.watch.look(func() { a.checkSafe(rack) })
			}
		}
	})
	return func() {
		close(stopped)
		asking.Wait()
	}
}

// checkSafe is called under look, when Ferry has said that a rack is safe to power off.
func (a *audit) checkSafe(rack string) {
	a.calledSafe++
	a.watch.readTables()
	for _, v := range a.watch.vms {
		if v.runsIn(rack) || v.dependsOn(rack) {
			a.t.Errorf("wrong answer: at %s %s is said to be safe to power off, and %s runs there or has its only copy there", clock(time.Now()), rack, v.name)
		}
		if len(v.copies) > 0 {
			a.noneForwardsTo(rack, v)
		}
	}
}
