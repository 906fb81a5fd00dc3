package events

import ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"

// The kinds of event whose outcome is the stage that a rollout, or one of its racks, has reached.
const (
	RolloutStage = "rollout.stage"
	RackStage    = "rollout.rack"
)

// noteRollout gives a rack its first event when it stops waiting. The racks' drafts are kept until the
// rollout ends, since a rack that is done is in every later record too.
func (l *Log) noteRollout(r *ferryv1.Rollout) {
	id := r.Order.GetId()
	whole := &ferryv1.Event{Kind: RolloutStage, Subjects: []string{id}, Outcome: r.Stage, Reason: clip(r.Reason), Details: map[string]string{"owner": r.User}}
	if r.Over() {
		defer l.noteStage(whole, true)
	} else {
		l.noteStage(whole, false)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.stages[stageKey(whole)]; !known {
		return // its end has been noted
	}
	for _, rack := range r.Racks {
		event := &ferryv1.Event{Author: Ferry, Kind: RackStage, Subjects: []string{rack.Name, id}, Outcome: r.ShownStage(rack), Reason: rack.Reason}
		key := stageKey(event)
		last, known := l.stages[key]
		if last != event.Outcome && (known || rack.Stage != ferryv1.RackWaiting) {
			l.add(event)
			l.setDraft(key, event)
			l.stages[key] = event.Outcome
		}
		if r.Over() {
			l.setDraft(key, nil)
			delete(l.stages, key)
		}
	}
}
