package domain

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/autoconf"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file gives the network filters of an arriving domain the addresses that its source's had learned, and
// finds those whose connections are to follow it.
//
// libvirt has no call that teaches a filter. But either kind of filter learns from a DHCP acknowledgement that passes
// through the TAP, so the keeper sends one. The guest ignores it, since it answers no request.

// teachFilters returns once each filter has its addresses. It renews their leases until ctx ends, since
// the guest's own renewals go through the source.
func teachFilters(ctx context.Context, job *libvirt.Conn, domain virt.Domain, source []libvirt.Learner) error {
	if len(source) == 0 {
		return nil
	}
	live, err := job.Definition(domain)
	if err != nil {
		return err
	}
	for began := time.Now(); ; time.Sleep(teachInterval) {
		learners, err := job.LearnersOf(live)
		if err != nil {
			return err
		}
		lessons, learned := lessonsFor(learners, source)
		if err := lessons.send(); err != nil {
			return err
		}
		if learned {
			go lessons.repeat(ctx)
			return nil
		}
		if time.Since(began) > teachTimeout {
			return fmt.Errorf("the network filter of %s does not learn the guest's address here, and would cut the guest off; "+
				"see libvirtd's log, or give the filter the parameter IP", domain.Name)
		}
	}
}

// lessons are this host's learners, with the source's leases.
type lessons []libvirt.Learner

// lessonsFor also reports whether every filter has its addresses already.
func lessonsFor(own, source []libvirt.Learner) (all lessons, learned bool) {
	learned = true
	for _, learner := range own {
		i := slices.IndexFunc(source, func(l libvirt.Learner) bool { return l.MAC == learner.MAC })
		if i < 0 {
			continue
		}
		knows := learner.Knows(source[i].Leases)
		if learner.Leases = source[i].Leases; learner.Snoops || !knows { // a lease from an earlier stay may end too soon
			all = append(all, learner)
		}
		learned = learned && knows
	}
	return all, learned
}

func (all lessons) repeat(ctx context.Context) {
	for len(all) > 0 && wait.For(ctx, leaseSlack/2) {
		_ = all.send() // it fails only if the TAP has gone
	}
}

func (all lessons) send() error {
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a packet socket: %w", err)
	}
	defer unix.Close(socket)
	for _, lesson := range all {
		device, err := net.InterfaceByName(lesson.Device)
		if err != nil {
			return err
		}
		for _, lease := range lesson.Leases {
			frame := autoconf.Acknowledgement(lesson.MAC, lease.IP, lease.Server, lease.Left+leaseSlack)
			// The filter has seen even a frame that a full queue drops.
			if err := unix.Sendto(socket, frame, unix.MSG_DONTWAIT, &unix.SockaddrLinklayer{Ifindex: device.Index}); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return fmt.Errorf("send a lease through %s: %w", lesson.Device, err)
			}
		}
	}
	return nil
}

// StatefulAddresses returns those of a copy with a QEMU whose connections its host's filters track.
func (c *Copy) StatefulAddresses(ctx context.Context) (addresses []netip.Addr, err error) {
	err = c.config.withDaemon(ctx, c.spec, func(daemon *libvirt.Conn, domain virt.Domain) error {
		interfaces, err := daemon.StatefulAddresses(domain)
		addresses = slices.Concat(interfaces...)
		return err
	})
	return addresses, err
}

// GuardedAddresses returns those that the host protects from this copy.
func (c *Copy) GuardedAddresses(ctx context.Context) (guarded []netip.Prefix, err error) {
	err = c.config.withDaemon(ctx, c.spec, func(daemon *libvirt.Conn, domain virt.Domain) (err error) {
		guarded, err = daemon.Guarded(domain)
		return err
	})
	return guarded, err
}
