package events

import ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"

const stageDraft = "stage/"

// MaintenanceStage is the kind of the event that gives a maintenance's new stage, or why it is at risk.
const MaintenanceStage = "maintenance.stage"

// NoteStage appends a maintenance's event, unless its last one had the same stage and
// reason. The first subject is the maintenance. A new leader may so note the stage of every
// maintenance, and only what the last leader had no time to record is added.
func (l *Log) NoteStage(event *ferryv1.Event, ended bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	name := event.Subjects[0]
	event.Kind = MaintenanceStage
	event.Reason = clip(event.Reason)
	last, known := l.stages[name]
	switch {
	case ended && known:
		l.add(event)
		l.setDraft(stageDraft+name, nil)
		delete(l.stages, name)
	case !ended && last != stageAndReason(event):
		l.add(event)
		l.setDraft(stageDraft+name, event)
		l.stages[name] = stageAndReason(event)
	}
}

func stageAndReason(event *ferryv1.Event) string { return event.Outcome + ": " + event.Reason }
