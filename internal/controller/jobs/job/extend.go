package job

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A later deadline lets sources pause VMs for longer. So it is first only recorded, and acts once the ledger
// has it: otherwise the next leader could call a move aborted that its source may still finish.

// AskExtension notes that the job's window is to have that length. It changes nothing if the window has that already, so
// a request can be repeated. Once the job has been saved, call State.Extend. isRollout is for the job's own rollout.
func (j *Job) AskExtension(length time.Duration, user string, isRollout bool, now time.Time) error {
	has := j.AskedLength()
	switch {
	case j.Scheduled():
		return fmt.Errorf("job %s has yet to begin its moves; repeat its order with --id %[1]s and another --deadline", j.ID())
	case j.Ahead:
		return fmt.Errorf("job %s only copies ahead; prepare again with a longer --deadline or --keep, which takes its copies over", j.ID())
	case j.Cancellation() != nil:
		return fmt.Errorf("job %s has been cancelled", j.ID())
	case j.Order.Rollout != "" && !isRollout:
		return fmt.Errorf("job %s keeps to the deadline and the windows of rollout %s; try: ferry extend %[2]s", j.ID(), j.Order.Rollout)
	case j.awaitsOperator():
		return fmt.Errorf("job %s is paused, since the store was restored or restarted; try: ferry resume %[1]s", j.ID())
	case length >= fleet.Forever:
		return fmt.Errorf("a deadline of %v is out of range; give a duration such as 20m", length)
	case length < has-sameLength:
		return fmt.Errorf("the window of job %s already lasts %v, and cannot be shortened; try: ferry cancel %[1]s", j.ID(), has.Round(time.Second))
	case length > has+sameLength:
		j.extension += length - has
		j.noteIntervention(user, "extended by "+(length-has).Round(time.Millisecond).String(), now)
		j.Interventions[len(j.Interventions)-1].Extension = durationpb.New(length - has)
	}
	return nil
}

// sameLength allows for what is lost as a window's two ends are read and rounded.
const sameLength = 10 * time.Millisecond

// AskedLength is that of the window, as the job's record gives it.
func (j *Job) AskedLength() time.Duration { return j.Due.Add(j.extension).Sub(j.Opens) }

// Extend gives the job an AskedLength that the ledger has confirmed. The moves that the job has given up are tried again.
func (s *State) Extend(j *Job, length time.Duration) {
	more := min(length-j.Due.Sub(j.Opens), j.extension)
	if more <= 0 {
		return
	}
	j.Due, j.extension = j.Due.Add(more), j.extension-more
	if j.Outcome != "" || j.Cancellation() != nil {
		return
	}
	j.outlook, j.sourcesAskedAt = outlook{saidLate: j.outlook.saidLate}, time.Time{}
	for _, t := range j.Tasks {
		if t.Attempt != nil {
			s.out.add(InstructSource{t.Attempt})
		}
		if t.State == TaskAborted && !t.MakesRoom {
			t.SetState(TaskQueued, "")
			t.ClearBlocked()
			if t.Attempt == nil {
				t.To = ""
			}
			s.out.add(SaveTask{t})
		}
	}
	s.PlaceAgain()
}

func (j *Job) nameToExtend() string { return cmp.Or(j.Order.Rollout, j.ID()) }
