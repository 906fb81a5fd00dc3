package modelled

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// keepers holds the copies of VMs on one host. They outlive its agents, and die with its power.
type keepers struct {
	host  string
	links *Links

	compressing atomic.Int64 // the sum of the rates of its first passes

	mu       sync.Mutex // guards the copies too
	thawed   sync.Cond
	frozen   bool
	copies   []*vmCopy // that the host has ever had
	releases []witness.Release
}

// A vmCopy is one copy of a VM: a gate, a label, and the times at which the gate was open.
type vmCopy struct {
	spec     fleet.Spec
	gate     fleet.Gate // empty once the copy has ended
	label    []byte
	watchdog time.Time // when a paused gate opens by itself
	gone     chan struct{}
	seen     witness.Copy
	writer   writer
}

func newKeepers(host string, links *Links) *keepers {
	k := &keepers{host: host, links: links}
	k.thawed.L = &k.mu
	return k
}

// addRunning adds a VM that an earlier agent is taken to have booted.
func (k *keepers) addRunning(vm fleet.VM) {
	booted := handover.Label{}.Agree(handover.Record{VM: vm, Exists: true, Incarnation: vm.Incarnation})
	label, _ := json.Marshal(localvm.Label{Label: booted}) // of plain fields, so it cannot fail
	k.mu.Lock()
	defer k.mu.Unlock()
	k.add(vm.Spec, fleet.Running, label)
}

// add creates a copy. The caller holds k.mu.
func (k *keepers) add(spec fleet.Spec, gate fleet.Gate, label []byte) *vmCopy {
	c := &vmCopy{spec: spec, label: label, gone: make(chan struct{}), seen: witness.Copy{VM: spec.Name, File: fmt.Sprint(k.host, "-", len(k.copies))}}
	c.writer.begin(spec)
	c.setGate(gate)
	k.copies = append(k.copies, c)
	return c
}

func (c *vmCopy) setGate(gate fleet.Gate) {
	switch {
	case gate == fleet.Running && c.gate != fleet.Running:
		c.seen.Runs = append(c.seen.Runs, witness.Run{From: time.Now()})
	case gate != fleet.Running && c.gate == fleet.Running:
		last := &c.seen.Runs[len(c.seen.Runs)-1]
		last.To, last.Paused = time.Now(), gate == fleet.Paused
	}
	c.gate = gate
}

// loseAgent calls kill while no call to a keeper is under way. It then resumes the paused copies,
// since no release can come.
func (k *keepers) loseAgent(kill func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kill()
	k.thawed.Broadcast()
	for _, c := range k.copies {
		if c.gate == fleet.Paused {
			c.setGate(fleet.Running)
		}
	}
}

// losePower ends every copy, and names their witnesses.
func (k *keepers) losePower() (killed []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range k.living() {
		c.setGate("")
		killed = append(killed, c.seen.File)
	}
	return killed
}

// freezeAgent holds up the agent's calls, or lets them go on.
func (k *keepers) freezeAgent(frozen bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.frozen = frozen
	k.thawed.Broadcast()
}

// living returns the copies that have not ended. The caller holds k.mu.
func (k *keepers) living() []*vmCopy {
	return slices.DeleteFunc(slices.Clone(k.copies), func(c *vmCopy) bool { return c.gate == "" })
}

func (k *keepers) count() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.living())
}

func (k *keepers) addEvidence(gates *record.Gates) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range k.copies {
		seen := c.seen
		if seen.Runs = slices.Clone(seen.Runs); c.gate == fleet.Running {
			seen.Runs[len(seen.Runs)-1].To = time.Now()
		}
		gates.Witnesses = append(gates.Witnesses, record.Witness{Host: k.host, Copy: seen})
	}
	gates.Releases = append(gates.Releases, k.releases...)
}

// agentsKeepers is one agent's access to the keepers, which ends with that agent.
type agentsKeepers struct {
	*keepers
	alive context.Context
}

// enter takes the lock once the agent is not frozen, and reports whether the agent still lives.
func (k agentsKeepers) enter() (lives bool) {
	k.mu.Lock()
	for k.frozen && k.alive.Err() == nil {
		k.thawed.Wait()
	}
	return k.alive.Err() == nil
}

func (k agentsKeepers) Launch(ctx context.Context, spec fleet.Spec, gate fleet.Gate, label []byte) (localvm.ModelledCopy, error) {
	if spec.Hypervisor != fleet.Standin {
		return nil, errors.New("a modelled host runs only stand-ins")
	}
	if !wait.For(ctx, launchTime) {
		return nil, context.Cause(ctx)
	}
	defer k.mu.Unlock()
	if !k.enter() {
		return nil, k.alive.Err()
	}
	return heldCopy{k, k.add(spec, gate, label)}, nil
}

func (k agentsKeepers) Orphans() (orphans []localvm.ModelledCopy) {
	defer k.mu.Unlock()
	k.enter()
	for _, c := range k.living() {
		orphans = append(orphans, heldCopy{k, c})
	}
	return orphans
}
