package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

// A machine is a node as it runs: a namespace, a disk, and a service.
//
// Faults overlap, so it counts the harms that it suffers, and after each change
// makes its processes agree with the counts.
type machine struct {
	node
	lab  *lab
	args []string // of its service

	mu       sync.Mutex
	on       bool
	harms    map[scenario.FaultKind]int
	ns       *topology.Namespace // nil while the power is off
	service  *process            // nil while it is dead
	rebooted func()              // if not nil; must not block
	lags     []io.Closer         // of a reflector
	ports    []*port             // of tenants' programs
}

func (m *machine) snapshot() string { return m.disk(m.lab.Dir) + ".began" }

// suffer does one harm to the machine's processes, and returns when it is sure
// that they can do no more than the harm allows.
func (m *machine) suffer(harm scenario.FaultKind) error {
	if m.away() {
		return m.ask("Suffer", Order{Harm: harm}, nil)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.harms[harm]++
	err := m.settle()
	m.lab.note(m.Name, string(harm))
	if err != nil || harm != scenario.Wipe && harm != scenario.Rewind {
		return err
	}
	disk := m.disk(m.lab.Dir)
	if err := os.RemoveAll(disk); err != nil || harm == scenario.Wipe {
		return err
	}
	return copyTree(disk, m.snapshot())
}

// recover undoes one harm.
func (m *machine) recover(harm scenario.FaultKind) error {
	if m.away() {
		return m.ask("Recover", Order{Harm: harm}, nil)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.harms[harm]--
	m.lab.note(m.Name, "end of "+string(harm))
	if m.ns != nil && harm == scenario.FreezeAll && m.harms[harm] == 0 {
		if err := m.thawVMs(); err != nil {
			return err
		}
	}
	return m.settle()
}

// flipSwitch turns the machine on or off, as an operator does.
func (m *machine) flipSwitch(on bool) error {
	if m.away() {
		return m.ask("FlipSwitch", Order{On: on}, nil)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.on = on
	return m.settle()
}

func (m *machine) dark() bool {
	return !m.on || m.harms[scenario.Crash]+m.harms[scenario.Wipe]+m.harms[scenario.Rewind] > 0
}

func (m *machine) frozen() bool { return m.harms[scenario.Freeze]+m.harms[scenario.FreezeAll] > 0 }

// namespace is nil while the power is off, and on every part but its own.
func (m *machine) namespace() *topology.Namespace {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ns
}

// A State says whether a node has power, and whether its service can run.
type State struct{ Powered, Serving bool }

func (m *machine) state() (s State) {
	if m.away() {
		if err := m.ask("State", Order{}, &s); err != nil {
			m.lab.fail(err)
		}
		return s
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return State{Powered: m.ns != nil, Serving: m.service != nil && !m.frozen()}
}

func (m *machine) powered() bool { return m.state().Powered }
func (m *machine) serving() bool { return m.state().Serving }

func (m *machine) settle() (err error) {
	if m.dark() {
		return m.powerOff()
	}
	if err := m.powerOn(); err != nil {
		return err
	}
	switch {
	case m.harms[scenario.Kill] > 0:
		m.killService()
	case m.service == nil:
		if m.service, err = m.lab.spawn(m.Name, m.ns, sandbox.Self(m.args...)); err != nil {
			return err
		}
	}
	if m.service != nil && m.frozen() {
		m.service.freeze()
	} else if m.service != nil {
		m.service.Signal(unix.SIGCONT)
	}
	if m.harms[scenario.FreezeAll] > 0 {
		_, err = signalAll(m.ns, unix.SIGSTOP)
	}
	return err
}

// thawVMs leaves the service to settle, since it may be frozen twice over.
func (m *machine) thawVMs() error {
	pids, err := m.ns.Pids()
	for _, pid := range pids {
		if m.service == nil || pid != m.service.Pid {
			unix.Kill(pid, unix.SIGCONT)
		}
	}
	return err
}

// stun stops the service at once, ahead of a harm that takes longer to do.
func (m *machine) stun() {
	if m.away() {
		_ = m.ask("Stun", Order{}, nil) // if that part has gone, the harm will say so
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.service != nil {
		m.service.freeze()
	}
}

func (m *machine) killService() {
	if m.service != nil {
		m.service.end(unix.SIGKILL)
		<-m.service.gone
		m.service = nil
	}
}

// powerOff stops everything before it kills anything. Otherwise a keeper would
// see its agent die and resume its VM, and peers would see connections close.
func (m *machine) powerOff() error {
	if m.ns == nil {
		return nil
	}
	pids, err := signalAll(m.ns, unix.SIGSTOP)
	err = cmp.Or(err, m.lab.net.PowerOff(m.Name))
	if m.service != nil {
		m.service.doomed.Store(true)
	}
	alive := mappedBy(pids, m.witness()) // first, for a hypervisor dies with its keeper
	for pid := range pids {
		unix.Kill(pid, unix.SIGKILL)
	}
	m.killService()
	m.lab.recorder.Add(record.Entry{Blackout: &record.Blackout{Node: m.Name, At: time.Now(), Killed: alive}})
	m.ns = nil
	return cmp.Or(err, os.RemoveAll(m.run()))
}

func (m *machine) powerOn() (err error) {
	if m.ns != nil {
		return nil
	}
	if err := cmp.Or(m.lab.net.PowerOn(m.Name), os.MkdirAll(m.run(), 0o755), os.MkdirAll(m.witness(), 0o755)); err != nil {
		return err
	}
	if m.ns, err = m.lab.net.Namespace(m.Name); err != nil {
		return err
	}
	for _, p := range m.ports {
		err = errors.Join(err, topology.Replug(p.ns, m.ns, p.spec.Interface, p.spec.NIC))
	}
	if m.rebooted != nil {
		m.rebooted()
	}
	return err
}

// saveDisk keeps the disk as it is now, for a rewind.
func (m *machine) saveDisk() error {
	if m.away() {
		return m.ask("SaveDisk", Order{}, nil)
	}
	m.stun()
	return cmp.Or(copyTree(m.snapshot(), m.disk(m.lab.Dir)), m.flipSwitch(true))
}

// awaitHealth returns when the service says that it is well, or else what it
// last said.
func (m *machine) awaitHealth(ctx context.Context) error {
	return await(ctx, func() error { return m.health(ctx) })
}

// web keeps no connections: one to a machine that has since lost power would hang.
var web = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (m *machine) health(ctx context.Context) error {
	url := fmt.Sprintf("http://%s/healthz", netip.AddrPortFrom(m.Addr, fleet.MetricsPort))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(body)))
	}
	return err
}
