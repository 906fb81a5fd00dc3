package jobs

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
)

// hopeFor is how long a host that has fallen silent is expected back, by a plan
// that cannot do without it.
const hopeFor = 5 * time.Second

// place finds destinations for the tasks that lack a good one. It checks the
// others too, now and then: memory and links change under them.
func (r *Runner) place(tasks []*task, s snapshot, now time.Time) {
	urgent := false
	for _, t := range tasks {
		if t.attempt != nil {
			continue
		}
		if t.Barred = r.barred(t, now); t.To != "" && t.To != t.Within {
			doubtful := s.Fleet[t.To].Silent || t.Barred[t.To] != ""
			urgent = urgent || doubtful && !r.hoping || !s.Fleet.Welcomes(&t.Move, t.To)
		}
	}
	if len(tasks) == 0 || !urgent && now.Before(r.placeAt) {
		return
	}
	byMove := byTheirMoves(tasks)
	for _, b := range r.placeOrHope(tasks, s, now) {
		t := byMove[b.Move]
		t.hinder(b.Reason, now)
		if b.Kind == plan.Policy && t.profiled {
			t.profiled, t.notBefore = false, now.Add(5*tick) // it may be a burst
		}
	}
	// Searching a full fleet can be slow, and must leave the loop time to steer.
	r.placeAt = now.Add(5*tick + 10*time.Since(now))
}

// placeOrHope avoids the hosts that are silent, shunned or slow, unless that leaves
// a VM with nowhere to go. Such trouble often passes, while a plan made around it
// could fill the other hosts so that the last VMs never fit.
func (r *Runner) placeOrHope(tasks []*task, s snapshot, now time.Time) []plan.Blocker {
	moves, hopes := movesOf(tasks), unshunned(tasks)
	blockers := plan.Place(s.Fleet, moves)
	if r.hoping = false; len(blockers) == 0 {
		return nil
	}
	hoped, silent := answering(s.configured, func(name string) bool {
		h, _ := r.fleet.Host(name)
		return !h.Report.Silent() || now.Sub(h.Report.Failing) < hopeFor
	})
	if !silent && len(r.shunned)+len(r.slow) == 0 {
		return blockers
	}
	fewer := plan.Place(hoped, hopes)
	if r.hoping = len(fewer) < len(blockers); !r.hoping {
		return blockers
	}
	for _, m := range hopes {
		if _, slow := r.slow[m.To]; slow && m.Stage == plan.Queued {
			r.acquit(m.To)
			s.Fleet[m.To] = s.configured[m.To]
		}
	}
	for i, t := range tasks {
		if t.Follow(hopes[i]); t.attempt == nil {
			r.relent(t)
		}
	}
	for i, b := range fewer {
		fewer[i].Move = moves[slices.Index(hopes, b.Move)]
	}
	return fewer
}

// relent lets a task take its path although that is shunned: at once, unless the
// shun is short enough to be waited out.
func (r *Runner) relent(t *task) {
	way := path{t.From, t.To}
	if s := r.shunned[way]; s.span >= shunSlow {
		delete(r.shunned, way)
	} else if s.until.After(t.notBefore) && t.To != t.Within {
		t.notBefore, t.Held = s.until, true
	}
}

// unshunned clones the tasks' moves, barred only from hosts that cannot run them.
func unshunned(tasks []*task) []*plan.Move {
	clones := plan.Clone(movesOf(tasks))
	for i, t := range tasks {
		clones[i].Barred = t.obstacles
	}
	return clones
}

// answering is the fleet as if the silent hosts that are expected back had
// answered. It reports whether there are any.
func answering(f plan.Fleet, expected func(host string) bool) (hoped plan.Fleet, differs bool) {
	hoped = maps.Clone(f)
	for name, h := range f {
		if h.Silent && expected(name) {
			hoped[name], differs = new(*h), true
			hoped[name].Silent = false
		}
	}
	return hoped, differs
}
