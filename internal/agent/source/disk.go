package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A diskCheck has the destination prove that it has the very disk that the VM is writing,
// and that the disk works there. That is done before anything is copied, and again just
// before each pause. A nil diskCheck is for a VM without a disk.
type diskCheck struct {
	vm       *keeper.Copy
	link     *stream.Link
	to       string
	identity []byte
	files    *localFiles

	askedAt  time.Time // zero unless an answer is awaited
	passedAt time.Time // zero unless the destination has its disk open
}

// checkDisk makes the first check, and readies the VM's disk for write tracking. The caller
// must end that with endDiskTracking.
func (m *Outbound) checkDisk() (*diskCheck, error) {
	vm := m.vm.Keeper()
	if !vm.HasDisk() {
		return nil, nil
	}
	policy := m.progress.grant().PolicyFor(m.spec.Policy)
	if err := vm.PrepareTracking(m.copying, policy.MaxSilence); err != nil {
		return nil, err
	}
	identity, err := m.diskIdentity()
	if err == nil && m.files != nil {
		identity, err = disk.AsCopied(identity)
	}
	if err == nil {
		err = m.files.follow()
	}
	if err != nil {
		return nil, err
	}
	d := &diskCheck{vm: vm, link: m.peer.link, to: m.move.To, identity: identity, files: m.files}
	d.ask(0)
	_, err = d.awaitAnswer(m.copying, limits.DiskCheck)
	return d, err
}

func (m *Outbound) diskIdentity() ([]byte, error) {
	status, err := m.vm.Keeper().DiskStatus()
	if err != nil {
		return nil, err
	}
	return disk.ForMove(status.Identity, m.move.ID)
}

// checkDiskUnwritten asks the storage whether a released copy may run again, whatever an operator believes.
func (m *Outbound) checkDiskUnwritten(ctx context.Context) error {
	if kept := m.vm.Domain(); kept != nil {
		_, err := m.checkDiskIsLive()
		return cmp.Or(err, kept.CheckDisksUnwritten(ctx))
	}
	if m.spec.Guest.Disk == "" {
		return nil
	}
	if labelled, err := m.checkDiskIsLive(); labelled {
		return err
	}
	identity, err := m.diskIdentity()
	if err != nil {
		return err
	}
	return disk.CheckUnwritten(m.host.GuestDirs, m.spec.Guest.Disk, identity)
}

func (m *Outbound) endDiskTracking() {
	_ = m.vm.Keeper().EndTracking() // a keeper that is gone has no disk, and a stuck one will hear of it later
}

// passedJustNow asks the destination if need be, and waits only a moment for its answer.
func (d *diskCheck) passedJustNow(ctx context.Context) (bool, error) {
	if d == nil {
		return true, nil
	}
	if ready, err := d.files.readyToPause(); !ready {
		return false, err
	}
	if time.Since(d.passedAt) < diskCheckLifetime {
		return true, nil
	}
	if d.askedAt.IsZero() {
		d.ask(diskLease)
	}
	passed, err := d.awaitAnswer(ctx, diskPollTime)
	if passed {
		d.passedAt = time.Now()
	}
	return passed, err
}

// spend is for a pause, after which the destination may close its disk.
func (d *diskCheck) spend() {
	if d != nil {
		d.passedAt = time.Time{}
	}
}

func (d *diskCheck) ask(lease time.Duration) {
	d.askedAt = time.Now()
	d.link.Send(stream.Message{Disk: &stream.DiskCheck{Identity: d.identity, Lease: lease}})
}

func (d *diskCheck) awaitAnswer(ctx context.Context, limit time.Duration) (passed bool, err error) {
	timeout := time.NewTimer(limit)
	defer timeout.Stop()
	for {
		select {
		case message, ok := <-d.link.In:
			switch {
			case !ok:
				return false, lostDestination(d.to, context.Cause(d.link.Broken()))
			case message.Disk == nil: // a late word about an earlier pause
				continue
			case message.Reason != "":
				return false, destinationError{fmt.Errorf("%s cannot use the VM's disk: %s", d.to, message.Reason)}
			}
			d.askedAt = time.Time{}
			return true, nil
		case <-timeout.C:
			if time.Since(d.askedAt) < limits.DiskCheck {
				return false, nil
			}
			return false, destinationError{errors.New(d.to + " has not said whether it can use the VM's disk")}
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	}
}

// blame adds the storage to the reason for giving a move up, if the last pause waited for it.
func (d *diskCheck) blame(reason error) error {
	if d == nil {
		return reason
	}
	status, err := d.vm.DiskStatus()
	if err != nil || status.WaitedInPause < diskPollTime {
		return reason
	}
	return fmt.Errorf("%w; the last pause waited %v for the storage of the disk %s, to note the new clusters that the guest had written (a raw or preallocated image has none)",
		reason, status.WaitedInPause.Round(time.Millisecond), d.vm.Spec().Guest.Disk)
}
