package machine

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/rehearsal"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/modelled"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A modelledRack is the node in which the modelled hosts of one rack run.
type modelledRack struct {
	layout.Node
	*modelled.Rack
	ns *topology.Namespace
}

// StartModelledRacks starts the racks' processes, with the VMs running and no agent yet.
func (m *Local) StartModelledRacks(vms []fleet.VM) (err error) {
	if m.links, err = modelled.OpenLinks(layout.ModelledLinks, m.layout.Scenario.Fleet); err != nil {
		return err
	}
	byHost := map[string][]fleet.VM{}
	var first modelled.FirstRoutes
	for _, vm := range vms {
		byHost[vm.Host] = append(byHost[vm.Host], vm)
		first.Incarnation, first.Routes = vm.Incarnation, append(first.Routes, location.At(vm.NIC, m.nodes[vm.Host].Addr, vm.Sequence))
	}
	if err := first.Save(layout.ModelledRoutes); err != nil {
		return err
	}
	return wait.Each(m.racks, func(r *modelledRack) error {
		log, err := m.OpenLog(r.Name)
		if err != nil {
			return err
		}
		defer log.Close()
		if r.ns, err = m.net.Namespace(r.Name); err != nil {
			return err
		}
		cmd := sandbox.Self(modelled.Verb, r.Name)
		cmd.Stderr = log
		if r.Rack, err = modelled.Start(m.layout.ModelledRack(r.Name, byHost), cmd, r.ns.Start); err != nil {
			return err
		}
		go func() {
			m.fail(fmt.Errorf("the modelled hosts of %s ended by themselves (%v)%s", r.Name, cmd.Wait(), m.logTail(r.Name)))
		}()
		return nil
	})
}

// addModelledHosts makes a Node of each host in the layout's ModelledRacks.
func (m *Local) addModelledHosts() {
	asking := make(chan struct{}, modelledHostsAskedAtOnce)
	for _, n := range m.layout.ModelledRacks {
		rack := &modelledRack{Node: n}
		m.racks = append(m.racks, rack)
		for name := range n.Members {
			m.modelled[name] = &modelledHost{node: m.nodes[name], rack: rack, asking: asking}
		}
	}
}

// A modelledHost is a Node that has no namespace or process of its own.
type modelledHost struct {
	*node
	rack   *modelledRack
	asking chan struct{} // has a token for each call of Status, to any host

	// node.mu guards these.
	condition modelled.Condition
	silent    bool
}

func (h *modelledHost) SetPower(on bool) error { return h.change(func() { h.on = on }) }

func (h *modelledHost) BeginFault(kind scenario.FaultKind) error {
	if err := h.change(func() { h.faults[kind]++ }); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.spoilDisk(kind)
}

func (h *modelledHost) EndFault(kind scenario.FaultKind) error {
	return h.change(func() { h.faults[kind]-- })
}

func (h *modelledHost) StopDaemon() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	frozen := h.condition
	frozen.Frozen = true
	return h.enter(frozen)
}

// change makes the host agree with its power and its faults, after an edit of those.
func (h *modelledHost) change(edit func()) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	edit()
	return h.enter(modelled.Condition{Host: h.Name, Powered: !h.powerIsCut(), Killed: h.faults[scenario.Kill] > 0, Frozen: h.frozen()})
}

// enter silences the host first if it is to be off or frozen, so that nobody sees its agent stop.
func (h *modelledHost) enter(next modelled.Condition) error {
	silence := func(silent bool) error {
		if silent == h.silent {
			return nil
		}
		h.silent = silent
		return h.machine.net.Silence(h.Name, silent)
	}
	silent := !next.Powered || next.Frozen
	if err := silence(silent || h.silent && next.Killed); err != nil {
		return err
	}
	if next.Powered && !h.condition.Powered {
		if err := rehearsal.NotePowerOn(h.RunDir()); err != nil {
			return err
		}
	}
	killed, err := h.rack.Set(next)
	if err == nil && h.condition.Powered && !next.Powered {
		if h.machine.log != nil { // a lab that is only up records nothing
			h.machine.log.Add(record.Entry{Blackout: &record.Blackout{Node: h.Name, At: time.Now(), Killed: killed}})
		}
		err = os.RemoveAll(h.RunDir())
	}
	h.condition = next
	return cmp.Or(err, silence(silent))
}

func (h *modelledHost) State() (State, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c := h.condition
	return State{Powered: c.Powered, Serving: c.Powered && !c.Killed && !c.Frozen}, nil
}

// SaveDisk cannot stop the agent, so it copies again if a file has vanished meanwhile.
func (h *modelledHost) SaveDisk() error {
	ctx, cancel := context.WithTimeout(context.Background(), BootTimeout)
	defer cancel()
	return wait.Until(ctx, func() error { return cmp.Or(os.RemoveAll(h.savedDisk()), copyTree(h.savedDisk(), h.disk())) })
}

// Status asks from the rack's own address, which no cut separates from its hosts.
func (h *modelledHost) Status(ctx context.Context) (*agentv1.StatusResponse, error) {
	h.asking <- struct{}{}
	defer func() { <-h.asking }()
	state, _ := h.State() // which cannot fail
	return h.askStatus(ctx, state.Serving, func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: h.rack.Addr.AsSlice()}}
		err = h.rack.ns.Do(func() (err error) {
			conn, err = dialer.DialContext(ctx, network, address)
			return err
		})
		return conn, err
	})
}

// ReadResources counts a TAP for each copy that a keeper holds.
func (h *modelledHost) ReadResources() (Resources, error) {
	copies, err := h.rack.Copies(h.Name)
	return Resources{TAPs: copies}, err
}

func (h *modelledHost) LogTail() string     { return h.machine.logTail(h.rack.Name) }
func (*modelledHost) Plug(fleet.Spec) error { return modelled.ErrNoPackets }
