package machine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/agent/rehearsal"
	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/system/durable"
)

// A node is a Node of this machine.
//
// Faults overlap, so it counts those that are in force, and after each change
// makes its processes agree with the counts.
type node struct {
	layout.Node
	machine *Local
	nsID    atomic.Uint64 // of its latest namespace, for those who cannot wait for mu
	domains libvirtd.Witness

	mu     sync.Mutex
	on     bool
	faults map[scenario.FaultKind]int
	ns     *topology.Namespace // nil while the power is off
	daemon *process            // nil while it is dead
	onBoot func()              // if not nil; must not block
	lags   []io.Closer         // of a reflector
	ports  map[string]*port    // of a host, by name
	drive  *drive.Drive        // nil unless it has one, and power
	cuts   *rand.Rand          // draws what each cut of the drive keeps

	awaitLibvirt func(context.Context) error // nil unless the host has it
}

func (n *node) SetPower(on bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.on = on
	return n.reconcile()
}

func (n *node) NoteShutdown() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.powerIsCut() {
		return nil
	}
	return durable.WriteFile(filepath.Join(n.disk(), rehearsal.StopNote), nil)
}

func (n *node) State() (State, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return State{Powered: n.ns != nil, Serving: n.serving()}, nil
}

func (n *node) StopDaemon() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.daemon != nil {
		n.daemon.freeze()
	}
	return nil
}

func (n *node) BeginFault(kind scenario.FaultKind) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.faults[kind]++
	err := n.reconcile()
	n.noteInLog(string(kind))
	if err != nil {
		return err
	}
	return n.spoilDisk(kind)
}

func (n *node) EndFault(kind scenario.FaultKind) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.faults[kind]--
	n.noteInLog("end of " + string(kind))
	if n.ns != nil && kind == scenario.FreezeAll && n.faults[kind] == 0 {
		if err := n.thawVMs(); err != nil {
			return err
		}
	}
	return n.reconcile()
}

func (n *node) Lag(by, jitter time.Duration) (end func() error, err error) {
	lag, err := reflector.Lag(n.LagSocket(), by, jitter)
	if err != nil {
		return nil, err
	}
	// A lag lasts while its socket is open. One that is never ended would
	// otherwise end at the next garbage collection.
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lags = append(n.lags, lag)
	return lag.Close, nil
}

// SaveDisk stops the daemon while it copies, so that the copy is of one instant.
func (n *node) SaveDisk() error {
	err := n.StopDaemon()
	n.mu.Lock()
	err = cmp.Or(err, n.saveDisk())
	n.mu.Unlock()
	return cmp.Or(err, n.SetPower(true))
}

// The methods below need n.mu.

func (n *node) powerIsCut() bool {
	return !n.on || n.faults[scenario.Crash]+n.faults[scenario.Wipe]+n.faults[scenario.Rewind] > 0
}

func (n *node) frozen() bool  { return n.faults[scenario.Freeze]+n.faults[scenario.FreezeAll] > 0 }
func (n *node) serving() bool { return n.daemon != nil && !n.frozen() }

// reconcile makes the node's processes agree with its power and its faults.
func (n *node) reconcile() (err error) {
	if n.powerIsCut() {
		return n.powerOff()
	}
	if err := n.powerOn(); err != nil {
		return err
	}
	switch {
	case n.faults[scenario.Kill] > 0:
		n.killDaemon()
	case n.daemon == nil:
		if n.daemon, err = n.startDaemon(); err != nil {
			return err
		}
	}
	if n.daemon != nil && n.frozen() {
		n.daemon.freeze()
	} else if n.daemon != nil {
		n.daemon.signal(unix.SIGCONT)
	}
	if n.faults[scenario.FreezeAll] > 0 {
		_, err = signalAll(n.ns, unix.SIGSTOP)
	}
	return err
}

// thawVMs leaves the daemon to reconcile, since another fault may keep it frozen.
func (n *node) thawVMs() error {
	pids, err := n.ns.Pids()
	for _, pid := range pids {
		if n.daemon == nil || pid != n.daemon.Pid {
			signal(pid, unix.SIGCONT)
		}
	}
	return err
}

func (n *node) killDaemon() {
	if n.daemon != nil {
		n.daemon.kill()
		n.daemon = nil
	}
}

// powerOff stops everything before it kills anything. Otherwise a keeper would
// see its agent die and resume its VM, and peers would see connections close.
func (n *node) powerOff() error {
	if n.ns == nil {
		return nil
	}
	pids, err := signalAll(n.ns, unix.SIGSTOP)
	err = cmp.Or(err, n.machine.net.PowerOff(n.Name), n.cutDrive())
	if n.daemon != nil {
		n.daemon.mayEnd.Store(true)
	}
	alive := append(mappedBy(pids, n.WitnessDir()), n.domains.Look()...) // first, because a staged hypervisor dies with its keeper
	for pid := range pids {
		signal(pid, unix.SIGKILL)
	}
	n.killDaemon()
	if n.machine.log != nil {
		n.machine.log.Add(record.Entry{Blackout: &record.Blackout{Node: n.Name, At: time.Now(), Killed: alive}})
	}
	n.ns = nil
	return cmp.Or(err, os.RemoveAll(n.RunDir()))
}

func (n *node) powerOn() (err error) {
	if n.ns != nil {
		return nil
	}
	if err := cmp.Or(n.mountDrive(), n.machine.net.PowerOn(n.Name), rehearsal.NotePowerOn(n.RunDir()), os.MkdirAll(n.WitnessDir(), 0o755)); err != nil {
		return err
	}
	if n.ns, err = n.machine.net.Namespace(n.Name); err != nil {
		return err
	}
	n.nsID.Store(n.ns.ID())
	err = errors.Join(n.makeBridge(), n.startLibvirt())
	for _, p := range n.ports {
		err = errors.Join(err, topology.Replug(p.ns, n.ns, p.spec.Interface, p.spec.NIC), n.plugIntoBridge(p.spec))
	}
	if n.onBoot != nil {
		n.onBoot()
	}
	return err
}
