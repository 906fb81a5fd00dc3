package job

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Steer pauses, resumes, caps or cancels the job, and lists what it has changed. A
// cancelled job takes no further changes. None of them shifts the job's window.
func (j *Job) Steer(request *ferryv1.SteerJobRequest, user string, now time.Time) (changes []string) {
	if j.Cancellation() != nil {
		return nil
	}
	if limit := fleet.Rate(request.GetBandwidth()); request.Bandwidth != nil && limit != j.Limit {
		j.Limit = limit
		if limit > 0 {
			changes = append(changes, "capped at "+limit.Bits())
		} else {
			changes = append(changes, "uncapped")
		}
	}
	if request.Paused != nil && (*request.Paused != j.Paused || j.DoubtedIncarnation() != "") { // Ferry would end its own pause
		j.Paused = *request.Paused
		if j.Paused {
			changes = append(changes, "paused")
		} else {
			changes = append(changes, "resumed")
		}
	}
	if request.Cancel {
		changes = append(changes, ferryv1.Cancelled)
	}
	for _, what := range changes {
		j.noteIntervention(user, what, now)
	}
	return changes
}

func (j *Job) noteIntervention(user, what string, now time.Time) {
	kept := j.Interventions[max(len(j.Interventions)-keptInterventions+1, 0):]
	j.Interventions = append(kept, &ferryv1.Intervention{At: timestamppb.New(now), User: user, What: what})
	j.pace = pace{}
}

// Cancellation is the intervention that cancelled the job, or nil.
func (j *Job) Cancellation() *ferryv1.Intervention {
	if n := len(j.Interventions); n > 0 && j.Interventions[n-1].What == ferryv1.Cancelled {
		return j.Interventions[n-1]
	}
	return nil
}
