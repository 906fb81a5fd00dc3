package jobs

import (
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
)

// A catalog holds the jobs that are being admitted, are running or have ended, by id.
type catalog map[string]*entry

// An entry is a job, with channels on which to wait for it.
type entry struct {
	planNoted time.Time // see renewPlan

	*job.Job
	admitted chan struct{} // closed once the job is running, refused or forgotten
	ended    chan struct{}
	endSaved <-chan struct{} // closed once the ledger has the end; nil if this leader has saved none
}

func (e *entry) isAdmitted() bool {
	select {
	case <-e.admitted:
		return true
	default:
		return false
	}
}

func (c catalog) add(j *job.Job) *entry {
	c[j.ID()] = &entry{Job: j, admitted: make(chan struct{}), ended: make(chan struct{})}
	return c[j.ID()]
}

func (c catalog) find(id string) (*entry, error) {
	if c[id] == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no job is named %q; see `ferry history`", id))
	}
	return c[id], nil
}

func (c catalog) newestFirst() (jobs []*job.Job) {
	for _, e := range c {
		jobs = append(jobs, e.Job)
	}
	slices.SortFunc(jobs, func(a, b *job.Job) int { return b.Started.Compare(a.Started) })
	return jobs
}
