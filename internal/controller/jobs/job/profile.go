package job

import (
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// AddProfiles takes in what hosts have said about how the tasks' VMs write, by VM. The
// profiles are fresh if all were measured for this call, and none came from a cache.
//
// Each task is planned by the calmest profile that its VM has shown, since the others may
// be of a burst.
func (a *Admission) AddProfiles(tasks []*Task, profiles map[string]precopy.Profile, fresh bool) {
	if fresh && len(profiles) > 0 {
		a.profileRounds++
	}
	for _, t := range tasks {
		switch p, answered := profiles[t.VM.Name]; {
		case answered && (!t.Profiled || p.Written(compareSpan) < t.Profile().Written(compareSpan)):
			t.SetProfile(p)
			t.Profiled = true
		case !t.Profiled:
			t.AssumeIdle()
		}
	}
}
