package qemu

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// The guest never hears of an error from its storage, since its file systems would give up
// writes that they had accepted. QEMU stops the guest and keeps the request, and the keeper
// has it try again for as long as it takes.

// faults is what QEMU has said of the storage's errors.
type faults struct {
	halted  bool // a request has failed since the guest last resumed
	retryAt time.Time

	ruined      bool // QEMU has given the image up for good
	mayBeRuined bool // QEMU has refused to resume the guest, perhaps for that reason

	count        int // of spells, each of which may have many errors
	what         string
	since, until time.Time // the first and the last error of the latest spell
}

func (f *faults) note(e Event) {
	now := time.Now()
	f.halted = true
	if strings.EqualFold(e.Reason, disk.Returned.Error()) {
		return
	}
	f.record(e.Operation, e.Reason, now)
	f.retryAt = now.Add(min(max(now.Sub(f.since), firstDiskRetry), lastDiskRetry))
}

func (f *faults) record(operation, reason string, at time.Time) {
	if at.Before(f.until) {
		return
	}
	if at.Sub(f.until) > faultLifetime {
		f.count++
		f.since = at
	}
	f.what = fmt.Sprintf("a %s failed: %s", operation, reason)
	f.until = at
}

// current is empty unless the storage has failed so lately that it may be failing still.
func (f *faults) current() string {
	if f.ruined {
		return errRuined.Error()
	}
	if time.Since(f.until) > faultLifetime {
		return ""
	}
	return f.what
}

var errRuined = errors.New("the guest's qcow2 image is damaged, and QEMU has given it up; stop the VM with --force if it runs, and repair the image with qemu-img check -r all")

// checkImage must pass before a switch, since QEMU aborts if it is told to reopen an image
// that it has given up.
func (d *driver) checkImage() error {
	d.monitor.HearEvents()
	if d.faults.mayBeRuined {
		d.faults.mayBeRuined = false
		d.faults.ruined = d.faults.ruined || errors.As(d.checkDiskLoaded(), new(Refusal))
	}
	if d.faults.ruined {
		return errRuined
	}
	return nil
}

// EventFd is QEMU's monitor.
func (d *driver) EventFd() int { return int(d.monitor.socket.Fd()) }

// tendDisk keeps the disk on its fastest path, and has failed requests tried again.
func (d *driver) tendDisk() (next time.Duration) {
	if d.disk == nil {
		return fleet.Forever
	}
	next = d.tendRoute()
	d.monitor.HearEvents()
	// Until QEMU has said STOP, a cont would only cancel the stop, and retry nothing.
	if !d.faults.halted || d.stopped.IsZero() {
		return next
	}
	if wait := time.Until(d.faults.retryAt); wait > 0 {
		return min(next, wait)
	}
	if d.contIfStopped() != nil {
		d.faults.retryAt = time.Now().Add(lastDiskRetry)
	}
	return 0 // to hear what came with the answer
}
