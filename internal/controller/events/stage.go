package events

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

const stageDraft = "stage/"

// The kinds of event whose outcome is the stage that a maintenance or a job has reached.
const (
	MaintenanceStage = "maintenance.stage"
	JobStage         = "job.stage"
)

// NoteStage is given each record of a maintenance or a job that the ledger has, and appends
// an event if its stage is new. A new leader gives it every record, which adds only what the
// last leader had no time to.
func (l *Log) NoteStage(record proto.Message) {
	switch r := record.(type) {
	case *ferryv1.Maintenance:
		if r.Name == "" {
			return // the record has been deleted
		}
		l.noteStage(&ferryv1.Event{
			Kind: MaintenanceStage, Subjects: []string{r.Name, r.Place}, Outcome: r.Stage, Reason: clip(r.NotSafe),
			Details: map[string]string{"owner": r.Owner, "job": r.Job, "reason": r.Reason},
		}, r.Stage == "done" || r.Stage == ferryv1.Cancelled || r.Stage == ferryv1.Expired)
	case *ferryv1.Rollout:
		l.noteRollout(r)
	case *ferryv1.Job:
		l.noteStage(jobStageEvent(r), r.Over())
	}
}

// NoteRevisedJob appends the new outcome of a job that had ended before one of its moves.
func (l *Log) NoteRevisedJob(j *ferryv1.Job) { l.Add(jobStageEvent(j)) }

func jobStageEvent(j *ferryv1.Job) *ferryv1.Event {
	return &ferryv1.Event{
		Author: Ferry, Kind: JobStage, Subjects: slices.Concat([]string{j.Order.GetId()}, j.Order.Places()), Outcome: stageOfJob(j),
		Reason: clip(cmp.Or(j.AtRisk, j.Holdup).GetReason()), Details: map[string]string{"owner": j.User},
	}
}

func stageOfJob(j *ferryv1.Job) string {
	switch {
	case j.AtRisk != nil:
		return "at-risk"
	case j.Outcome != "":
		return j.Outcome
	case j.Scheduled():
		return "scheduled"
	}
	return "running"
}

func (l *Log) noteStage(event *ferryv1.Event, ended bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	event.Author = Ferry
	key := stageKey(event)
	last, known := l.stages[key]
	switch {
	case ended && known:
		l.add(event)
		l.setDraft(key, nil)
		delete(l.stages, key)
	case !ended && last != event.Outcome:
		l.add(event)
		l.setDraft(key, event)
		l.stages[key] = event.Outcome
	}
}

func stageKey(event *ferryv1.Event) string { return stageDraft + event.Kind + "/" + event.Subjects[0] }
