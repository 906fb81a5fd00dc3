package domain

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file gets a released copy out of the way of the guest's new copy.
//
// libvirt ends its source at once. Ferry keeps a released copy until its memory has been checked, or for as long
// as the move is in doubt. QEMU and libvirt have given up their locks on files, their leases and the TPM before
// the seal. What is left is here, and all of it can be undone if the guest comes back.
// See journal/bugs/bug-1204-a-move-stalls-a-disk-on-ceph.md.

// vacate freezes a released copy, and frees what it still holds. It can be repeated.
func (k *domainKeeper) vacate(now situation) {
	// A macvtap that is up takes the frames that its neighbours send to the guest.
	for _, index := range now.Macvtaps {
		_ = netlink.LinkSetDown(linkAt(index)) // fails only if the device has gone
	}
	if !now.QEMU.isStopped() {
		return
	}
	// The freeze is not part of the pause, since the kernel can take long. Without it, the stop seals the copy.
	if now.freezer.set(true) != nil || !now.Disks.Elsewhere {
		return
	}
	// Ceph's client hands an image's lock over when the new copy asks for it, but only if its threads run.
	spared := now.freezer.spare(now.QEMU.libraryThreads()) == nil
	if spared && freezerOf(now.QEMU).isFrozen() {
		_ = k.signal(unix.SIGCONT) // fails only if QEMU has ended
	}
}

// reoccupy undoes vacate, for a guest that is about to run here again.
func (now situation) reoccupy() error {
	for _, index := range now.Macvtaps {
		_ = netlink.LinkSetUp(linkAt(index)) // fails if the device has gone, and the guest must not wait for it
	}
	if now.Disks.Elsewhere && now.freezer.isFrozen() {
		_ = now.freezer.unspare(now.QEMU.libraryThreads()) // they then only lack the emulator's pinning
	}
	return now.freezer.set(false)
}

func linkAt(index int) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index}}
}

// macvtapsOf returns the indexes of the macvtaps that libvirt has made for a domain, and that are up.
func macvtapsOf(definition *libvirt.Definition) (indexes []int, _ error) {
	for _, name := range definition.ManagedDevices() {
		link, err := netlink.LinkByName(name)
		switch {
		case errors.As(err, new(netlink.LinkNotFoundError)): // such as a port of vhost-user
		case err != nil:
			return nil, fmt.Errorf("find the device %s: %w", name, err)
		case link.Type() == "macvtap" && link.Attrs().RawFlags&unix.IFF_UP != 0:
			indexes = append(indexes, link.Attrs().Index)
		}
	}
	return indexes, nil
}

// endSessions lets a sealed QEMU exit by itself, and returns when it has or exitWait has passed.
//
// The kernel closes the files of a QEMU that is killed, but Ceph keeps its locks and watches for 30 s.
// The guest cannot run meanwhile: only a command at the monitor would resume it, and that is cut first.
func (k *domainKeeper) endSessions(now situation, monitor string) {
	if now.QEMU.cutSockets(monitor) != nil || k.signal(unix.SIGTERM) != nil {
		return
	}
	if now.freezer.set(false) == nil && k.signal(unix.SIGCONT) == nil {
		ipc.Await(k.qemu, time.Now().Add(exitWait))
	}
}

// cutSockets makes sure that the process never reads another byte from a client of the UNIX socket at a path.
func (p process) cutSockets(path string) error {
	found := false
	err := p.eachSocket(func(socket int) error {
		own, _ := unix.Getsockname(socket) // a socket without a name is not this one
		if own, ok := own.(*unix.SockaddrUnix); !ok || own.Name != path {
			return nil
		}
		found = true
		return cutSocket(socket)
	})
	if err == nil && !found {
		return fmt.Errorf("the domain's QEMU has no socket at %q", path)
	}
	return err
}

// cutSocket shuts a socket down, and discards the connections or the bytes that wait in it.
func cutSocket(socket int) error {
	if err := unix.Shutdown(socket, unix.SHUT_RDWR); err != nil {
		return os.NewSyscallError("shutdown", err)
	}
	listens, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	for waiting := make([]byte, 4096); err == nil; {
		var n int
		if listens != 0 {
			if n, _, err = unix.Accept4(socket, unix.SOCK_CLOEXEC); err == nil {
				unix.Close(n)
			}
		} else if n, err = unix.Read(socket, waiting); n == 0 {
			return nil
		}
	}
	// That is how the kernel says that nothing is left.
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.ECONNRESET) {
		return nil
	}
	return err
}
