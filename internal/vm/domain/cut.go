package domain

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file ends the stream of an attempt that has failed, without giving the guest another disk.
//
// QEMU pauses the guest, waits for libvirt's word to go on, and then lets go of its disks. If its migration
// fails after that, it opens them again by their paths, and runs the guest at once. So while a path leads to
// another file, a migration is either cancelled before that word, or QEMU's process is stopped until the file is back.

// watchDisks aborts the attempt if a disk is replaced.
func (k *domainKeeper) watchDisks(s *sending, n note) {
	for wait.For(s.ctx, diskCheckInterval) {
		if replaced := n.Disks.CheckUnchanged(); replaced != nil {
			k.update(func() {
				if k.sending == s {
					k.abortSending(replaced)
				}
			})
		}
	}
}

// cutStream returns when QEMU can write no more. The keeper's share in the stream keeps it whole until then.
func (k *domainKeeper) cutStream(s *sending, n note) {
	defer k.update(func() { k.cutting = nil })
	defer s.stream.Close()
	defer shutDown(s.stream) // a QEMU that is stuck on it would not hear libvirt
	defer k.update(func() { s.stops.streamIsCut = !s.stops.halted && s.performing.Err() == nil })
	k.askWhoStopped(s, n.handle())
	k.update(func() {
		if s.stops.halted {
			k.putFramesBack()
		}
	})
	var looking, asking sync.Mutex // or calls would pile up at storage or a libvirt that is late
	check := func() error {
		if !looking.TryLock() {
			return errors.New("the storage has yet to answer")
		}
		defer looking.Unlock()
		return n.Disks.CheckUnchanged()
	}
	for !hasSucceeded(inBackground(check), diskCheckWait) {
		if status, _ := s.daemon.Status(n.handle()); status != libvirt.Running {
			k.stopUntilDisksAreBack(n)
			return
		}
		if cancelBeforePause(s, n, &asking) || !wait.For(s.performing, redialInterval) {
			return
		}
	}
}

// stopUntilDisksAreBack leaves it to callOff to let QEMU go on.
func (k *domainKeeper) stopUntilDisksAreBack(n note) {
	for k.signal(unix.SIGSTOP) == nil && n.Disks.CheckUnchanged() != nil {
		time.Sleep(redialInterval)
	}
}

// cancelBeforePause reports whether it has. QEMU's sending thread stands still meanwhile, and libvirt gives
// its word only to a guest that it knows to be paused.
func cancelBeforePause(s *sending, n note, asking *sync.Mutex) (cancelled bool) {
	n.QEMU.holdSender(func() {
		if !asking.TryLock() {
			return
		}
		// QEMU answers nothing if the thread has its main lock, and the cancel would then come too late.
		answer := inBackground(func() error {
			defer asking.Unlock()
			_, err := s.daemon.DomainMigrateGetMaxDowntime(n.handle(), 0)
			return err
		})
		if !hasSucceeded(answer, senderHold) {
			return
		}
		if status, _ := s.daemon.Status(n.handle()); status == libvirt.Running {
			cancelled = s.daemon.DomainAbortJob(n.handle()) == nil
		}
	})
	return cancelled
}

// inBackground returns a channel that takes the call's error.
func inBackground(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func hasSucceeded(result <-chan error, limit time.Duration) bool {
	select {
	case err := <-result:
		return err == nil
	case <-time.After(limit):
		return false
	}
}
