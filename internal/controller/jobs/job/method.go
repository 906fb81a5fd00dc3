package job

import ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"

// A Method is how a task takes its VM off a host.
type Method uint8

const (
	Live           Method = iota // pre-copy, and a handover
	ByRestart                    // shut down, copy any local disks, and boot
	ByReassignment               // the VM is stopped: copy any local disks, and change its record
)

// Method returns the task's method. That changes if the VM turns out to be stuck, or is stopped.
func (t *Task) Method() Method {
	switch {
	case t.milestone == toReassign, t.milestone == reassigned, t.milestone == homeAgain:
		return ByReassignment
	case t.Cold:
		return ByRestart
	}
	return Live
}

// A milestone is where a task stands, if its TaskState alone does not say. The state and the reason
// that the API shows follow from it, and any other state or reason ends it.
type milestone uint8

const (
	noMilestone milestone = iota

	toReassign // the stopped VM waits for another host
	reassigned // it belongs to another host
	homeAgain  // it belongs to its home

	beingRestarted
	restarted

	// The VM has not moved, and "aborted" would claim that it still runs.
	sourceSilent
	unconfirmed // its source answers

	sourceFenced // in the middle of its move

	milestones
)

// shown returns the state and the reason of a task that stands at the milestone.
func (m milestone) shown(t *Task) (TaskState, string) {
	switch m {
	case toReassign:
		return TaskSkipped, ferryv1.ToReassign
	case reassigned:
		return TaskSkipped, ferryv1.Reassigned
	case homeAgain:
		return TaskSkipped, ferryv1.HomeAgain
	case beingRestarted:
		return TaskQueued, ferryv1.BeingRestarted
	case restarted:
		return TaskSkipped, ferryv1.Restarted
	case sourceFenced:
		return TaskSkipped, poweredOffReason(t.From)
	case sourceSilent:
		return TaskUnknown, "the VM has not moved, but " + t.From + " does not answer, so it is not known whether the VM still runs there"
	}
	return TaskUnknown, "the VM has not moved, but no host has confirmed that it runs the VM"
}

// reach puts the task at a milestone.
func (t *Task) reach(m milestone) {
	t.SetState(m.shown(t))
	t.milestone = m
}

// finishAt is finish for a task that ends at a milestone.
func (o *outbox) finishAt(t *Task, m milestone) {
	t.reach(m)
	o.add(SaveTask{t})
}

// restoreOutcome decodes the record of a task that is over. A record has no field for the milestone,
// so the reasons above are part of the stored format, and a test keeps them from changing.
func (t *Task) restoreOutcome(record *ferryv1.Task) {
	t.SetState(TaskState(record.State), record.Reason)
	for m := noMilestone + 1; m < milestones; m++ {
		if state, reason := m.shown(t); state == t.State && reason == t.Reason {
			t.milestone = m
		}
	}
}

// hasNewOwner reports whether the task has given its stopped VM to another host.
func (t *Task) hasNewOwner() bool { return t.Method() == ByReassignment && t.milestone != toReassign }
