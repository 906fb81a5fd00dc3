package libvirt

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file has the door hold back the changes of a domain that Ferry is booting from a copy of its definition.
//
// The old host drops its definition once the domain has booted elsewhere, so it takes no change after
// that copy is made. The new host drops its own if the boot fails, so it takes none until the boot has ended.

const leavingSuffix, installingSuffix = ".leaving", ".installing"

// BeginLeaving returns once the daemon has answered the domain's last change, so that a description that
// begins afterwards lacks none. The domain must be held. Changes then wait until it is confirmed or removed.
func (a Adoptions) BeginLeaving(ctx context.Context, daemon Daemon, domain Marker) error {
	if _, isAdopted := a.Find(domain.UUID); !isAdopted {
		return nil
	}
	// The file needs no room. It ends with the host's power, and the door then asks the ledger.
	if err := errors.Join(os.MkdirAll(string(a.confirmed), 0o700), os.WriteFile(a.leavingFile(domain.UUID), nil, 0o600)); err != nil {
		return err
	}
	return awaitChangesWhile(ctx, domain, func() bool {
		return daemon.Door().IsChanging(domain.UUID) || daemon.Gap() != "" && !barDaemon(domain.Name)
	})
}

// AwaitChanges returns once the daemon has answered each change of a domain that has passed the door.
func (d Door) AwaitChanges(ctx context.Context, domain Marker) error {
	return awaitChangesWhile(ctx, domain, func() bool { return d.IsChanging(domain.UUID) })
}

func awaitChangesWhile(ctx context.Context, domain Marker, isChanging func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, lastChangeTimeout)
	defer cancel()
	for isChanging() {
		if !wait.For(ctx, lastChangeInterval) {
			return fmt.Errorf("libvirt has yet to finish a command that changes %s; try again once it has", domain.Name)
		}
	}
	return nil
}

func (a Adoptions) leavingFile(id string) string { return a.confirmed.path(id + leavingSuffix) }

// leavingBar is the mode that tells the directory of barDaemon from that of ForbidEdits or Hold.
const leavingBar = os.ModeDir | 0o500

// barDaemon is for clients that go round the door. It works as ForbidEdits does, and reports false while the daemon writes the definition.
func barDaemon(name string) bool {
	return EditionOf(name) == "" || !errors.Is(os.Mkdir(definitionFile(name)+".new", leavingBar), os.ErrExist) || IsHeld(name)
}

func (a Adoptions) endLeaving(domain Marker) {
	if bar, err := os.Lstat(definitionFile(domain.Name) + ".new"); err == nil && bar.Mode()&(os.ModeDir|os.ModePerm) == leavingBar {
		AllowEdits(domain.Name)
	}
	_ = os.Remove(a.leavingFile(domain.UUID)) // seldom there
}

// IsLeaving reports whether BeginLeaving still holds.
func (a Adoptions) IsLeaving(id string) bool {
	_, err := os.Stat(a.leavingFile(id))
	return err == nil && !a.IsConfirmed(id)
}

// BeginInstalling makes IsInstalling true, until end is called or the process dies.
func (d Door) BeginInstalling(id string) (end func()) {
	file, err := os.OpenFile(d.Path(id+installingSuffix), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil { // the host has no door
		return func() {}
	}
	_ = unix.Flock(int(file.Fd()), unix.LOCK_EX) // which waits only for IsInstalling
	return func() { file.Close() }
}

// IsInstalling reports whether Ferry is giving the daemon a definition that it may yet replace or take back.
func (d Door) IsInstalling(id string) bool {
	file, err := os.Open(d.Path(id + installingSuffix))
	if err != nil {
		return false
	}
	defer file.Close()
	return unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil
}
