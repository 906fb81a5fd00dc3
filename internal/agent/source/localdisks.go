package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file copies the VM's files that the destination lacks: its local disks, and its read-only
// images.

// All of these are guesses.
const (
	// flushInterval is the time between two rounds of sending a disk's new writes. A prepared move
	// waits for flushAheadInterval as well.
	flushInterval      = 20 * time.Millisecond
	flushAheadInterval = time.Second

	// A pause may follow a round only if the round took at most flushShare of max_silence.
	flushShare = 0.25

	// leaveLifetime is how long before a pause the destination's drive may last have taken a write.
	leaveLifetime = 2 * time.Second

	// catchUpLimit is how long a move that is otherwise ready waits for such a round.
	catchUpLimit = 30 * time.Second

	// Meanwhile a domain's log is focused on each qcow2 image that has largeTables. With the default clusters,
	// that is an image with 8 GiB of data. Rounds that focus by reading every table are at least focusInterval apart.
	focusInterval = time.Second
	largeTables   = fleet.MiB
)

// localFiles copies one move's local disks. It is nil for a move that copies no disk.
type localFiles struct {
	*localdisk.Outgoing
	move *Outbound

	roundBegan  atomic.Pointer[time.Time] // nil between rounds
	roundTook   atomic.Int64
	behindSince time.Time // zero unless a pause is waiting for the disk
	leftAt      time.Time // of the last Leave

	// These fields are for a domain. Once the keeper may seal QEMU, no round may ask QEMU anything.
	qemu      *libvirt.WriteLog
	asking    sync.Mutex // held for a round
	inPause   atomic.Bool
	allowSeal func()
	isAwaited atomic.Bool // a pause is waiting for a quick round
	nextFocus time.Time

	hasFlushed bool // the last round had QEMU flush, so it says nothing of how quick the next can be
}

// copyLocalFiles makes the first copy of the files that the destination lacks. It comes before the
// destination stages the VM, because staging opens those files.
func (m *Outbound) copyLocalFiles() error {
	if m.host.Disks == nil {
		return nil
	}
	if err := m.awaitLiveDisk(); err != nil { // first, since a guest's files have their real names only then
		return err
	}
	set, err := m.host.LocalFiles(m.copying, m.vm)
	m.localImages = map[string]os.FileInfo{}
	for _, f := range set.Files {
		if f.Closed {
			m.closedDisks = append(m.closedDisks, f.Path)
		} else if !f.ReadOnly {
			m.localDisks = append(m.localDisks, f.Path)
		} else if status, err := os.Stat(f.Path); err == nil { // or else the copy fails too
			m.localImages[filepath.Clean(f.Path)] = status
		}
	}
	if err == nil && !set.HasDisk() && m.vm.Domain() != nil {
		err = m.host.Disks.Forget(set.ID)
	}
	if err != nil || len(set.Files) == 0 {
		return err
	}
	order := localdisk.Order{Move: m.move.ID, To: m.peer.to, Rate: m.progress.grant().Path}
	outgoing, err := m.host.Disks.Begin(m.copying, set, order, uint64(m.permit.Serial))
	if outgoing == nil {
		if set.HasDisk() { // its profile has counted the files
			m.progress.update(func(p *Progress) { p.goal = max(p.goal-set.Allocated(), 1) })
		}
		if refused, is := errors.AsType[localdisk.Refusal](err); is {
			return destinationError{refusal{fmt.Sprintf("%s cannot take the local disks of %s: %v", m.move.To, m.spec.Name, refused)}}
		}
		return m.blameForFiles(err)
	}
	files := &localFiles{Outgoing: outgoing, move: m}
	if outgoing.HasDisk() {
		m.files = files
	} else {
		defer outgoing.End(false)
	}
	if err := m.progress.awaitAt(m.copying, control.Staged, &m.stats, func(p Progress) bool { return p.Grant.Rate > 0 }); err != nil {
		return err
	}
	m.progress.update(func(p *Progress) { p.Stage, p.AtDrive = control.Copying, true })
	go files.keepToGrant()
	ctx, endReports := context.WithCancel(m.copying)
	reported := make(chan struct{})
	go func() {
		defer close(reported)
		files.reportProgress(ctx, set.Allocated())
	}()
	err = outgoing.Copy(m.copying)
	endReports()
	<-reported
	m.stats.DiskSent, m.diskWire = outgoing.Sent()
	return m.blameForFiles(err)
}

// awaitLiveDisk gives the labels of the VM's last move a moment to settle.
func (m *Outbound) awaitLiveDisk() error {
	ctx, cancel := context.WithTimeout(m.copying, catchUpLimit)
	defer cancel()
	return wait.Until(ctx, func() error {
		known, _ := m.host.Disks.Find(m.spec.DisksID())
		if known.Label.State == handover.DiskArrived {
			return known.Stranded()
		}
		err := m.host.Disks.TakeBack(known.ID, known.Label.Move)
		if known, _ = m.host.Disks.Find(known.ID); known.Label.MayBoot() && known.Linked {
			return nil // the next log removes whatever the last has left
		}
		return err
	})
}

func (m *Outbound) blameForFiles(err error) error {
	if localdisk.IsPeersFault(err) {
		return destinationError{fmt.Errorf("copy the local disks of %s: %w", m.spec.Name, err)}
	}
	return err
}

func (f *localFiles) keepToGrant() {
	_ = f.move.progress.await(f.move.copying, func(p Progress) bool { // until the move ends
		f.Limit(max(p.Grant.Rate, p.Grant.Path*leastShareOfPath))
		return false
	})
}

// reportProgress updates the move's progress while the files are copied. The goal includes the
// whole size of a guest's files, so blocks that the destination already had are subtracted from it.
func (f *localFiles) reportProgress(ctx context.Context, size fleet.Bytes) {
	began, _ := f.move.progress.read()
	if !f.HasDisk() {
		began.goal += size
	}
	for done, goesOn := fleet.Bytes(0), true; goesOn; {
		goesOn = wait.For(ctx, superviseEvery)
		before := done
		done = min(f.Read(), size)
		sent, _ := f.Sent()
		f.move.progress.update(func(p *Progress) {
			p.Sent, p.ofFiles, p.goal = sent, sent, max(began.goal-done+sent, 1)
			p.Rate, p.Left = (done - before).Per(superviseEvery), max(p.goal-sent, 0)
		})
	}
}

// follow starts sending the disks' new writes to the destination, until the move ends. For one of
// Ferry's own guests, the keeper must already be serving the disk.
func (f *localFiles) follow() error {
	if f == nil {
		return nil
	}
	m := f.move
	log, err := f.openLog()
	if err == nil {
		err = f.Follow(m.copying, log)
	}
	if err != nil {
		return m.blameForFiles(err)
	}
	f.roundTook.Store(int64(fleet.Forever))
	go func() {
		for m.copying.Err() == nil {
			if f.awaitOtherDisks(); m.copying.Err() != nil {
				return
			}
			if err := f.round(false); err != nil {
				m.giveUp(m.blameForFiles(err))
			}
			preparing, stop := m.progress.while(m.copying, Progress.preparing)
			wait.For(preparing, flushAheadInterval)
			stop()
			wait.For(m.copying, flushInterval)
		}
	}()
	return nil
}

func (f *localFiles) openLog() (_ localdisk.Log, err error) {
	kept := f.move.vm.Domain()
	if kept == nil {
		return localdisk.KeepersLog(f.move.vm.Keeper().TakeDiskWrites), nil
	}
	f.qemu, err = kept.LogWrites(f.move.copying, f.Paths())
	return func() ([][]int64, error) {
		blocks, err := f.qemu.Take()
		if err == nil && f.inPause.Load() {
			f.allowSeal()
		}
		return blocks, err
	}, err
}

// awaitOtherDisks keeps a round from stopping a domain whose shared storage has stalled. No pause begins meanwhile.
func (f *localFiles) awaitOtherDisks() {
	if f.qemu == nil {
		return
	}
	f.asking.Lock()
	probe := f.qemu.Probe()
	f.asking.Unlock()
	f.roundBegan.Store(new(time.Now()))
	probe()
	f.roundBegan.Store(nil)
}

// round sends and flushes the new writes.
func (f *localFiles) round(underNewJob bool) error {
	f.asking.Lock()
	defer f.asking.Unlock()
	if f.inPause.Load() {
		return nil
	}
	began := time.Now()
	f.roundBegan.Store(&began)
	var err error
	followsFlush := f.hasFlushed
	switch f.hasFlushed = false; {
	case f.qemu == nil:
	case !underNewJob && f.qemu.IsFocused():
		if f.isAwaited.Load() && !followsFlush && time.Duration(f.roundTook.Load()) > f.allowedRound() {
			f.hasFlushed, err = true, f.qemu.Refocus(largeTables)
		}
	case underNewJob && f.qemu.IsFocused() || f.isAwaited.Load() && began.After(f.nextFocus):
		defer func() { f.nextFocus = time.Now().Add(max(focusInterval, time.Since(began))) }()
		f.hasFlushed, err = true, f.qemu.Focus(largeTables)
	}
	if err == nil {
		err = f.Flush(f.move.ctx, true)
	}
	f.roundTook.Store(int64(time.Since(began)))
	if f.roundBegan.Store(nil); err != nil {
		return err
	}
	if f.qemu == nil || f.inPause.Load() {
		return nil
	}
	return f.qemu.Tidy(f.move.progress.grant().Mode != control.Prepare)
}

// expectMigration fails unless the domain still has the local disks and images with which its move began.
// libvirt's migration job prevents later changes.
func (m *Outbound) expectMigration(g *migration) error {
	var now []string
	for _, file := range g.offer.Files {
		if file.Local {
			now = append(now, filepath.Clean(file.Path))
		}
	}
	if m.host.Disks != nil && (!slices.Equal(now, m.localDisks) || slices.ContainsFunc(g.offer.ReadOnlyFiles, m.isNewImage)) {
		return fmt.Errorf("the local disks of %s were changed during its move", m.spec.Name)
	}
	if m.files == nil {
		return nil
	}
	if err := m.checkKeepsClosedDisks(); err != nil {
		return err
	}
	m.files.allowSeal = g.AllowSeal
	m.files.resumeRounds()
	return m.blameForFiles(m.files.round(true))
}

// checkKeepsClosedDisks fails unless the disks that the move has copied for the domain's next boot
// are still that boot's, and no other domain's.
func (m *Outbound) checkKeepsClosedDisks() error {
	if len(m.closedDisks) == 0 {
		return nil
	}
	set, err := m.host.LocalFiles(m.copying, m.vm)
	var now []string
	for _, f := range set.Files {
		if f.Closed {
			now = append(now, f.Path)
		}
	}
	if err == nil && !slices.Equal(now, m.closedDisks) {
		return fmt.Errorf("the local disks of the next boot of %s were changed during its move", m.spec.Name)
	}
	return err
}

// isNewImage reports whether a local, read-only image has been attached or written since the move
// copied such images. The destination would refuse the domain for good, whereas a new attempt copies the image.
func (m *Outbound) isNewImage(image libvirt.File) bool {
	before, known := m.localImages[filepath.Clean(image.Path)]
	if image.Drive == "" {
		return false
	}
	now, err := os.Stat(image.Path)
	return err != nil || !known || !localdisk.IsUnchanged(before, now)
}

func (f *localFiles) resumeRounds() {
	if f.inPause.Load() {
		f.roundTook.Store(int64(fleet.Forever))
		f.inPause.Store(false)
	}
}

// awaitReady waits until readyToPause holds. A domain's move uses it.
func (f *localFiles) awaitReady(ctx context.Context) error {
	if f == nil {
		return nil
	}
	defer f.isAwaited.Store(false)
	for {
		if ready, err := f.readyToPause(); ready || err != nil || ctx.Err() != nil {
			return err
		}
		f.isAwaited.Store(!f.behindSince.IsZero())
	}
}

// allowedRound is the longest round that a pause may follow.
func (f *localFiles) allowedRound() time.Duration {
	return time.Duration(flushShare * float64(f.move.progress.grant().PolicyFor(f.move.spec.Policy).MaxSilence))
}

// readyToPause reports whether the disk's last writes would fit in a pause. It waits a moment if not.
func (f *localFiles) readyToPause() (bool, error) {
	if f == nil {
		return true, nil
	}
	m := f.move
	took, allowed := time.Duration(f.roundTook.Load()), f.allowedRound()
	if began := f.roundBegan.Load(); began != nil {
		took = max(took, time.Since(*began))
	}
	switch {
	case took <= allowed && time.Since(f.leftAt) > leaveLifetime:
		isFirst, began := f.leftAt.IsZero(), time.Now()
		err := f.leave()
		return err == nil && !isFirst && time.Since(began) <= allowed, m.blameForFiles(err)
	case took <= allowed:
		f.behindSince = time.Time{}
		return true, nil
	case f.behindSince.IsZero():
		f.behindSince = time.Now()
	case time.Since(f.behindSince) > catchUpLimit:
		return false, fmt.Errorf("for %v, the new writes to the local disk of %s have taken over %v to reach the drive of %s, so no pause would keep its max_silence; raise that, or move the VM when it writes less",
			catchUpLimit, m.spec.Name, allowed, m.move.To)
	}
	wait.For(m.copying, diskPollTime)
	return false, context.Cause(m.copying)
}

// flushInPause sends the disks' last writes. After an error the VM runs again.
//
// A domain's destination reads its disks only when it resumes the guest. So there the flush runs while
// the destination loads the devices, and the source waits for it before it lets go.
func (f *localFiles) flushInPause(last *lastPass) error {
	if f == nil {
		return nil
	}
	if f.qemu != nil {
		flushed, earlier := sync.OnceValue(f.flushLast), *last
		go func() { _ = flushed() }() // the handover asks again
		last.checked = func() error { return cmp.Or(earlier.awaitCheck(), flushed()) }
	} else if err := f.flushLast(); err != nil {
		defer f.move.noteCalledOff(last.pausedAt)
		return last.abandon(err, f.move.vm.CallOffPause)
	}
	return nil
}

func (f *localFiles) flushLast() error {
	f.asking.Lock()
	defer f.asking.Unlock()
	f.inPause.Store(f.qemu != nil)
	err := f.Flush(f.move.copying, false)
	if err == nil && f.leftAt.IsZero() { // QEMU has chosen its own time
		err = f.leave()
	}
	return f.move.blameForFiles(err)
}

func (f *localFiles) leave() error {
	err := f.Leave(f.move.copying)
	f.leftAt = time.Now()
	return err
}

// abandon lets the VM run again once the check of its paused memory has ended. The check would take
// any later write for one that tracking has missed, and the VM would never be moved again.
func (l lastPass) abandon(failure error, callOffPause func() error) error {
	return errors.Join(l.missedWriteOr(failure), callOffPause())
}

// endLocalFiles ends the copying of local disks, and settles their labels. It comes before the
// move's last report, so that the next move finds the labels settled.
func (m *Outbound) endLocalFiles(outcome trace.Outcome) {
	if m.files != nil {
		m.giveUp(errors.New("the move has ended")) // which ends the rounds
		m.files.End(outcome == trace.Moved)
		m.stats.DiskSent, m.diskWire = m.files.Sent()
		m.files.asking.Lock()
		defer m.files.asking.Unlock()
		if m.files.qemu != nil {
			m.files.qemu.Close()
		}
	}
	if outcome == trace.Aborted || outcome == trace.Refused {
		if err := m.host.Disks.TakeBack(m.spec.DisksID(), m.move.ID); err != nil {
			m.log.Warn("cannot take the VM's disk back yet", "error", err)
		}
	}
}

// checkDiskIsLive fails if the VM's disk has a label on this host that is not live. labelled
// reports whether the disk has a label here at all.
func (m *Outbound) checkDiskIsLive() (labelled bool, err error) {
	known, _ := m.host.Disks.Find(m.spec.DisksID())
	if label := known.Label; label.State != "" && !label.MayBoot() {
		err = fmt.Errorf("the copy of its disk on %s is %v, so the paused memory may not match the true disk; see `ferry recover --help`", m.move.From, label)
	}
	return known.Label.State != "", err
}
