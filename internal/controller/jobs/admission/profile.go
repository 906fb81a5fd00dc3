package admission

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// AddProfiles takes in what hosts have said about how the tasks' VMs write, by VM. The
// profiles are fresh if all were measured for this call, and none came from a cache.
func (a *Admission) AddProfiles(tasks []*job.Task, profiles map[string]precopy.Profile, fresh bool) {
	if fresh && len(profiles) > 0 {
		a.profileRounds++
	}
	for _, t := range tasks {
		name := t.VM.Name
		if p, answered := profiles[name]; answered {
			a.profileSamples[name] = append(a.profileSamples[name], p)
			t.SetProfile(chooseProfile(a.profileSamples[name]))
			t.Profiled = true
		} else if !t.Profiled {
			t.AssumeIdle()
		}
	}
}

// chooseProfile picks the sample to plan by. That is the calmest, since the others may
// be of a burst. But a VM that is short of CPU also looks somewhat calmer, so a small
// drop has to be seen twice.
func chooseProfile(samples []precopy.Profile) precopy.Profile {
	slices.SortFunc(samples, func(a, b precopy.Profile) int { return cmp.Compare(a.Written(compareSpan), b.Written(compareSpan)) })
	calmest, hottest := samples[0], samples[len(samples)-1]
	if len(samples) > 1 && hottest.Written(compareSpan) < burstRatio*calmest.Written(compareSpan) {
		return samples[1]
	}
	return calmest
}
