package domain

import (
	"os"
	"path/filepath"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file carries a domain's autostart flags. Both hosts of a move show them as the operator has
// set them, for as long as they have the definition, and keep them parked until the move has settled.

// carryAutostart comes after the definition, and before the destination's job, which would hold the change back.
func carryAutostart(job *libvirt.Conn, n note, offer libvirt.Offer) error {
	flags := libvirt.Autostart{Always: offer.Autostart, Once: offer.Origin.AutostartOnce}
	if err := job.SetAutostart(n.handle(), libvirt.Autostart{}); err != nil {
		return err
	}
	n.Config.forgetAutostart(n.Spec) // a power cut may have left that of an earlier move
	if err := job.SetAutostart(n.handle(), flags); err != nil {
		return err
	}
	return libvirt.ParkAutostart(n.Spec.Name)
}

// Autostarts is a directory in which an earlier release named the domains whose flag it had turned
// off for a move. Nothing is added to it any more.
type Autostarts string

func (dir Autostarts) path(vm fleet.Spec) string { return filepath.Join(string(dir), vm.Domain.UUID) }

func (dir Autostarts) has(vm fleet.Spec) bool {
	_, err := os.Stat(dir.path(vm))
	return dir != "" && err == nil
}

// owesAutostart reports whether a move has parked a flag, or has turned it off.
func (n note) owesAutostart() bool { return n.Owed.Autostart || libvirt.IsAutostartParked(n.Spec.Name) }

// restoreAutostart lets the flags boot a domain that no other host can run.
func restoreAutostart(daemon *libvirt.Conn, vm fleet.Spec, turnedOff bool) error {
	domain := libvirt.Handle(vm.Name, vm.Domain.UUID)
	if turnedOff {
		return daemon.SetAutostart(domain, libvirt.Autostart{Always: true})
	}
	return daemon.UnparkAutostart(domain)
}

func (c Config) forgetAutostart(vm fleet.Spec) {
	libvirt.ForgetParkedAutostart(vm.Name)
	if c.Autostarts.has(vm) {
		_ = os.Remove(c.Autostarts.path(vm)) // if that fails, the flag is turned on once more
	}
}
