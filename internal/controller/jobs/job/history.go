package job

import ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"

// DrainedFrom names the VMs that a host's last maintenance took away: those of its
// latest drain, and of the unfinished drains that led up to it.
func DrainedFrom(host string, newestFirst []*Job) (vms []string) {
	for _, j := range newestFirst {
		if !j.IsDrain() {
			continue
		}
		var taken []string
		for _, t := range j.Tasks {
			if t.Origin == host && t.State == ferryv1.Committed {
				taken = append(taken, t.VM.Name)
			}
		}
		if len(vms) > 0 && len(taken) > 0 && j.Outcome == ferryv1.Drained {
			break
		}
		vms = append(vms, taken...)
	}
	return vms
}

// Expired returns the ids of the jobs that no longer fit in the history. It never
// names the newest job, nor one that has not ended.
func Expired(newestFirst []*Job) (ids []string) {
	tasks := 0
	for i, j := range newestFirst {
		tasks += len(j.Tasks)
		if j.Outcome != "" && i > 0 && (i >= keptJobs || tasks > keptTasks) {
			ids = append(ids, j.ID())
		}
	}
	return ids
}
