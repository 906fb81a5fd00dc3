package domain

import (
	"context"
	"encoding/gob"
	"errors"
	"os"
	"slices"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain/redirect"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file finds a domain's ports on the operator's own network, and the frames that its pause has left
// in them. Package redirect sends those after the guest.

// ownPortsOf leaves out the interfaces that have no TAP, such as those of macvtap or vhost-user.
func ownPortsOf(daemon *libvirt.Conn, vm fleet.Spec) (ports []redirect.Port, _ error) {
	live, err := daemon.Definition(libvirt.Handle(vm.Name, vm.Domain.UUID))
	if err != nil {
		return nil, err
	}
	earlier := map[fleet.MAC]int{}
	for _, card := range live.Interfaces() {
		name := redirect.Name{MAC: card.MAC, Nth: earlier[card.MAC]}
		earlier[card.MAC]++
		if card.Device == "" || slices.ContainsFunc(vm.NICs(), func(nic fleet.NIC) bool { return nic.MAC == card.MAC }) {
			continue
		}
		switch device, err := tap.Find(card.Device, card.MAC, card.Queues); {
		case errors.Is(err, tap.ErrOtherKind), errors.As(err, new(netlink.LinkNotFoundError)):
		case err != nil:
			return nil, err
		default:
			ports = append(ports, redirect.Port{Name: name, TAP: device, IsLibvirts: slices.Contains(live.ManagedDevices(), card.Device)})
		}
	}
	return ports, nil
}

// OwnPorts returns those of a copy that has a QEMU.
func (c *Copy) OwnPorts(ctx context.Context) (ports []redirect.Port, err error) {
	err = c.config.withDaemon(ctx, c.spec, func(daemon *libvirt.Conn, _ virt.Domain) (err error) {
		ports, err = ownPortsOf(daemon, c.spec)
		return err
	})
	return ports, err
}

// watchFrames notes the frames of every TAP, until the guest runs again.
func (k *domainKeeper) watchFrames(job *libvirt.Conn, n note) error {
	ports, err := ownPortsOf(job, n.Spec)
	if err != nil {
		return err
	}
	k.update(func() {
		for _, backlog := range k.relieved {
			backlog.Close()
		}
		k.relieved = nil
	})
	devices := slices.Clone(n.TAPs)
	for _, port := range ports {
		devices = append(devices, port.TAP)
	}
	for _, device := range devices {
		backlog, err := device.Watch(n.QEMU.Pid)
		if err != nil {
			return err
		}
		k.update(func() { k.backlogs[device.Index] = backlog })
	}
	return nil
}

// TakeUnread is a [redirect.TakeUnread]. If the keeper that sent the guest has died, or is stuck, it
// finds nothing, and only the frames that wait in the TAP follow the guest.
func (c *Copy) TakeUnread(device tap.TAP) func() tap.Unread {
	var passed []*os.File
	if conn, err := c.dialWithin(replyTimeout); err == nil {
		impatient := time.AfterFunc(replyTimeout, conn.Shutdown)
		_, passed, _ = c.exchange(conn, request{Op: opTakeUnread, Device: device.Index})
		impatient.Stop()
		conn.Close()
	}
	return func() (unread tap.Unread) {
		if stream, err := streamIn(passed); err == nil {
			defer stream.Close()
			defer time.AfterFunc(replyTimeout, func() { stream.Close() }).Stop()
			_ = gob.NewDecoder(stream).Decode(&unread) // as if the keeper had died sooner
		}
		return unread
	}
}

// giveUnread answers with a stream, so that the agent can read the TAP while the frames are being written.
func (k *domainKeeper) giveUnread(agent *ipc.Conn, q request) {
	k.mu.Lock()
	backlog, mayGive := k.backlogs[q.Device], k.checkSession(q) == nil && k.note.Gate == fleet.Released
	k.mu.Unlock()
	if backlog == nil || !mayGive {
		return
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	in, out := os.NewFile(uintptr(ends[0]), "unread frames"), os.NewFile(uintptr(ends[1]), "unread frames")
	defer in.Close()
	unread := backlog.Take()
	err = agent.Send(reply{}, out)
	if out.Close(); err == nil {
		_ = gob.NewEncoder(in).Encode(unread) // the agent may have gone
	}
}
