package libvirt

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// This file is what the door (package door) and the host's other processes tell each other through
// files. So neither waits for the other, and either may die.

// A Door is the directory of a host's door. Only root may enter it, and it does not outlast a boot.
type Door string

// Door returns the one in front of the daemon.
func (d Daemon) Door() Door { return Door(filepath.Join(filepath.Dir(string(d)), "ferry-door")) }

// Path names one of the door's files.
func (d Door) Path(name string) string { return filepath.Join(string(d), name) }

// Inner is where the daemon's own socket is while the door stands in its place.
func (d Door) Inner() string { return d.Path("libvirt-sock") }

// DoorSocketPrefix and a number name the socket of each door that has been started.
const DoorSocketPrefix = "door-"

// Sockets lists the doors' sockets, the newest last.
func (d Door) Sockets() (paths []string) {
	files, _ := os.ReadDir(string(d)) // no door may have been started
	for _, file := range files {
		if strings.HasPrefix(file.Name(), DoorSocketPrefix) {
			paths = append(paths, d.Path(file.Name()))
		}
	}
	return paths
}

// StandsAt reports whether a path leads to a door.
func (d Door) StandsAt(path string) bool {
	return slices.ContainsFunc(d.Sockets(), func(socket string) bool { return guestfile.IsSame(socket, path) })
}

// Entrance returns the socket through which every client reaches QEMU's driver. Where that has a
// daemon of its own, libvirt-sock is only a proxy for it.
func (d Daemon) Entrance() string {
	for _, path := range slices.Backward(d.sockets()) {
		if _, err := os.Stat(path); err == nil {
			return path
		}
	}
	return string(d)
}

// GapFile is empty if the door has found no way round itself, and otherwise describes one.
func (d Door) GapFile() string { return d.Path("gap") }

// Gap says how a domain could be changed without Ferry's hearing of it. It is empty if none could.
func (d Daemon) Gap() string {
	gap, err := os.ReadFile(d.Door().GapFile())
	if len(gap) == 0 && (err != nil || !d.Door().StandsAt(d.Entrance())) {
		return "Ferry's door does not stand at " + d.Entrance() + "; the agent puts it there"
	}
	return string(gap)
}

// LastPid returns the id of the daemon's process. That may have ended.
func (d Daemon) LastPid() (int, error) { return d.ownPid() }

func (d Door) lockChanges(id string, how int) (*os.File, error) {
	file, err := os.OpenFile(d.Path(id+".changes"), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), how|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// BeginChange makes IsChanging true, until the file is closed. It fails with EWOULDBLOCK while changes are barred.
func (d Door) BeginChange(id string) (*os.File, error) { return d.lockChanges(id, unix.LOCK_SH) }

// BarChanges has the door hold the domain's changes back until lift is called. It fails while one is under way.
func (d Door) BarChanges(id string) (lift func(), err error) {
	file, err := d.lockChanges(id, unix.LOCK_EX)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, ErrEdited
	} else if errors.Is(err, os.ErrNotExist) { // the host has no door
		err = nil
	}
	return func() { file.Close() }, err
}

// IsChanging reports whether the daemon has yet to answer a call that may change the domain.
func (d Door) IsChanging(id string) bool {
	lift, err := d.BarChanges(id)
	if err == nil {
		lift()
	}
	return err != nil
}

// An Order is an operator's command that may leave no trace in libvirt.
type Order string

const (
	SuspendOrder  Order = "suspend"  // which does nothing to a guest that a move has paused
	ShutdownOrder Order = "shutdown" // which sends no event if it goes through a guest agent
)

// Count counts an order that the daemon is about to hear.
func (d Door) Count(id string, order Order) error {
	file, err := os.OpenFile(d.Path(id+"."+string(order)), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(d.Counted(id, order)+1), file.Close()) // which needs no room
}

// Counted returns a number that each Count raises.
func (d Door) Counted(id string, order Order) int64 {
	if file, err := os.Stat(d.Path(id + "." + string(order))); err == nil {
		return file.Size()
	}
	return 0
}

const staysSuffix = ".stays"

// NoteStays says whether the ledger's copy of a domain's definition lets no other host boot it
// without an operator's word. A change to such a domain needs no intent. The note outlasts a reboot.
func (a Adoptions) NoteStays(id string, stays bool) error {
	switch {
	case stays == a.Stays(id):
		return nil
	case stays:
		return durable.WriteFile(a.adopted.path(id+staysSuffix), nil)
	}
	return a.adopted.Remove(id + staysSuffix)
}

// Stays returns what NoteStays was last given.
func (a Adoptions) Stays(id string) bool {
	_, err := os.Stat(a.adopted.path(id + staysSuffix))
	return err == nil
}

// Stays reports whether no other host could boot a domain from p, unless an operator vouches for p with --new-disk.
func (p Portable) Stays(d *Definition) bool {
	return !p.Transient && (len(p.LocalFiles) > 0 || d.writesDisks() && p.Log.Mark == "")
}

// VoidLog deletes what vouches for a domain's saved definition on shared storage: its Revision, and
// before a switch of images its ImageLog too. It stands in for an intent that the ledger cannot take.
func (a Adoptions) VoidLog(id string, switchesImages bool, giveUp <-chan time.Time) error {
	path := a.imageLog(id)
	if path == "" {
		return errors.New("it has no log on shared storage")
	}
	if !switchesImages {
		path += revisionSuffix
	}
	return removeImageLog(path, giveUp)
}
