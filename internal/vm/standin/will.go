package standin

import (
	"encoding/json"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A will is a driver, as the next keeper is told of it. That keeper may be newer, so fields may be
// added but never changed.
type will struct {
	Process             hypervisor.ProcessWill
	Commands, StealPage ipc.Slot
}

func (d *driver) Bequeath(files *ipc.Descriptors) any {
	return will{d.Will(files), files.Add(d.conn.Fd()), files.AddFile(d.stealPage)}
}

// Inherit takes over a stand-in whose keeper has died.
func Inherit(m hypervisor.Machine, left hypervisor.Inheritance) (_ hypervisor.Driver, err error) {
	var w will
	if err := json.Unmarshal(left.State, &w); err != nil {
		return nil, err
	}
	d := &driver{
		Process: w.Process.Inherit(m, left.Files), conn: ipc.New(left.Files.File(w.Commands, "ipc")), tap: m.TAP,
		sent: hypervisor.UnusedCommandNumber(), running: !left.Released, stealPage: left.Files.File(w.StealPage, "steal"), console: newConsole(m.Spec),
	}
	d.stolen, err = mapStealPage(d.stealPage, unix.PROT_READ|unix.PROT_WRITE)
	return d, err
}
