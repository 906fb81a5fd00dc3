package libvirt

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	virt "github.com/digitalocean/go-libvirt"
)

// This file keeps the daemon from undoing a `virsh suspend` that comes during a move.
//
// Begin notes that the guest runs, and the daemon then resumes it after any failure, whoever has
// stopped it. QEMU needs no such help: it resumes just those guests that it has stopped itself.

// ForgetThatGuestRuns makes the daemon forget that the guest was running, so that the daemon does
// not resume the guest after a failure. The only way is to end the job that Begin has opened, with
// a Perform that fails. The next Perform opens a job again, and other commands can run in between:
// see CheckUnchanged.
func (c *Conn) ForgetThatGuestRuns(domain virt.Domain, cookie []byte) error {
	if err := c.perform(domain, cookie, "/proc/ferry-means-this-to-fail", migration); !errors.As(err, new(virt.Error)) {
		return fmt.Errorf("%w: %v", ErrNoAnswer, err)
	}
	return nil
}

// CheckUnchanged fails unless an offer still describes the domain. It takes the address of this host's agent.
func (c *Conn) CheckUnchanged(domain virt.Domain, agent netip.Addr, offer Offer) error {
	// Of Begin's refusals, only this one does not show in a definition, and Perform repeats none.
	// QEMU lists a job until the daemon has seen to its end, which waits for the move's own job.
	jobs, err := c.blockJobs(domain)
	if err != nil {
		return err
	}
	if len(jobs) > 0 {
		return fmt.Errorf("a block job was started during the move of %s; see `virsh blockjob`", domain.Name)
	}
	now, err := c.describe(domain, agent, Offer{Running: offer.Running, OwesReboot: offer.OwesReboot})
	if err == nil && !offer.DescribesSame(now) {
		return ErrEdited
	}
	return err
}

// WasResumedByFailure reports whether the guest runs because the daemon has ended a failed move.
func (c *Conn) WasResumedByFailure(domain virt.Domain) (bool, error) {
	state, reason, err := c.DomainGetState(domain, 0)
	return virt.DomainState(state) == virt.DomainRunning && virt.DomainRunningReason(reason) == virt.DomainRunningMigrationCanceled, err
}

// TakeBack reactivates the disks of a guest that QEMU has sent. QEMU does that only when it resumes
// the guest, so TakeBack resumes the guest, and stops it again at once unless keepRunning is set.
// It does not wait for libvirt's job to end.
func (c *Conn) TakeBack(domain virt.Domain, keepRunning bool) error {
	if err := c.askQEMU(domain, `{"execute": "cont"}`, new(struct{})); err != nil || keepRunning {
		return err
	}
	return c.askQEMU(domain, `{"execute": "stop"}`, new(struct{}))
}

// unsent has a file for each moving domain whose migration cannot have completed. QEMU resumes such a
// guest by itself if it has stopped it. The hook knows this path too, and keeps a daemon that restarts from doing so.
const unsent = "/run/libvirt/ferry-unpausable"

// NoteUnsent says whether a daemon that restarts must leave a paused domain as it is.
func NoteUnsent(name string, is bool) error {
	path := filepath.Join(unsent, name)
	if !is {
		return os.RemoveAll(path)
	}
	return errors.Join(os.MkdirAll(unsent, 0o700), os.WriteFile(path, nil, 0o600))
}
