package standin

import (
	"encoding/json"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// exported is a driver, as the next keeper is told of it. That keeper may be newer, so fields may be
// added but never changed.
type exported struct {
	Process             hypervisor.ExportedProcess
	Commands, StealPage ipc.Slot
}

func (d *driver) Export(files *ipc.Descriptors) any {
	return exported{d.Process.Export(files), files.Add(d.conn.Fd()), files.AddFile(d.stealPage)}
}

// Reattach takes over a stand-in whose keeper has died.
func Reattach(m hypervisor.Machine, left hypervisor.Exported) (_ hypervisor.Driver, err error) {
	var w exported
	if err := json.Unmarshal(left.State, &w); err != nil {
		return nil, err
	}
	d := &driver{
		Process: w.Process.Reattach(m, left.Files), conn: ipc.New(left.Files.File(w.Commands, "ipc")), tap: m.TAP,
		sent: hypervisor.UnusedCommandNumber(), running: !left.Released, stealPage: left.Files.File(w.StealPage, "steal"), console: newConsole(m.Spec),
	}
	d.stolen, err = mapStealPage(d.stealPage, unix.PROT_READ|unix.PROT_WRITE)
	return d, err
}
