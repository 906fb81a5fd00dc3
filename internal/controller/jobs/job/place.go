package job

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
)

// This file keeps the destinations of queued tasks good, and away from unhealthy hosts. A search for
// room can take seconds, so it is made on a snapshot, while the moves go on.

// A placer knows when the next placement is due. At most one is being made at a time.
type placer struct {
	current  *Placement
	isUrgent bool
	dueAt    time.Time // of the next routine placement
	inARow   int       // how many have begun since the last routine turn
	isFresh  bool      // no turn has ended since the last placement was applied

	usesUnhealthy bool // the last placement could not do without unhealthy hosts
}

// holdsStarts reports whether moves should wait a moment for an urgent placement, which may need
// to repack them all.
func (p *placer) holdsStarts(now time.Time) bool {
	return !p.isFresh && p.current != nil && p.current.isUrgent && now.Sub(p.current.at) < placementPatience
}

// PlaceAgain has every queued task's destination checked as soon as possible.
func (s *State) PlaceAgain() { s.placer.isUrgent = true }

// A Placement is the action that asks for destinations to be found on a copy of the booked moves.
// Call Plan, which needs no lock, and then State.ApplyPlacement.
type Placement struct {
	view        *View
	at          time.Time
	isUrgent    bool
	isOutdated  bool // a job has been admitted since
	hasBackoffs bool

	tasks []placedTask
	moves []*plan.Transfer // of each task

	// Plan sets these.
	blockers      map[*plan.Transfer]plan.Blocker
	extra         []*plan.Transfer
	stuckForAll   map[string]bool // by VM: even for the hosts and paths that are failing now
	usesUnhealthy bool
}

func (*Placement) action() {}

// A placedTask is a task as a placement found it.
type placedTask struct {
	task       *Task
	was        whereabouts
	unsuitable map[string]string
	failedAt   []string
	mayRestart bool
}

type whereabouts struct {
	from, to, move string
	failures       int
}

func (t *Task) whereabouts() whereabouts {
	if t.Attempt != nil {
		return whereabouts{t.From, t.To, t.Attempt.ID, t.Failures}
	}
	return whereabouts{t.From, t.To, "", t.Failures}
}

// placeIfDue asks for a placement when a task lacks a good destination. Now and then it has the
// others checked too, since free memory and link rates change.
func (s *State) placeIfDue(t turn) {
	if s.routine {
		s.placer.inARow = 0
	}
	if s.placer.current != nil || s.placer.inARow >= maxPlacementsInARow || !s.placer.isUrgent && (!s.routine || t.now.Before(s.placer.dueAt)) {
		return
	}
	booked := s.booked(t.view)
	p := &Placement{at: t.now, isUrgent: s.placer.isUrgent, hasBackoffs: s.health.HasBackoffs()}
	s.placer.isUrgent, s.placer.dueAt = false, t.now.Add(placementInterval)
	if !slices.ContainsFunc(booked, func(task *Task) bool { return task.Attempt == nil }) {
		return
	}
	p.view, p.moves = t.view.copyHosts(), plan.Clone(Moves(booked))
	avoided := s.health.Avoided(t.now)
	for i, task := range booked {
		p.tasks = append(p.tasks, placedTask{task, task.whereabouts(), task.unsuitable(), task.failedAt, task.mayRestart()})
		p.moves[i].Barred = task.barred(avoided[task.From])
	}
	allowExtraMoves(booked, p.moves, t.now)
	s.placer.current = p
	s.placer.inARow++
	s.out.add(p)
}

// barred returns the hosts that a task may not go to now, and why, given those that its source
// should avoid. A host that its order names is never barred for having failed, since there is no other.
func (t *Task) barred(avoided map[string]string) map[string]string {
	if len(avoided) == 0 {
		return t.unsuitable()
	}
	barred := map[string]string{}
	maps.Copy(barred, t.unsuitable())
	for host, reason := range avoided { // any order
		if host != t.Within {
			barred[host] = reason
		}
	}
	return barred
}

// hasBadDestination reports whether a queued task must be placed again before it starts.
func (s *State) hasBadDestination(task *Task, t turn) bool {
	to := t.view.Fleet[task.To]
	if to == nil || task.To == task.Within {
		return false
	}
	unhealthy := to.Silent || s.health.BackoffReason(pathOf(task), t.now) != ""
	unsuitable := task.Incompatible[task.To] != "" || task.Parent.exclusions()[task.To] != ""
	return unsuitable || unhealthy && !s.placer.usesUnhealthy || to.Health > task.toHealth || !t.view.Fleet.MayGoTo(&task.Transfer, task.To)
}

// Plan avoids silent hosts and failed paths, unless that leaves a VM with no host but a failing
// one. Such trouble often passes, while a plan made around it could fill the other hosts in such a
// way that the last VMs never fit.
func (p *Placement) Plan() {
	fallback := plan.Clone(p.moves)
	hosts := p.view.Fleet
	blockers := plan.Place(hosts, p.moves)
	if endangered := p.countEndangered(p.view.Fleet, p.moves); len(blockers)+endangered > 0 {
		recovered, anySilent := p.view.AssumeAnswering(func(host string) bool {
			since, silent := p.view.SilentSince[host]
			return !silent || p.at.Sub(since) < silentHostGrace
		})
		if anySilent || p.hasBackoffs {
			for i, m := range fallback {
				m.Barred = p.tasks[i].unsuitable
			}
			fewer := plan.Place(recovered, fallback)
			if p.usesUnhealthy = cmp.Or(len(fewer)-len(blockers), p.countEndangered(recovered, fallback)-endangered) < 0; p.usesUnhealthy {
				hosts, p.moves, blockers = recovered, fallback, fewer
			}
		}
	}
	p.extra, blockers = plan.Unblock(hosts, p.moves, blockers)
	p.blockers = map[*plan.Transfer]plan.Blocker{}
	for _, b := range blockers {
		p.blockers[b.Transfer] = b
	}
	for i, m := range p.moves {
		if p.tasks[i].mayRestart && callsForRestart(p.blockers[m]) {
			p.stuckForAll = p.findStuckForAll()
			break
		}
	}
}

// countEndangered counts the queued moves to hosts that keep failing, or that keep failing that VM. A
// host can refuse every move and yet answer every poll, as when its libvirtd is dead.
func (p *Placement) countEndangered(hosts plan.Fleet, moves []*plan.Transfer) (n int) {
	for i, m := range moves {
		failedAt := p.tasks[i].failedAt
		first := slices.Index(failedAt, m.To)
		failedAgain := first >= 0 && slices.Contains(failedAt[first+1:], m.To)
		if m.Stage == plan.Queued && m.To != "" && (hosts[m.To].Health == plan.Failing || failedAgain) {
			n++
		}
	}
	return n
}

// ApplyPlacement gives the tasks what was planned for them, if the plan still holds.
func (s *State) ApplyPlacement(p *Placement, now time.Time) {
	s.placer.current = nil
	s.placer.dueAt = now.Add(placementInterval + placementRestFactor*now.Sub(p.at))
	if !p.holds() {
		s.PlaceAgain()
		for i, before := range p.tasks {
			if p.moves[i].To != before.was.to { // so that the next plan does hold
				before.task.awaitsPlacement = true
				s.Touch(before.task.VM.Name)
			}
		}
		return
	}
	s.placer.usesUnhealthy, s.placer.isFresh = p.usesUnhealthy, true
	jobs := map[*plan.Job]*Job{} // by its copy
	for i, before := range p.tasks {
		task := before.task
		if task.Held || task.To != p.moves[i].To || p.moves[i].Evicted {
			s.Touch(task.VM.Name)
		}
		if task.awaitsPlacement = false; task.whereabouts() == before.was && !task.Over() {
			s.takePlan(task, p.moves[i], p, now)
		}
		jobs[p.moves[i].Job] = task.Parent
	}
	s.addExtras(p.extra, jobs)
}

// holds is false if the plan takes away room that a move has begun to use since. The plan's other
// moves may count on that room.
func (p *Placement) holds() bool {
	for i, before := range p.tasks {
		if before.task.Attempt != nil && before.task.To != p.moves[i].To {
			return false
		}
	}
	return !p.isOutdated
}

func (s *State) takePlan(task *Task, planned *plan.Transfer, p *Placement, now time.Time) {
	if task.Attempt != nil {
		task.Evicted = planned.Evicted
		return
	}
	if task.MakesRoom && planned.To == "" {
		s.skipExtra(task)
		s.PlaceAgain() // which may find another use for the VM
		return
	}
	if task.Overrides != planned.Overrides {
		task.MarkChanged()
		s.out.add(SaveTask{task})
	}
	task.TakePlanOf(planned)
	if to := p.view.Fleet[task.To]; to != nil {
		task.toHealth = to.Health
	}
	if p.usesUnhealthy {
		if notBefore := s.health.Insist(pathOf(task)); notBefore.After(task.NotBefore) && task.To != task.Within {
			task.NotBefore = notBefore
		}
	}
	b, blocked := p.blockers[planned]
	isStuck := b.Kind == plan.Policy || b.SlowHostHasRoom() || b.Kind == plan.Hypervisor && task.refusals() > 0 // and not only barred from paths that have failed
	if task.stuckSince = cmp.Or(task.stuckSince, now); !isStuck || task.Parent.isHeldBack() {
		task.stuckSince = time.Time{}
	}
	task.stuckForAll = p.stuckForAll[task.VM.Name]
	if blocked {
		task.MarkBlocked(b.Reason, now)
		if b.Kind == plan.Policy && task.Profiled {
			task.Profiled = false
			task.NotBefore = now.Add(reprofileDelay) // the VM may be in a burst
		}
	} else if task.To == "" {
		task.MarkBlocked("other jobs need the room for its copy", now)
	}
}

// alternative returns another host that has room for the VM of a task that has an attempt, or nil.
func (s *State) alternative(task *Task, t turn) *plan.Host {
	s.renewBookings(t)
	return s.bookings.Alternative(&task.Transfer, task.barred(s.health.Avoided(t.now)[task.From]))
}
