package job

import ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"

// mayHaveDiedOn is why a task is unknown, where "aborted" would say that its VM runs.
func mayHaveDiedOn(source string) string {
	return "the VM has not moved, but " + source + " does not answer, so it is not known whether the VM still runs there"
}

// outcomeOfAbort returns the state and reason of a task that is given up. A move by hand
// that has no attempt is unknown while its source is silent, until ReviseUnknown corrects it.
func (s *State) outcomeOfAbort(t *Task, reason string) (TaskState, string) {
	if from := s.view.Fleet[t.From]; t.Attempt == nil && t.Parent.byHand() && from != nil && !from.CanSend() {
		return TaskUnknown, mayHaveDiedOn(t.From)
	}
	return TaskAborted, reason
}

// abortWaiting gives up a task that cannot go on.
func (s *State) abortWaiting(t *Task, reason string) {
	state, reason := s.outcomeOfAbort(t, reason)
	s.out.finish(t, state, reason)
}

// AwaitsItsSource reports whether the task is unknown only because its source was silent, and has no attempt that could correct that.
func (t *Task) AwaitsItsSource() bool {
	return t.State == TaskUnknown && t.Attempt == nil && t.Reason == mayHaveDiedOn(t.From)
}

// ReviseUnknown corrects a task that AwaitsItsSource, once it is known what became of its VM.
func (s *State) ReviseUnknown(t *Task, vm VM) {
	switch stayed := vm.Host == t.From; {
	case vm.Stale:
		return
	case stayed && vm.State == ferryv1.Lost:
		s.out.finish(t, TaskLost, vm.Host+" holds no copy of the VM")
	case stayed && vm.State == ferryv1.Stopped:
		s.out.finish(t, TaskAborted, ShutDown)
	case !ferryv1.Runs(vm.State):
		return
	case stayed || vm.Move.From == t.From:
		s.out.finish(t, TaskAborted, t.From+" did not answer in time, and the VM kept running there")
	case vm.Move.ID == "" && !vm.Reclaimed:
		s.out.finish(t, TaskLost, "the VM has been booted afresh on "+vm.Host)
	default:
		return
	}
	s.reviseOutcome(t.Parent)
}
