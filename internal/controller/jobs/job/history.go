package job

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
