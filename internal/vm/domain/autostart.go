package domain

import (
	"os"
	"path/filepath"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Autostarts is a directory that names the domains whose autostart flag is off only because they are moving.
// A keeper's note says the same, but does not outlast a power cut. After one, the domain may be running on
// its other host, so it gets its flag back only when the ledger gives it to this one.
type Autostarts string

func (dir Autostarts) path(vm fleet.Spec) string { return filepath.Join(string(dir), vm.Domain.UUID) }

func (dir Autostarts) add(vm fleet.Spec) error {
	if dir == "" {
		return nil
	}
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(dir.path(vm), []byte(vm.Name+"\n"))
}

func (dir Autostarts) has(vm fleet.Spec) bool {
	_, err := os.Stat(dir.path(vm))
	return dir != "" && err == nil
}

func (dir Autostarts) remove(vm fleet.Spec) {
	if dir != "" {
		_ = os.Remove(dir.path(vm)) // most domains have no such file
	}
}

// owesAutostart reports whether a move has turned the flag off, or has parked it.
func (n note) owesAutostart() bool { return n.Owed.Autostart || libvirt.IsAutostartParked(n.Spec.Name) }

// holdAutostart keeps a flag that is on from booting the domain. It reports whether it has had to turn that off.
func (k *domainKeeper) holdAutostart(job *libvirt.Conn, n note) (turnedOff bool, err error) {
	if libvirt.ParkAutostart(n.Spec.Name) == nil {
		return false, nil
	}
	if err := k.lockAndEdit(func(n *note) { n.Owed.Autostart = true }); err != nil {
		return false, err
	}
	if err := n.Config.Autostarts.add(n.Spec); err != nil {
		return false, err
	}
	return true, job.DomainSetAutostart(n.handle(), 0)
}
