package job

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/plan"
)

// A placer keeps the destinations of queued tasks good, and away from unhealthy hosts.
type placer struct {
	health        *health.Tracker
	dueAt         time.Time // of the next routine placement
	healthVersion int       // at the last placement
	usesUnhealthy bool      // the last placement could not do without unhealthy hosts
}

// place finds destinations for the tasks that lack a good one. Now and then it checks the
// others too, since free memory and link rates change. It reports whether it did either.
func (p *placer) place(booked []*Task, t turn) bool {
	urgent := p.healthVersion != p.health.Version()
	for _, task := range booked {
		if task.Attempt != nil {
			continue
		}
		task.Barred = p.barred(task, t.now)
		if task.To != "" && task.To != task.Within {
			unhealthy := t.view.Fleet[task.To].Silent || task.Barred[task.To] != ""
			urgent = urgent || unhealthy && !p.usesUnhealthy || !t.view.Fleet.MayGoTo(&task.Transfer, task.To)
		}
	}
	if len(booked) == 0 || !urgent && t.now.Before(p.dueAt) {
		return false
	}
	byMove := ByMove(booked)
	for _, b := range p.placePreferringHealthy(booked, t) {
		task := byMove[b.Transfer]
		task.MarkBlocked(b.Reason, t.now)
		if b.Kind == plan.Policy && task.Profiled {
			task.Profiled = false
			task.NotBefore = t.now.Add(reprofileDelay) // the VM may be in a burst
		}
	}
	p.healthVersion = p.health.Version()
	p.dueAt = t.now.Add(placementInterval)
	return true
}

// barred returns the hosts that a task may not go to now, and why. A host that its order
// names is never barred for having failed, since there is no other.
func (p *placer) barred(task *Task, now time.Time) map[string]string {
	avoided := p.health.Avoided(task.From, now)
	delete(avoided, task.Within)
	barred := task.unsuitable()
	maps.Copy(barred, avoided)
	return barred
}

// placePreferringHealthy avoids silent hosts and failed paths, unless that leaves a VM with no
// host but a failing one. Such trouble often passes, while a plan made around it
// could fill the other hosts in such a way that the last VMs never fit.
func (p *placer) placePreferringHealthy(booked []*Task, t turn) []plan.Blocker {
	moves := Moves(booked)
	fallback := CloneWithoutBackoffs(booked)
	p.usesUnhealthy = false
	blockers := plan.Place(t.view.Fleet, moves)
	endangered := countEndangered(t.view.Fleet, moves)
	if len(blockers)+endangered == 0 {
		return nil
	}
	recovered, anySilent := t.view.AssumeAnswering(func(host string) bool {
		since, silent := t.view.SilentSince[host]
		return !silent || t.now.Sub(since) < silentHostGrace
	})
	if !anySilent && !p.health.HasBackoffs() {
		return blockers
	}
	fewer := plan.Place(recovered, fallback)
	if cmp.Or(len(fewer)-len(blockers), countEndangered(recovered, fallback)-endangered) >= 0 {
		return blockers
	}
	p.useUnhealthy(booked, fallback)
	for i, b := range fewer {
		fewer[i].Transfer = moves[slices.Index(fallback, b.Transfer)]
	}
	return fewer
}

// countEndangered counts the queued moves to hosts that keep failing.
func countEndangered(hosts plan.Fleet, moves []*plan.Transfer) (n int) {
	for _, m := range moves {
		if m.Stage == plan.Queued && m.To != "" && hosts[m.To].Health == plan.Failing {
			n++
		}
	}
	return n
}

// useUnhealthy gives the tasks the destinations of their clones, and lifts the backoffs that stand in the way.
func (p *placer) useUnhealthy(booked []*Task, clones []*plan.Transfer) {
	p.usesUnhealthy = true
	for i, task := range booked {
		task.TakePlanOf(clones[i])
		if task.Attempt != nil {
			continue
		}
		if notBefore := p.health.Insist(pathOf(task)); notBefore.After(task.NotBefore) && task.To != task.Within {
			task.NotBefore = notBefore
			task.Held = true
		}
	}
}

// alternative returns another host that would take the task's VM, without some other VM having to
// go to its present destination in exchange. It returns nil if there is none.
func (p *placer) alternative(task *Task, booked []*Task, t turn) *plan.Host {
	i := slices.Index(booked, task)
	if i < 0 {
		return nil
	}
	moves := plan.Clone(Moves(booked))
	moves[i].Stage = plan.Queued
	moves[i].Sent = 0
	moves[i].Barred = p.barred(task, t.now)
	moves[i].Barred[task.To] = "the host is slow"
	plan.Place(t.view.Fleet, moves)
	for k, m := range moves {
		if m.To == task.To && booked[k].To != task.To {
			return nil
		}
	}
	return t.view.Fleet[moves[i].To]
}
