package job

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Bug 1081. The job is paused, and its VM meets its fate just before the cancellation.
func TestACancelledJobAsksItsSourceBeforeItSaysAborted(t *testing.T) {
	fates := map[string]struct {
		answer func(*story)
		want   TaskState
	}{
		"it runs":           {func(s *story) { s.pollsHang = false }, TaskAborted},
		"it has crashed":    {func(s *story) { s.pollsHang, s.vm.State = false, ferryv1.Lost }, TaskLost},
		"its host is dead":  {func(s *story) { s.pollsHang, s.hosts["r0h0"].Silent, s.vm.State = false, true, ferryv1.Unknown }, TaskUnknown},
		"no poll ever ends": {func(s *story) { s.now = s.now.Add(confirmTimeout) }, TaskUnknown},
	}
	for name, fate := range fates {
		for _, order := range []*ferryv1.Order{{Move: []string{"a"}}, {Drain: "r0"}} {
			s := newStory(order)
			s.job.Steer(&ferryv1.SteerJobRequest{Paused: new(true)}, "ann", s.now)
			s.turn(time.Second)
			s.pollsHang = true
			s.job.Steer(&ferryv1.SteerJobRequest{Cancel: true}, "ann", s.now)
			if did := s.turn(time.Second); did != "" {
				t.Errorf("%s, %v: before its source has answered, the job does %q", name, order, did)
			}
			fate.answer(s)
			if s.turn(time.Millisecond); s.task.State != fate.want || s.job.Outcome == "" {
				t.Errorf("%s, %v: the task is %s and the job %q, want %s", name, order, s.task.State, s.job.Outcome, fate.want)
			}
		}
	}
}

// Bug 1081.
func TestADrainListsNoVMOfASilentHostAsAborted(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.hosts["r0h0"].Silent, s.vm.State = true, ferryv1.Unknown
	s.turn(0)
	if did := s.turn(time.Minute); did != "end partial" || !s.task.AwaitsItsSource() {
		t.Fatalf("the job does %q, and its task is %s", did, s.task.State)
	}
	s.vm.State = ferryv1.Running
	if s.ReviseUnknown(s.task, s.vm); s.task.State != TaskAborted {
		t.Errorf("once its host is back, the task is %s", s.task.State)
	}
}

// Bug 1212.
func TestAMoveThatMadeRoomCountsAgainstADrainOnlyIfItsVMIsHarmed(t *testing.T) {
	for state, want := range map[TaskState]Outcome{TaskAborted: JobDrained, TaskUnknown: JobDrained, TaskLost: JobPartial, TaskInDoubt: JobPartial} {
		s := newStory(&ferryv1.Order{Drain: "r0"})
		s.task.SetState(TaskCommitted, "")
		bystander := s.vm.Spec
		bystander.Name = "b"
		if s.job.addExtra(bystander, "r1h0").SetState(state, ""); s.job.Result() != want {
			t.Errorf("with an extra move that is %s, the drain is %s, want %s", state, s.job.Result(), want)
		}
	}
}
