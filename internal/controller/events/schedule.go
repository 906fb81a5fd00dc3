package events

import (
	"maps"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A schedule's draft has its id as the first subject, and then each VM that it has told and that VM's
// tenant, unless there are over maxListedVMs.
const scheduleDraft = "schedule/"

// The kinds of event that tell a VM of a schedule.
const (
	MoveScheduled   = "move.scheduled"
	MoveUnscheduled = "move.unscheduled"
)

// A Schedule is a job or a rollout that is to move VMs at a set time.
type Schedule struct {
	ID, Author, Reason string
	Opens, Closes      time.Time

	// Tenants returns the tenant of each VM that it has yet to move, by name. The log keeps the map.
	Tenants func() map[string]string

	// Begun means that VMs have begun to leave, so the others are told again only of a new window. Ended
	// means that the schedule has begun and is over, so the VMs that are left are told that they stay.
	Begun, Ended bool
}

// A toldSchedule is what the VMs of a schedule have been told.
type toldSchedule struct {
	author, opens, closes string
	tenants               map[string]string // by VM; nil if an earlier leader had too many to list
}

// NoteSchedules is given all the schedules that there are. It tells each VM of its schedule, unless it has been told of that
// window, and tells the VMs that a schedule no longer concerns. It does not wait for the ledger. It is
// for one caller at a time. If the leader dies meanwhile, the next may tell a VM again.
func (l *Log) NoteSchedules(all []Schedule) {
	calledOff := maps.Clone(l.schedules)
	for _, s := range all {
		delete(calledOff, s.ID)
		now := toldSchedule{author: s.Author, opens: s.Opens.UTC().Format(time.RFC3339), closes: s.Closes.UTC().Format(time.RFC3339)}
		switch before, told := l.schedules[s.ID]; {
		case s.Ended && told:
			l.tell(s.Tenants(), before.event(MoveUnscheduled, s.ID, ""))
			l.forgetSchedule(s.ID)
		case s.Ended, s.Begun && before.opens == now.opens && before.closes == now.closes:
		default:
			if s.Begun {
				delete(l.schedules, s.ID) // the VMs that have moved are told no more
			}
			now.tenants = s.Tenants()
			l.noteSchedule(s.ID, s.Reason, now)
		}
	}
	for id, told := range fleet.InOrder(calledOff) {
		l.tell(told.tenants, told.event(MoveUnscheduled, id, ""))
		l.forgetSchedule(id)
	}
}

func (l *Log) noteSchedule(id, reason string, now toldSchedule) {
	before, known := l.schedules[id]
	sameWindow := before.opens == now.opens && before.closes == now.closes
	if l.schedules[id] = now; known && sameWindow && (before.tenants == nil || maps.Equal(before.tenants, now.tenants)) {
		return
	}
	dropped, untold := maps.Clone(before.tenants), maps.Clone(now.tenants)
	maps.DeleteFunc(dropped, func(vm, _ string) bool { _, stays := now.tenants[vm]; return stays })
	maps.DeleteFunc(untold, func(vm, tenant string) bool {
		was, told := before.tenants[vm]
		return told && was == tenant && sameWindow
	})
	l.tell(dropped, before.event(MoveUnscheduled, id, ""))
	l.tell(untold, now.event(MoveScheduled, id, reason))

	draft := now.event(MoveScheduled, id, "")
	if draft.Subjects = []string{id}; len(now.tenants) > maxListedVMs {
		draft.Outcome = Unknown
	} else {
		for vm, tenant := range fleet.InOrder(now.tenants) {
			draft.Subjects = append(draft.Subjects, vm, tenant)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.setDraft(scheduleDraft+id, draft)
}

func (told toldSchedule) event(kind, id, reason string) *ferryv1.Event {
	return &ferryv1.Event{Author: told.author, Kind: kind, Details: map[string]string{"job": id, "opens": told.opens, "closes": told.closes}, Reason: clip(reason)}
}

// tell adds a copy of the event for each VM. If that would push much else out of the log, each event names many VMs of one tenant.
func (l *Log) tell(tenants map[string]string, event *ferryv1.Event) {
	perEvent, byTenant := 1, map[string][]string{}
	if len(tenants) > maxListedVMs {
		perEvent = maxSubjects
	}
	for vm, tenant := range fleet.InOrder(tenants) {
		byTenant[tenant] = append(byTenant[tenant], vm)
	}
	for tenant, vms := range fleet.InOrder(byTenant) {
		for event.Subjects = range slices.Chunk(vms, perEvent) {
			event.Details["tenant"] = tenant
			l.Add(event)
		}
	}
}

func (l *Log) forgetSchedule(id string) {
	if _, known := l.schedules[id]; known {
		delete(l.schedules, id)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.setDraft(scheduleDraft+id, nil)
	}
}

func (l *Log) inheritSchedule(draft *ferryv1.Event) {
	told := toldSchedule{author: draft.Author, opens: draft.Details["opens"], closes: draft.Details["closes"]}
	if draft.Outcome != Unknown {
		told.tenants = map[string]string{}
		for pair := range slices.Chunk(draft.Subjects[1:], 2) {
			told.tenants[pair[0]] = pair[len(pair)-1]
		}
	}
	l.schedules[draft.Subjects[0]] = told
}
