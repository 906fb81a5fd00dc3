package domain

import (
	"errors"
	"fmt"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file finishes a `virsh reboot` that a guest had yet to obey when it moved. No call gives the
// destination's libvirt its note without pressing the power button again. So the keeper holds the
// note, drops it when libvirt would, and boots the domain if the guest powers off first.

// A carriedReboot is that note.
type carriedReboot struct {
	Pending bool `json:"pending,omitzero"`

	// Shutdowns is the door's count when the guest arrived. Another drops the note.
	Shutdowns int64 `json:"shutdowns,omitzero"`

	// Lapses is zero unless `virsh shutdown` could go unheard: round the door, and through a guest agent.
	Lapses time.Time `json:"lapses,omitzero"`
}

func (r carriedReboot) isPending(now time.Time) bool {
	return r.Pending && (r.Lapses.IsZero() || now.Before(r.Lapses))
}

// besideGuestAgent returns the note of a guest whose agent runs.
func (r carriedReboot) besideGuestAgent(now time.Time, doorHearsAll bool) carriedReboot {
	if r.Pending && !doorHearsAll && r.Lapses.IsZero() {
		r.Lapses = now.Add(rebootMemory)
	}
	return r
}

func (n note) carriesReboot() bool {
	return n.Reboot.isPending(time.Now()) && n.counted(libvirt.ShutdownOrder) == n.Reboot.Shutdowns
}

// owesReboot reports whether libvirt or the keeper has the note.
func (n note) owesReboot() bool {
	return n.Config.Daemon.OwesReboot(n.Spec.Name) || n.carriesReboot()
}

// offerReboot fails if the destination could not finish a reboot that is pending.
func (n note) offerReboot(offer *libvirt.Offer) error {
	if offer.OwesReboot = n.owesReboot(); offer.OwesReboot && offer.Persistent == "" {
		return fmt.Errorf("the guest of %s has yet to obey `virsh reboot`, and on another host a transient domain would end for good; "+
			"it can move once it has rebooted, or after `virsh define`", n.Spec.Name)
	}
	return nil
}

// watchReboot drops the note if the guest is reset, or if its power button is pressed again: libvirt
// then knows by itself whether that was for a reboot or a shutdown. Only tend calls it.
func (k *domainKeeper) watchReboot(now situation) {
	if now.Reboot.Pending && now.Reboot.Lapses.IsZero() && now.Config.Daemon.RunsGuestAgent(now.Spec.Name) {
		if next := now.Reboot.besideGuestAgent(time.Now(), now.Config.Daemon.Gap() == ""); next != now.Reboot {
			_ = k.lockAndEdit(func(n *note) { n.Reboot.Lapses = next.Lapses }) // or else the next round does
		}
	}
	if !now.Reboot.Pending || now.daemon == nil || now.daemon == k.rebootWatch {
		return
	}
	err := now.daemon.WatchQEMU(now.handle(), func(event libvirt.QEMUEvent, _ time.Time) {
		if event.OutdatesReboot() {
			_ = k.lockAndEdit(func(n *note) { n.Reboot = carriedReboot{} }) // if that fails, the domain boots once more
		}
	})
	if err == nil { // or else the next round tries again
		k.rebootWatch = now.daemon
	}
}

// DropReboot comes before a shutdown, of which the keeper would not hear if it went through a guest agent.
func (c *Copy) DropReboot() error {
	if n, err := c.files.read(); err == nil && !n.Reboot.Pending {
		return nil
	}
	_, err := c.call(request{Op: opState, DropsReboot: true}, replyTimeout)
	return err
}

// finishReboot is for a domain that has ended. It fails only if trying again may boot that.
func (k *domainKeeper) finishReboot(now situation) error {
	if !now.carriesReboot() {
		return nil
	}
	if now.daemon == nil {
		return libvirt.ErrNoAnswer
	}
	state, reason, err := now.daemon.DomainGetState(now.handle(), 0)
	if err != nil || virt.DomainState(state) != virt.DomainShutoff || virt.DomainShutoffReason(reason) != virt.DomainShutoffShutdown {
		return unlessRefusal(err)
	}
	if now.Unsettled {
		marker, _ := now.Config.Markers.Read(now.Spec.Domain.UUID)
		marker.Name, marker.UUID, marker.OwesBoot = now.Spec.Name, now.Spec.Domain.UUID, true
		return now.Config.Markers.Write(marker)
	}
	if err := k.allowBoot(now); err != nil {
		return err
	}
	return unlessRefusal(now.daemon.DomainCreate(now.handle()))
}

// unlessRefusal returns nil for an error that is libvirt's own answer.
func unlessRefusal(err error) error {
	if errors.As(err, new(virt.Error)) {
		return nil
	}
	return err
}
