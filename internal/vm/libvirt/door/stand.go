package door

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// This file puts the door in the place of libvirt's socket, and puts that socket back.
//
// A socket keeps working when its file is renamed, so neither libvirt nor systemd is told or
// restarted. If one of them makes a new socket, the door takes its place too.

// stand keeps the door in its place until a newer one has been started. If ctx ends first, stand
// gives libvirt its place back.
func (d *door) stand(ctx context.Context) {
	awaitNewSocket := watchDirectory(filepath.Dir(string(d.daemon)))
	for isNewest := true; isNewest && ctx.Err() == nil; awaitNewSocket() {
		isNewest = d.ifNewest(func() error { return d.report(d.takePlace()) })
	}
	d.ifNewest(func() error { return errors.Join(d.givePlaceBack(), os.Remove(d.socket)) })
}

// ifNewest does a step unless a newer door has been started. Doors take their steps in turn.
func (d *door) ifNewest(step func() error) (isNewest bool) {
	dir, err := os.Open(string(d.files))
	if err == nil {
		defer dir.Close()
		err = unix.Flock(int(dir.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return !errors.Is(err, os.ErrNotExist)
	}
	if all := d.files.Sockets(); len(all) == 0 || all[len(all)-1] != d.socket {
		return false
	}
	if err := step(); err != nil {
		slog.Warn("cannot tend libvirt's socket", "error", err)
	}
	return true
}

// watchDirectory returns a function that waits for a new file there, but only for lookInterval.
func watchDirectory(dir string) (await func()) {
	fd, _ := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC) // without it, every wait takes the interval
	_, _ = unix.InotifyAddWatch(fd, dir, unix.IN_CREATE|unix.IN_MOVED_TO)
	events := make([]byte, 4096)
	return func() {
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(lookInterval.Milliseconds())); n > 0 {
			_, _ = unix.Read(fd, events) // any of them will do
		}
	}
}

// report writes why the door cannot stand, or else any way round it.
func (d *door) report(obstacle error) error {
	if obstacle == nil {
		obstacle = d.findWayRound()
	}
	var gap string
	if obstacle != nil {
		gap = obstacle.Error()
	}
	if old, err := os.ReadFile(d.files.GapFile()); err == nil && string(old) == gap {
		return nil
	}
	return durable.WriteFile(d.files.GapFile(), []byte(gap))
}

// takePlace does nothing while libvirt has no socket, or the door has its place already.
func (d *door) takePlace() error {
	if err := d.checkOneRuleAdmits(); err != nil {
		return errors.Join(err, d.givePlaceBack())
	}
	entrance := d.daemon.Entrance()
	if _, err := os.Lstat(entrance); err != nil {
		return nil
	}
	if guestfile.IsSame(entrance, d.socket) {
		d.removeOlderSockets()
		return nil
	}
	if !d.files.StandsAt(entrance) {
		if !isLibvirts(entrance) {
			return nil
		}
		if err := d.link(entrance, d.files.Inner()); err != nil {
			return err
		}
	}
	if err := copyPermissions(entrance, d.socket); err != nil {
		return err
	}
	if err := d.exchange(d.socket, entrance); err != nil {
		return err
	}
	d.removeOlderSockets()
	return nil
}

func (d *door) removeOlderSockets() {
	for _, old := range d.files.Sockets() {
		if old < d.socket {
			os.Remove(old)
		}
	}
}

func (d *door) givePlaceBack() error {
	if entrance := d.daemon.Entrance(); d.files.StandsAt(entrance) {
		return errors.Join(copyPermissions(entrance, d.files.Inner()), d.exchange(d.files.Inner(), entrance))
	}
	return nil
}

// link makes a path lead to a socket, in one step.
func (d *door) link(socket, path string) error {
	next := d.files.Path("next")
	if err := errors.Join(os.RemoveAll(next), os.Link(socket, next)); err != nil {
		return err
	}
	return os.Rename(next, path)
}

// exchange is link for the entrance. A socket that libvirt has just made there is kept as the inner one.
func (d *door) exchange(socket, entrance string) error {
	next := d.files.Path("next")
	if err := errors.Join(os.RemoveAll(next), os.Link(socket, next)); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, next, unix.AT_FDCWD, entrance, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: next, New: entrance, Err: err}
	}
	switch {
	case d.files.StandsAt(next):
		return os.Remove(next)
	case socket == d.files.Inner():
		return os.Rename(next, entrance)
	}
	return os.Rename(next, d.files.Inner())
}

// isLibvirts reports whether libvirt, or systemd for it, listens at a socket. A daemon listens only
// once it has set the socket's owner, a moment after making it.
func isLibvirts(socket string) (is bool) {
	awaitWhile(listenTimeout, func() bool {
		conn, err := net.Dial("unix", socket)
		if err != nil {
			return true
		}
		defer conn.Close()
		listener, _ := peerOf(conn.(*net.UnixConn)) // an unknown one has no name
		is = slices.Contains([]string{"libvirtd", "virtqemud", "systemd"}, strings.TrimSpace(listener.read("comm")))
		return false
	})
	return is
}

// copyPermissions lets the same users connect to one socket as to another.
func copyPermissions(from, to string) error {
	const aclName = "system.posix_acl_access"
	var stat unix.Stat_t
	if err := unix.Stat(from, &stat); err != nil {
		return err
	}
	acl := make([]byte, 64<<10)
	n, err := unix.Getxattr(from, aclName, acl)
	if err == nil {
		err = unix.Setxattr(to, aclName, acl[:n], 0)
	} else {
		_, err = unix.Removexattr(to, aclName), nil // it seldom has one
	}
	return errors.Join(err, os.Chown(to, int(stat.Uid), int(stat.Gid)), unix.Chmod(to, stat.Mode&0o777))
}
