package job

import (
	"cmp"
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/diskqueue"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file fits the copies of restarted VMs' local disks into the diskqueue.Queue, and into their
// job's window. A VM waits for its turn while it runs.

// DiskSize is the size of a VM's local disks, without their holes.
type DiskSize struct {
	All      fleet.Bytes
	ReadOnly fleet.Bytes // of those, base images and the like, which a destination may have already
}

// MeasureDisks asks how much a restart would have to copy to a host. Call State.NoteDiskSize with the
// answer. It is repeated until then.
type MeasureDisks struct {
	Task *Task
	VM   fleet.VM
	To   string
}

func (MeasureDisks) action() {}

// NoteDiskSize takes in the answer to a MeasureDisks. failure is empty if the hosts have answered.
func (s *State) NoteDiskSize(m MeasureDisks, size DiskSize, failure string) {
	s.Touch(m.VM.Name)
	if m.Task.unmeasuredBecause = failure; failure == "" {
		m.Task.DiskSize, m.Task.measuredFor = size, m.To
	}
}

// CopyCap is the job's cap. Nobody can lift the cap of a job that has ended, so a restart that
// outlasts its job goes by the cap with which the job was admitted.
func (j *Job) CopyCap() fleet.Rate {
	if j.Outcome != "" {
		return fleet.Rate(j.Order.GetBandwidth())
	}
	return j.Limit
}

// copiesDisks reports whether the task is a restart that is known to take local disks along.
func (t *Task) copiesDisks() bool { return t.Method() == ByRestart && t.DiskSize.All > 0 }

// diskCopy describes the copy of the task's local disks. Its size is zero if there are none.
func (t *Task) diskCopy(hosts plan.Fleet) diskqueue.Copy {
	c := diskqueue.Copy{VM: t.VM.Name, From: t.From, To: t.To, Job: t.Parent, Restart: true, Size: t.DiskSize.All, ReadOnly: t.DiskSize.ReadOnly}
	if from := hosts[t.From]; from != nil {
		c.Link = from.CopyLink()
		if to := hosts[t.To]; to != nil {
			c.Link = from.CopyLinkTo(&to.Host)
		}
	}
	return c
}

// waitsForDisks reports whether a task may not start yet because of a restart's copy, which may be
// its own. It shows the reason.
func (s *State) waitsForDisks(task *Task, vm VM, t turn) bool {
	if task.Parent.Ahead {
		return false
	}
	why := s.whyDisksHoldUp(task, vm, t)
	if why != "" || task.waitedForDisks {
		task.SetState(TaskQueued, why)
	}
	task.waitedForDisks = why != ""
	return task.waitedForDisks
}

func (s *State) whyDisksHoldUp(task *Task, vm VM, t turn) string {
	// A live move is admitted at its job's whole cap, so it takes turns with the job's restarts.
	j := task.Parent
	switch isCapped := j.Limit > 0; {
	case task.Method() != ByRestart && isCapped && s.Copies.HasRestartOf(j):
		return "the job's cap is taken up by the local disks of a restart"
	case task.Method() != ByRestart || vm.DisksID() == "":
		return ""
	case task.measuredFor != task.To:
		s.out.add(MeasureDisks{task, vm.VM, task.To})
		return cmp.Or(task.unmeasuredBecause, "the VM's local disks are being measured")
	case !task.copiesDisks():
		return ""
	case isCapped && s.movesLive(j):
		return "the VM is restarted once the job's live moves leave its cap to the VM's local disks"
	}
	// Only in a short window does a guest shut down while the copy before its own is still ending.
	wait, first := s.Copies.WaitOf(task.diskCopy(t.view.Fleet), t.now)
	if first != "" && (wait > minGrace || s.hasTimeToTakeTurns(task, t)) {
		return "the VM is restarted once the local disks of " + first + " have been copied"
	}
	if _, needs := task.graceWithin(0, t.view.Fleet); j.isHeldBack() && needs > j.AnswerBy().Sub(t.now) {
		return "at the job's present cap, the VM's local disks could not be copied in time"
	}
	return ""
}

// movesLive reports whether any of the job's live moves may be sending.
func (s *State) movesLive(j *Job) bool {
	for _, other := range s.moving { // any order
		if other.Parent == j && !other.Over() && !other.InDoubt && !other.Attempt.Orphaned() {
			return true
		}
	}
	return false
}

// hasTimeToTakeTurns reports whether the task and the restarts that compete with it would fit the
// window one after another, even if every guest used its whole grace.
func (s *State) hasTimeToTakeTurns(task *Task, t turn) bool {
	oneTurn := func(c diskqueue.Copy) time.Duration { return ferryv1.DefaultGrace + c.Time() }
	c := task.diskCopy(t.view.Fleet)
	return s.forecastOthers(task, t, oneTurn).End(c, oneTurn(c))+bootTime <= task.Parent.AnswerBy().Sub(t.now)
}

// timeForOthers is how much of the window the task must leave to the restarts that compete with it.
func (s *State) timeForOthers(task *Task, t turn) time.Duration {
	if !task.copiesDisks() {
		return 0
	}
	return s.forecastOthers(task, t, timeInShortWindow).End(task.diskCopy(t.view.Fleet), 0)
}

// timeInShortWindow is how long a restart keeps the next from beginning, if guests ignore their power
// buttons. A long copy hides the next guest's shutdown, and several short ones share a shutdown.
func timeInShortWindow(c diskqueue.Copy) time.Duration {
	return max(c.Time(), min(2*c.Time(), minGrace))
}

// forecastOthers adds up the restarts that have a place, and those of the task's job that are to come.
func (s *State) forecastOthers(task *Task, t turn, takes func(diskqueue.Copy) time.Duration) *diskqueue.Forecast {
	var f diskqueue.Forecast
	for _, c := range s.Copies.Restarts(t.now) {
		f.Add(c, takes(c))
	}
	for _, other := range task.Parent.Tasks {
		if other != task && other.awaitsCopy() {
			c := other.diskCopy(t.view.Fleet)
			f.Add(c, takes(c))
		}
	}
	return &f
}

// awaitsCopy reports whether the task will copy local disks, and has yet to take its place for that.
func (t *Task) awaitsCopy() bool {
	return t.copiesDisks() && t.To != "" && !t.Over() && !t.wasRestarting
}

// copiesToCome returns what the running jobs' restarts have yet to copy.
func (s *State) copiesToCome(v *View, now time.Time) []diskqueue.Copy {
	copies := s.Copies.Restarts(now)
	for _, j := range s.running {
		for _, task := range j.Tasks {
			if task.awaitsCopy() && !j.Ahead {
				copies = append(copies, task.diskCopy(v.Fleet))
			}
		}
	}
	return copies
}

// timeForCopies returns, by job, how long its restarts' copies will still take.
func (s *State) timeForCopies(v *View, now time.Time) map[*Job]time.Duration {
	var f diskqueue.Forecast
	left := map[*Job]time.Duration{}
	for _, c := range s.copiesToCome(v, now) {
		j := c.Job.(*Job)
		left[j] = max(left[j], f.Add(c, c.Time()))
	}
	return left
}

// copiesBefore returns the copies that a draft's restarts may have to wait for. They have their
// present caps, so that they can be read without the lock.
func (s *State) copiesBefore(draft *Job, v *View, now time.Time) (copies []diskqueue.Copy) {
	if draft.Scheduled() {
		return nil
	}
	for _, c := range s.copiesToCome(v, now) {
		if draft.ByVM[c.VM] == nil {
			c.Job = fixedCap{c.Job, c.Job.CopyCap()}
			copies = append(copies, c)
		}
	}
	return copies
}

type fixedCap struct {
	job  diskqueue.Job // only tells one job's cap from another's
	rate fleet.Rate
}

func (c fixedCap) CopyCap() fleet.Rate { return c.rate }

// planCopies adds the restarts' copies to the trial's estimate. It blocks each restart whose copy
// could not end within the window even at its link's full rate, and notes a risk if the rest
// depend on guests that shut down promptly.
func (t *Trial) planCopies() {
	j := t.draft
	if j.Ahead && !j.Scheduled() {
		return
	}
	var least, likely, slow diskqueue.Forecast
	for _, c := range t.copiesAhead {
		least.Add(c, c.LeastTime())
		likely.Add(c, c.Time())
		slow.Add(c, c.Time())
	}
	var liveMoves, likelyEnd, slowEnd time.Duration
	estimate, window := &t.Estimate, j.AnswerBy().Sub(latest(j.Opens, t.at))
	if j.Scheduled() {
		estimate = &t.drainOncePrepared.Time
	}
	if j.Limit > 0 {
		liveMoves = *estimate
	}
	for _, task := range j.Tasks {
		c := task.diskCopy(t.view.Fleet)
		if _, needs := task.graceWithin(window, t.view.Fleet); !task.awaitsCopy() || needs > window {
			continue // restartsOutsideWindow blocks a VM that does not fit by itself
		}
		if end := liveMoves + least.End(c, c.LeastTime()); end > window {
			t.Blockers = append(t.Blockers, lateCopy(task, end, window))
			continue
		}
		least.Add(c, c.LeastTime())
		likelyEnd = max(likelyEnd, liveMoves+likely.Add(c, c.Time())+bootTime)
		slowEnd = max(slowEnd, liveMoves+minGrace+slow.Add(c, timeInShortWindow(c))+bootTime)
		t.restartBytes += c.Size
	}
	*estimate = max(*estimate, likelyEnd)
	if slowEnd > window && t.risk == nil && t.restartBytes > 0 {
		t.risk = &ferryv1.Blocker{
			Kind: string(shortWindow), Cure: "raise --deadline",
			Reason: fmt.Sprintf("the restarts take turns to copy their local disks, and need %v if their guests are slow to shut down; the window has only %v", slowEnd.Round(time.Second), window.Round(time.Second)),
			Detail: "a VM for which too little time is left goes on running where it is",
		}
	}
}

func lateCopy(task *Task, end, window time.Duration) plan.Blocker {
	return plan.Blocker{
		Kind: shortWindow, Transfer: &task.Transfer, Detail: task.Stuck, Cure: task.cureForShortWindow() + ", or add --partial to move the other VMs",
		Reason: fmt.Sprintf("%s cannot move live, and its local disks must wait for other copies; they would arrive after %v at best, and the window has only %v", task.VM.Name, end.Round(time.Second), window.Round(100*time.Millisecond)),
	}
}
