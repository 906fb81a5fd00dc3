package job

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// These are the words of 0.2.0's records.
func TestAStoredTaskKeepsItsMethodAndItsMilestone(t *testing.T) {
	for _, test := range []struct {
		record    *ferryv1.Task
		method    Method
		milestone milestone
	}{
		{&ferryv1.Task{State: "skipped", Reason: "the VM is stopped, and is still to be given to another host"}, ByReassignment, toReassign},
		{&ferryv1.Task{State: "skipped", Reason: "the VM is stopped, and belongs to another host now"}, ByReassignment, reassigned},
		{&ferryv1.Task{State: "skipped", Reason: "the VM is stopped, and belongs to its home again"}, ByReassignment, homeAgain},
		{&ferryv1.Task{State: "skipped", Reason: "the VM has been shut down, and booted on another host", Restart: "it is stuck"}, ByRestart, restarted},
		{&ferryv1.Task{State: "unknown", Reason: "the VM has not moved, but r0h0 does not answer, so it is not known whether the VM still runs there"}, Live, sourceSilent},
		{&ferryv1.Task{State: "unknown", Reason: "the VM has not moved, but no host has confirmed that it runs the VM"}, Live, unconfirmed},
		{&ferryv1.Task{State: "skipped", Reason: "the VM has been deleted"}, Live, noMilestone},
	} {
		test.record.Vm, test.record.From = "db", "r0h0"
		task := Restore(&ferryv1.Job{Order: &ferryv1.Order{}, Moves: []*ferryv1.Task{test.record}}, nil).Tasks[0]
		if task.Method() != test.method || task.milestone != test.milestone {
			t.Errorf("%q has the method %d and the milestone %d", test.record.Reason, task.Method(), task.milestone)
		}
	}
}

// A reason may be a host's own words.
func TestAReasonAloneChangesNoMethod(t *testing.T) {
	task := New(&ferryv1.Order{}, "ann", time.Time{}).Add(fleet.Spec{Name: "db"}, "r0h0")
	if task.SetState(TaskSkipped, ferryv1.Reassigned); task.Method() != Live {
		t.Errorf("the method is %d", task.Method())
	}
}
