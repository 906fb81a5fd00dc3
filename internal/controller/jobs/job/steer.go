package job

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Steer pauses, resumes, caps or cancels the job, and lists what it has changed. A
// cancelled job takes no further changes.
func (j *Job) Steer(request *ferryv1.SteerJobRequest, user string, now time.Time) (changes []string) {
	if j.Cancellation() != nil {
		return nil
	}
	j.ExtendIfPaused(now)
	if limit := fleet.Rate(request.GetBandwidth()); request.Bandwidth != nil && limit != j.Limit {
		if j.Limit = limit; limit > 0 {
			changes = append(changes, "capped at "+limit.Bits())
		} else {
			changes = append(changes, "uncapped")
		}
	}
	if request.Paused != nil && *request.Paused != j.Paused {
		if j.Paused = *request.Paused; j.Paused {
			changes = append(changes, "paused")
		} else {
			changes = append(changes, "resumed")
		}
	}
	if request.Cancel {
		j.Paused = false // a paused job's deadline never comes, which could keep it from ending
		changes = append(changes, ferryv1.Cancelled)
	}
	for _, what := range changes {
		kept := j.Interventions[max(len(j.Interventions)-keptInterventions+1, 0):]
		j.Interventions, j.ExtendedAt = append(kept, &ferryv1.Intervention{At: timestamppb.New(now), User: user, What: what}), now
	}
	return changes
}

// ExtendIfPaused puts off a paused job's deadline by the time that has passed.
func (j *Job) ExtendIfPaused(now time.Time) {
	if j.Paused {
		passed := now.Sub(j.ExtendedAt)
		j.Due, j.Expected, j.ExtendedAt = j.Due.Add(passed), j.Expected.Add(passed), now
	}
}

// Cancellation is the intervention that cancelled the job, or nil.
func (j *Job) Cancellation() *ferryv1.Intervention {
	if n := len(j.Interventions); n > 0 && j.Interventions[n-1].What == ferryv1.Cancelled {
		return j.Interventions[n-1]
	}
	return nil
}
