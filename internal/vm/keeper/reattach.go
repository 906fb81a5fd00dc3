package keeper

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// Once its gate has opened, a copy depends on no process but its hypervisor:
//
//   - A state file has the gate and the label. The keeper writes it before it runs the guest, and
//     before it answers a release. So the file never calls a running guest released, and never lets
//     a guest run whose release an agent has heard of.
//   - The hypervisor holds a store of all the descriptors that the guest needs, so its port stays
//     and its disk's locks never lapse.
//   - A keeper locks the state file for its whole life, so a copy never has two keepers.
//
// Any agent can therefore start another keeper (successor.go), which reattaches, and so can the
// host's supervisor (supervisor.go). A staged copy has no state and an empty store, and dies with
// its keeper: its source still has the VM. See journal/bugs/bug-14-keeper-kills-vm.md.

// A state is read by a keeper that may be newer, so fields may be added but never changed.
type state struct {
	Order order // with the latest label
	Store storeAddress
	progress
}

// progress is the part of a state that changes, besides the label. It has no pause, because a pause
// that was not released ends with its keeper, as it would by the watchdog.
type progress struct {
	Released, HasRun, SeenRunning bool

	Agent int           // the number of the agent that holds the copy
	CutAt time.Duration // the end of a shutdown's grace, as hypervisor.SinceBoot counts; or zero
}

// exported is the message in the descriptor store. A newer keeper may read it, so fields may be
// added but never changed.
type exported struct {
	TAP    ipc.Slot
	Driver json.RawMessage
}

// A storeAddress says where a hypervisor holds its descriptor store.
type storeAddress struct {
	Pid, Fd int
	Cookie  uint64 // no other socket has the same, whereas the numbers are used again
}

// saved is what a keeper leaves for the next.
type saved struct {
	file  stateFile
	store *ipc.DescriptorStore

	// What the file holds, unless inFile is false.
	progress progress
	label    []byte

	inFile, inStore bool
}

// bootTime converts between this process's clock and the one that all keepers share.
var bootTime = time.Now().Add(-hypervisor.SinceBoot())

// save writes the keeper's state to the state file, if the state has changed. If the write fails,
// save empties the descriptor store, so that no later keeper can act on stale state. The guest
// would then die with this keeper.
func (k *keeper) save() {
	if k.gate.state == fleet.Staged {
		return
	}
	now := progress{Released: k.gate.state == fleet.Released, HasRun: k.hasRun, SeenRunning: k.seenRunning, Agent: k.agents}
	if k.shutdown.begun() {
		now.CutAt = k.shutdown.cutAt.Sub(bootTime)
	}
	if s := &k.saved; !s.inFile || s.progress != now || !bytes.Equal(s.label, k.gate.label) {
		next := state{k.order, storeAddress{k.driver.Memory().Pid, k.driver.StoreFd(), cookieOf(s.store.File())}, now}
		next.Order.Label = k.gate.label
		s.progress, s.label, s.inFile = now, k.gate.label, s.file.write(next) == nil
	}
	if !k.saved.inFile || !k.saved.inStore {
		k.reexport()
	}
}

// reexport brings the descriptor store up to date, or empties it if the state file is stale.
func (k *keeper) reexport() {
	s := &k.saved
	if s.inStore = s.inFile && s.store.Put(k.export()) == nil; !s.inStore {
		s.store.Empty()
	}
}

func (k *keeper) export() (e exported, files ipc.Descriptors) {
	e.TAP = files.AddFile(k.machine.TAP)
	e.Driver, _ = json.Marshal(k.driver.Export(&files)) // of plain fields, so it cannot fail
	return e, files
}

// rehearseSaving encodes a staged copy's state once, and discards the result. Package json is slow
// the first time that it meets a type, and the copy's first real save comes in the pause.
func (k *keeper) rehearseSaving() {
	e, _ := k.export()
	_, _ = json.Marshal([]any{state{Order: k.order}, e}) // only speed depends on it
}

// cookieOf is zero for a file that is no socket.
func cookieOf(socket *os.File) uint64 {
	cookie, _ := unix.GetsockoptUint64(ipc.Descriptor(socket), unix.SOL_SOCKET, unix.SO_COOKIE)
	return cookie
}

var errEndedAlone = errors.New("the hypervisor ended while it had no keeper")

// find returns a pidfd of the hypervisor, and its store. Only errEndedAlone means that it has ended.
func (a storeAddress) find() (process, store *os.File, err error) {
	handle, err := unix.PidfdOpen(a.Pid, 0)
	if err == nil {
		process = os.NewFile(uintptr(handle), "hypervisor")
		var fd int
		if fd, err = unix.PidfdGetfd(handle, a.Fd, 0); err == nil {
			store = os.NewFile(uintptr(fd), "store")
		}
	}
	if err == nil && cookieOf(store) == a.Cookie {
		return process, store, nil
	}
	ipc.CloseAll([]*os.File{process, store})
	switch err {
	case nil, unix.ESRCH, unix.EBADF, unix.EINVAL, unix.ENOENT: // by the last two, the number is now a thread's
		return nil, nil, errEndedAlone
	}
	return nil, nil, fmt.Errorf("take the descriptors of process %d: %w (the agent needs CAP_SYS_PTRACE)", a.Pid, err)
}

// kill returns nil once the hypervisor has ended.
func (a storeAddress) kill() error {
	process, store, err := a.find()
	if errors.Is(err, errEndedAlone) {
		return nil
	} else if err != nil {
		return err
	}
	store.Close()
	defer process.Close()
	_ = unix.PidfdSendSignal(ipc.Descriptor(process), unix.SIGKILL, nil, 0) // the wait shows any failure
	if !ipc.AwaitFor(ipc.Descriptor(process), exitTimeout) {
		return fmt.Errorf("process %d has been killed, and has not ended", a.Pid)
	}
	return nil
}

// reattach takes over a running copy whose keeper has died. agent is the number of the agent that
// has started this keeper, if any. After an error the guest is unchanged, unless the state file has
// been cleared.
func (k *keeper) reattach(file stateFile, agent int, orders *ipc.Conn) error {
	if err := file.lock(); err != nil {
		return err
	}
	s, found, err := file.read()
	switch {
	case err != nil:
		return fmt.Errorf("read the copy's state: %w", err)
	case !found:
		return errors.New("the copy has ended")
	case agent > 0 && agent != s.Agent, ipc.Await(orders.Fd(), time.Now()): // the latter is a hang-up
		return errors.New("the agent no longer holds the copy")
	}
	k.order, k.machine = s.Order, s.Order.Machine
	k.saved = saved{file: file, progress: s.progress, label: s.Order.Label, inFile: true, inStore: true}
	k.gate = gate{state: fleet.Running, label: s.Order.Label}
	if s.Released {
		k.gate.state = fleet.Released
	}
	k.agents, k.hasRun, k.seenRunning, k.resumePending = s.Agent, s.HasRun, s.SeenRunning, !s.Released
	if s.CutAt != 0 {
		k.shutdown.begin(bootTime.Add(s.CutAt))
	}
	if err = k.reattachDriver(s.Store); errors.Is(err, errEndedAlone) {
		if k.shutdown.begun() && !s.Released {
			err = errors.Join(err, k.noteStop())
		}
		k.removeFiles()
	}
	return err
}

func (k *keeper) reattachDriver(at storeAddress) error {
	process, store, err := at.find()
	if err != nil {
		return err
	}
	process.Close()
	var e exported
	var files ipc.Descriptors
	if k.saved.store, files, err = ipc.OpenDescriptorStore(store, &e); errors.Is(err, ipc.ErrEmptyStore) {
		return cmp.Or(at.kill(), errEndedAlone) // as its lifeline is doing, unless its guest has broken into it
	} else if err != nil {
		return err
	}
	k.machine.TAP, k.machine.Reexport, k.machine.NotePowerOff = files.File(e.TAP, "tap"), k.reexport, k.notePowerOff
	if k.listener, err = listen(k.order); err != nil {
		return err
	}
	if err := k.watchSelf(); err != nil {
		return err
	}
	left := hypervisor.Exported{State: e.Driver, Files: files, Released: k.gate.state == fleet.Released}
	if k.driver, err = backends[k.machine.Spec.Hypervisor].Reattach(k.machine, left); err != nil {
		return err
	}
	k.driver.Unstall(0) // a throttle ends with its keeper, until the agent renews it
	k.steerOOMKiller()
	return nil
}
