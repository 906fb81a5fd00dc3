package disk

import (
	"errors"
	"math"
	"time"
)

// A hold is one spell in which new requests wait.
type hold struct {
	began, ends time.Time
	onTrial     bool // see TryHold

	// What the storage said once it had answered the earlier requests.
	surveyed bool
	tables   tables
	size     int64
	err      error
}

// Hold makes new requests wait, while the guest runs on. It waits up to limit for the
// earlier ones to finish and for the tables to be read, and returns a Busy error if that
// is not done. The hold ends with Return, Release or FixSize, or once a further lease has passed.
func (d *Disk) Hold(limit, lease time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hold != nil {
		d.hold.onTrial = false
	}
	return d.awaitHold(limit, lease)
}

// awaitHold is Hold, for a caller that has the mutex.
func (d *Disk) awaitHold(limit, lease time.Duration) error {
	if d.hold == nil {
		d.beginHold(new(hold))
	}
	h := d.hold
	began := time.Now()
	h.ends = began.Add(limit + lease)
	time.AfterFunc(limit+lease, d.endLapsedHold)

	timeout := time.AfterFunc(limit, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.changed.Broadcast()
	})
	defer timeout.Stop()
	for d.active > 0 || !h.surveyed || d.hold != h {
		if waited := time.Since(began); waited >= limit && d.active == 0 {
			return Busy{Path: d.path, For: waited}
		} else if waited >= limit {
			return Busy{Path: d.path, For: time.Since(d.progress)}
		}
		d.changed.Wait()
	}
	if h.err != nil {
		d.endHold()
	}
	return h.err
}

func (d *Disk) beginHold(h *hold) {
	h.began = time.Now()
	d.hold = h
	go d.survey(h)
}

// Holding reports whether new requests wait.
func (d *Disk) Holding() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.hold != nil
}

// survey reads the tables as soon as no write can change them.
func (d *Disk) survey(h *hold) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.hold == h && (d.surveying || d.writing > 0 && d.layers[0].Format == Qcow2) {
		d.changed.Wait()
	}
	if d.hold != h {
		return
	}
	c := d.chain
	d.surveying = true
	trial := d.countActive()
	d.mu.Unlock()

	stillNoted := d.unwritten.remove(c.lockFile) // a switch or a move may follow
	found, err := c.readTables()
	size, noSize := c.top().currentSize()

	d.mu.Lock()
	h.surveyed, h.tables, h.size, h.err = true, found, size, errors.Join(stillNoted, err, noSize)
	d.surveying = false
	d.countFinished(trial)
	d.changed.Broadcast()
}

// Release ends a hold before its lease has passed.
func (d *Disk) Release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.endHold()
}

func (d *Disk) endLapsedHold() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hold != nil && !time.Now().Before(d.hold.ends) {
		d.endHold()
	}
}

func (d *Disk) endHold() {
	d.hold = nil
	d.changed.Broadcast()
}

// Return begins a pause, which lasts until Resumed. It sends held and new requests back to
// QEMU for as long as stop runs, because QEMU does not finish stopping a guest until each of
// its requests has an answer.
func (d *Disk) Return(stop func() error) error {
	d.mu.Lock()
	d.tables = nil
	if d.hold != nil && d.hold.err == nil {
		d.tables = d.hold.tables
	}
	d.trials.firstFailure = never
	d.returning = true
	d.paused = true
	d.resuming = false
	d.waitedInPause = 0
	d.endHold()
	d.mu.Unlock()

	err := stop()

	d.mu.Lock()
	defer d.mu.Unlock()
	d.returning = false
	return err
}

// WaitedInPause is how long the storage had work to do in the latest pause.
func (d *Disk) WaitedInPause() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waitedInPause
}

// Resumed says that the guest runs.
func (d *Disk) Resumed() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.paused = false
	d.tables = nil
}

// FixSize ends a hold that is ready, and reports false if that has lapsed. Until UnfixSize,
// a write that would lengthen the image is returned. QEMU notes a file's length as it opens
// it, and would take all that the keeper wrote beyond that for zeros.
func (d *Disk) FixSize() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hold == nil || !d.hold.surveyed {
		return false
	}
	if d.layers[0].Format == Qcow2 {
		d.writeLimit = d.hold.size
	}
	d.endHold()
	return true
}

// UnfixSize lets the image grow again.
func (d *Disk) UnfixSize() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writeLimit = math.MaxInt64
}
