package simulation

import (
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
)

const ruleEvents rule = "events"

// An eventBook is what the ledger's events have said.
type eventBook struct {
	commandEvents int
	notices       map[string]map[string]string // by move: the details of its latest notice of a pause
	unanswered    map[string]string            // the VM of each move that has had a notice, and no outcome yet
}

func newEventBook() eventBook {
	return eventBook{notices: map[string]map[string]string{}, unanswered: map[string]string{}}
}

// restoreEvents excuses the outcomes that a restored store may have lost.
func (w *world) restoreEvents() { clear(w.unanswered) }

func (w *world) noteDocument(key string, value []byte) {
	event := &ferryv1.Event{}
	if !strings.HasPrefix(key, "events/slot/") || proto.Unmarshal(value, event) != nil {
		return
	}
	w.count("events")
	move := event.Details["move"]
	switch event.Kind {
	case events.MovePrepare, events.MoveNotice:
		if event.Kind == events.MoveNotice {
			w.notices[move] = event.Details
		}
		w.unanswered[move] = event.Subjects[0]
		w.checkMoveEvent(event)
	case events.MoveOutcome:
		delete(w.unanswered, move)
		w.checkMoveEvent(event)
	case "host.fence":
		w.note("the fence of %s is %s: %s", event.Subjects[0], event.Outcome, event.Reason)
		w.count("fences " + event.Outcome)
	case "restart.notice":
		w.restartNotices = append(w.restartNotices, event)
	case events.MaintenanceStage:
		w.note("the maintenance %s is %s %s", event.Subjects[0], event.Outcome, event.Reason)
	default:
		if event.Author != events.Ferry {
			w.commandEvents++
		}
	}
}

func (w *world) checkNoticeCameFirst(m *move) {
	if w.notices[m.ID] == nil {
		w.fail(ruleEvents, "%s is paused, and the ledger has no notice of its move", m.spec.Name)
	}
}

func (w *world) checkCommandWasRecorded(request proto.Message, before int, r reply) {
	submit, _ := request.(*ferryv1.SubmitJobRequest)
	if r.done() && !submit.GetOrder().GetDryRun() && w.commandEvents == before && w.calmFor(0) && w.troubled.Before(time.Now().Add(-settleTime)) {
		w.fail(ruleEvents, "a command has left no event: %v", request)
	}
}
