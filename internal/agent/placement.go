package agent

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/system/cores"
)

// keepOffGuestsCores keeps the agent's threads off the guests' cores while any move is under way.
// It also surveys the guests between moves, so that their cores are known when a move starts. It
// returns when ctx ends.
func keepOffGuestsCores(ctx context.Context, vms *localvm.Host, moveBegins <-chan struct{}) {
	var survey cores.Survey
	for surveyed := (time.Time{}); ctx.Err() == nil; {
		copies := vms.All()
		moving, interval := slices.ContainsFunc(copies, isInMove), idleSurveyInterval
		if moving {
			interval = surveyInterval
		}
		if time.Since(surveyed) >= interval {
			survey.Update(hypervisorsOf(copies))
			surveyed = time.Now()
		}
		if moving {
			cores.Avoid(cores.Reserved())
		} else {
			cores.Avoid(nil)
		}
		select {
		case <-time.After(time.Until(surveyed.Add(interval))):
		case <-moveBegins:
		case <-ctx.Done():
		}
	}
}

func hypervisorsOf(copies []*localvm.Copy) (pids []int) {
	for _, vm := range copies {
		if pid := vm.HypervisorPid(); pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}
