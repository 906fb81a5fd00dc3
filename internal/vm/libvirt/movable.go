package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
)

// This file asks libvirt, before anything is copied, whether a domain can leave its host.

// CheckMovable names every reason why Begin would fail, and opens no job. It takes the domain's live definition.
func (c *Conn) CheckMovable(domain virt.Domain, definition *Definition) error {
	// libvirt's own trial would only repeat these two, and without their cures.
	refusal := Obstacles(definition.CheckMovable(), c.checkAwake(domain))
	if refusal == nil {
		refusal = c.tryBegin(domain)
	}
	return Obstacles(refusal, c.checkRecords(domain))
}

// tryBegin has libvirt make its own checks. It has no objection while the domain has a job, which
// may well be a move of Ferry's, since libvirt would wait for that to end.
func (c *Conn) tryBegin(domain virt.Domain) error {
	if busy, err := c.HasJob(domain); err != nil || busy {
		return err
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

// checkRecords fails if libvirt keeps records of the domain that a move would not carry.
func (c *Conn) checkRecords(domain virt.Domain) error {
	snapshots, snapshotsErr := c.DomainSnapshotNum(domain, 0)
	if snapshots > 0 {
		snapshotsErr = fmt.Errorf("%s has snapshots, whose records would stay behind on its host; delete them with `virsh snapshot-delete`", domain.Name)
	}
	_, checkpoints, checkpointsErr := c.DomainListAllCheckpoints(domain, 0, 0)
	if checkpoints > 0 {
		checkpointsErr = fmt.Errorf("%s has checkpoints, whose records a move would lose; delete them with `virsh checkpoint-delete`, and make its next backup a full one", domain.Name)
	}
	return Obstacles(snapshotsErr, checkpointsErr)
}
