package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file asks libvirt, before anything is copied, whether a domain can leave its host.

// CheckMovable names every reason why Begin would fail, and opens no job. It takes the domain's live definition.
func (c *Conn) CheckMovable(domain virt.Domain, definition *Definition) error {
	// libvirt's own trial would only repeat these two, and without their cures.
	refusal := Obstacles(definition.CheckMovable(), c.checkAwake(domain))
	if refusal == nil {
		refusal = c.tryBegin(domain)
	}
	return Obstacles(refusal, c.checkRecords(domain, definition))
}

// tryBegin has libvirt make its own checks. It has no objection while the domain has a job, which
// may well be a move of Ferry's, since libvirt would wait for that to end.
func (c *Conn) tryBegin(domain virt.Domain) error {
	if busy, err := c.HasJob(domain); err != nil || busy {
		return err
	}
	if _, err := c.stoppedAs(domain); err != nil {
		return err
	}
	if snapshots, err := c.DomainSnapshotNum(domain, 0); err != nil || snapshots > 0 { // libvirt would look no further
		return cmp.Or(err, c.checkNoBlockJob(domain), c.checkResumedAwake(domain))
	}
	try := func() error {
		if _, _, err := c.begin(domain, migration&^virt.MigrateChangeProtection); err != nil {
			return fmt.Errorf("libvirt will not move %s: %w", domain.Name, err)
		}
		return nil
	}
	refusal := try()
	if refusal == nil { // so the storage answers, and QEMU will
		return c.checkResumedAwake(domain)
	}
	if !errors.As(refusal, new(virt.Error)) {
		return refusal
	}
	jobs, err := c.blockJobs(domain)
	if slices.ContainsFunc(jobs, blockJob.isAtWork) {
		return blockJobError{refusal}
	}
	return cmp.Or(try(), err) // again, since a job may just have ended
}

func (c *Conn) checkNoBlockJob(domain virt.Domain) error {
	jobs, err := c.blockJobs(domain)
	refusal := fmt.Errorf("%s has a block job, which `virsh blockjob` shows", domain.Name)
	if slices.ContainsFunc(jobs, blockJob.isAtWork) {
		return blockJobError{refusal}
	} else if len(jobs) > 0 {
		return refusal
	}
	return err
}

// checkResumedAwake asks QEMU about a guest that has been paused and resumed. QEMU 10 leaves such a
// guest asleep if it was, and libvirt then calls it running.
func (c *Conn) checkResumedAwake(domain virt.Domain) error {
	_, reason, err := c.DomainGetState(domain, 0)
	if why := virt.DomainRunningReason(reason); err != nil || why != virt.DomainRunningUnpaused && why != virt.DomainRunningMigrationCanceled {
		return err
	}
	state, err := c.RunState(domain)
	if state == "suspended" {
		return Asleep(domain)
	}
	return err
}

// A blockJobError is libvirt's refusal while a block job is at work.
type blockJobError struct{ refusal error }

func (e blockJobError) Error() string {
	return e.refusal.Error() + "; wait until its block job has ended"
}

// IsOnlyBlockJob reports whether a domain's only obstacle is a block job that will end by itself.
func IsOnlyBlockJob(refusal error) bool {
	_, is := refusal.(blockJobError) // errors.As would also find one among several
	return is
}

type blockJob struct{ Status string }

// isAtWork is false of a mirror that has caught up, which lasts until an operator ends it.
func (j blockJob) isAtWork() bool { return j.Status != "ready" && j.Status != "standby" }

func (c *Conn) blockJobs(domain virt.Domain) (jobs []blockJob, err error) {
	err = c.askQEMU(domain, `{"execute": "query-jobs"}`, &jobs)
	return jobs, err
}

// checkRecords fails if a move would leave a part of a snapshot behind.
func (c *Conn) checkRecords(domain virt.Domain, definition *Definition) error {
	records, err := c.Records(domain)
	if err != nil || len(records.Snapshots) == 0 {
		return err
	}
	images, err := c.pathsOf(definition)
	if err != nil {
		return err
	}
	var errVariables error
	if !slices.ContainsFunc(images, func(f File) bool { return !f.ReadOnly && definition.isLocal(f) }) { // or else the file itself is copied
		errVariables = records.checkNoneInVariables(disk.IsLocal)
	}
	return Obstacles(records.checkFilesFollow(domain.Name, images), errVariables)
}
