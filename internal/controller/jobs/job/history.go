package job

// Expired returns the jobs that no longer fit in the history. Refusals have as much room again, so that
// they push out no job that has acted. It never names the newest of either, nor a job that has not ended.
func Expired(newestFirst []*Job) (expired []*Job) {
	var accepted, refused struct{ jobs, tasks int }
	for _, j := range newestFirst {
		newer := &accepted
		if j.Outcome == JobRefused {
			newer = &refused
		}
		newer.tasks += len(j.Tasks)
		if j.Outcome != "" && newer.jobs > 0 && (newer.jobs >= keptJobs || newer.tasks > keptTasks) {
			expired = append(expired, j)
		}
		newer.jobs++
	}
	return expired
}
