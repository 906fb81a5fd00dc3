package simulation

import (
	"slices"
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
)

// An answerBook is what has become of each move, and what Ferry has said of it. Its rules hold
// under every fault but a restore, which may lose what the ledger had shown.
type answerBook struct {
	handedOver map[string]bool     // by move
	movedTo    map[string]bool     // each VM, with each host to which it has been handed over
	saidOver   map[string]string   // by move: the answer that said that its VM stays
	noticesOf  map[string][]string // the moves of each job and VM, in order
}

func newAnswerBook() answerBook {
	return answerBook{handedOver: map[string]bool{}, movedTo: map[string]bool{}, saidOver: map[string]string{}, noticesOf: map[string][]string{}}
}

// checkMoveEvent holds a move's outcome to what has happened to that very move.
func (w *world) checkMoveEvent(event *ferryv1.Event) {
	move, vm := event.Details["move"], event.Subjects[0]
	switch event.Outcome {
	case "":
		if task := event.Details["job"] + " " + vm; event.Kind == events.MoveNotice { // a prepared move may pass to any job
			w.noticesOf[task] = append(w.noticesOf[task], move)
		}
	case ferryv1.Committed:
		if !w.handedOver[move] && w.restored.IsZero() {
			w.fail(ruleOutcome, "an event says that the move of %s to %s is committed, and it was never handed over", vm, event.Details["to"])
		}
	case ferryv1.Aborted, ferryv1.Refused:
		w.saidOver[move] = "its event"
	}
}

// checkNotSaidOver is told of each move as it is opened, and as it is handed over.
func (w *world) checkNotSaidOver(m *move, what string) {
	if answer := w.saidOver[m.ID]; answer != "" && w.restored.IsZero() {
		w.fail(ruleOutcome, "the move of %s to %s is %s, after %s said that the VM stays", m.spec.Name, m.To, what, answer)
	}
}

// checkTasks checks what a job says of each of its VMs.
func (w *world) checkTasks(o *order, job *ferryv1.Job) {
	if !job.Over() || !w.restored.IsZero() || job.Preparation != nil {
		return
	}
	for _, task := range job.Moves {
		moves := w.noticesOf[o.Id+" "+task.Vm]
		switch {
		case task.State == ferryv1.Aborted && len(moves) > 0:
			last := moves[len(moves)-1]
			if slices.ContainsFunc(w.moves, func(m *move) bool { return m.ID == last && m.source != nil }) {
				w.saidOver[last] = "job " + o.Id
			}
		case task.State == ferryv1.Unknown:
			w.count("outcomes that are not known")
		case task.State == ferryv1.Committed && task.From != task.To && !w.movedTo[task.Vm+" "+task.To]:
			w.fail(ruleOutcome, "%s says that %s has moved to %s, and it never has", o.Id, task.Vm, task.To)
		case job.Outcome == ferryv1.Committed && o.At == nil && slices.Contains(o.toMove, task.Vm) && (w.written == nil || !w.store.vms[task.Vm].Stopped) && strings.Contains(task.Reason, "is still held"):
			w.fail(ruleOutcome, "%s is committed, although it was cut short before %s came home", o.Id, task.Vm)
		}
	}
}
