package qemu

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file is QEMU's own migration, which carries the guest's ROMs and then its devices.
//
// Setting a migration up takes longer than saving the devices, and under KVM it grows with the
// guest's memory: QEMU starts its own dirty log. So the migration begins before the pause, into a
// socket that the keeper does not read. The ROMs do not fit in the socket, so QEMU waits there
// and leaves the guest running. The keeper reads on only once it has stopped the guest.

// openStream gives QEMU the socket for a new migration.
func (d *driver) openStream() error {
	d.closeStream()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), "devices"), os.NewFile(uintptr(ends[1]), "devices")
	defer theirs.Close()
	unix.SetsockoptInt(ends[0], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, incomingBuffer)
	err = unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, outgoingBuffer)
	if err == nil {
		err = d.monitor.Run(Command{Name: "getfd", Arguments: Object{"fdname": "devices"}, File: theirs})
	}
	if err != nil {
		ours.Close()
		return err
	}
	d.stream = ours
	return nil
}

// beginMigration has QEMU "migrate" or "migrate-incoming" through a new stream.
func (d *driver) beginMigration(verb string) error {
	if err := d.openStream(); err != nil {
		return err
	}
	d.migration = "setup"
	err := d.monitor.Run(Command{Name: verb, Arguments: Object{"uri": "fd:devices"}})
	if errors.As(err, new(Refusal)) {
		d.migration = "failed"
	}
	return err
}

func (d *driver) closeStream() {
	if d.stream != nil {
		d.stream.Close()
	}
	d.stream = nil
}

// prepareMigration begins the migration of a guest that runs, and reports whether QEMU has
// set it up. The migration is cancelled unless a pause follows within the lease.
func (d *driver) prepareMigration(lease time.Duration) (ready bool) {
	defer func() { d.leaseEnds = time.Now().Add(lease) }()
	if !d.migrating() && d.beginMigration("migrate") != nil {
		return true // SaveDevices tries again, and reports what is wrong
	}
	if d.migration == "setup" {
		ipc.Await(int(d.monitor.socket.Fd()), time.Now().Add(setupPollTime))
		d.monitor.HearEvents()
	}
	return d.migration != "setup"
}

// tendMigration cancels a migration whose pause has not come, once the storage has answered. It
// says when to call it again.
func (d *driver) tendMigration() time.Duration {
	if !d.migrationWaits() {
		return fleet.Forever
	}
	if left := time.Until(d.leaseEnds); left > 0 {
		return left
	}
	// As a migration ends, QEMU waits for the guest's disk requests, and the guest stands still.
	if d.disk != nil && d.migrating() {
		if busy := new(disk.Busy); errors.As(d.disk.TryHold(patienceFor(d.route.maxSilence), holdLease), busy) {
			return min(busy.For/4, holdLease/2)
		}
		d.disk.Release()
	}
	err := d.endMigration()
	if err == nil && d.migrated { // so QEMU did not wait for the pause, and has stopped the guest
		err = d.cont()
	}
	if err != nil {
		d.leaseEnds = time.Now().Add(hypervisor.AnswerTimeout)
	}
	return 0
}

// migrationWaits reports whether a migration was begun ahead of a pause, and its stream has not been read.
func (d *driver) migrationWaits() bool { return !d.leaseEnds.IsZero() }

// endMigration cancels the migration if there is one.
func (d *driver) endMigration() error {
	if d.migrating() {
		if err := errors.Join(d.monitor.Run(Command{Name: "migrate_cancel"}), d.awaitMigration()); err != nil {
			return err
		}
	}
	d.closeStream()
	d.leaseEnds = time.Time{}
	return nil
}

// saveMigration lets the migration of a stopped guest run to its end.
func (d *driver) saveMigration(to io.Writer) error {
	d.leaseEnds = time.Time{}
	// QEMU cancels a migration itself if the guest's firmware changes the size of a ROM.
	if !d.migrating() {
		if err := d.beginMigration("migrate"); err != nil {
			return err
		}
	}
	socket := ipc.Descriptor(d.stream)
	for {
		ended := !d.migrating() // QEMU has written everything before it says so
		n, _, err := unix.Recvfrom(socket, d.streamBuffer[:], unix.MSG_DONTWAIT)
		switch {
		case n > 0:
			if _, err := to.Write(d.streamBuffer[:n]); err != nil {
				return err
			}
		case ended || err == nil: // the latter is the end of the stream
			return d.finishMigration()
		case !d.awaitStream(unix.POLLIN):
			return ErrNoAnswer
		}
	}
}

// loadMigration gives the rest of a file to the migration that a staged QEMU is waiting for.
func (d *driver) loadMigration(from io.Reader) error {
	socket := ipc.Descriptor(d.stream)
	for unsent := []byte(nil); d.migrating(); {
		if len(unsent) == 0 {
			n, _ := from.Read(d.streamBuffer[:])
			if n == 0 {
				break // QEMU notices if that was not all
			}
			unsent = d.streamBuffer[:n]
		}
		n, err := unix.SendmsgN(socket, unsent, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if err != nil && err != unix.EAGAIN {
			break // QEMU has read all that it wants
		}
		unsent = unsent[n:]
		if len(unsent) > 0 && !d.awaitStream(unix.POLLOUT) {
			return ErrNoAnswer
		}
	}
	_ = unix.Shutdown(socket, unix.SHUT_WR) // fails only if QEMU has closed its end
	return d.finishMigration()
}

// awaitStream waits for the stream, or for news from QEMU, and reports whether either came in time.
func (d *driver) awaitStream(event int16) bool {
	fds := []unix.PollFd{{Fd: int32(ipc.Descriptor(d.stream)), Events: event}, ipc.Readable(int(d.monitor.socket.Fd()))}
	came := ipc.PollFor(fds, hypervisor.AnswerTimeout)
	if fds[1].Revents != 0 {
		d.monitor.HearEvents()
	}
	return came
}

// finishMigration fails unless the migration ends well.
func (d *driver) finishMigration() error {
	if err := d.awaitMigration(); err != nil {
		return err
	}
	if d.migration != "completed" {
		return fmt.Errorf("QEMU's migration of device state has %s: QEMU said %q", d.migration, tail(d.stderr))
	}
	return nil
}

func (d *driver) migrating() bool {
	switch d.migration {
	case "", "completed", "failed", "cancelled":
		return false
	}
	return true
}

func (d *driver) awaitMigration() error {
	return d.monitor.Await(func() bool { return !d.migrating() })
}
