package job

// WaitsForWindow reports whether the job is a schedule that has been accepted, and has yet to begin its moves.
func (j *Job) WaitsForWindow() bool { return j.Plan != nil && j.waitsForWindow() }

// HostsToEmpty names the hosts of a schedule whose VMs are not yet its tasks. It returns nil for any other job.
func (j *Job) HostsToEmpty() []string {
	if j.HasPlace() && j.Ahead {
		return j.hosts
	}
	return nil
}

// TenantsLeft gives, by name, the tenant of each VM that the job was to move and has not.
func (j *Job) TenantsLeft() map[string]string {
	tenants := map[string]string{}
	for _, t := range j.Tasks {
		if !t.MakesRoom && (!t.Over() || j.Outcome != "" && (t.State == TaskAborted || t.State == TaskRefused)) {
			tenants[t.VM.Name] = t.VM.Tenant
		}
	}
	return tenants
}
