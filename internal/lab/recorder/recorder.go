// Package recorder gathers the evidence of a run that belongs to no one machine:
// the ledger's changes, the links' counters, and what each agent says that it holds.
//
// It also starts and ends the recording on every machine, passes the agents' events
// between them, and remembers the latest for the rest of the lab. The files are
// those of package record, and what they mean is left to package judge.
package recorder

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/pathprobe"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Recorder writes the log of part 0's record. It is safe for concurrent use.
type Recorder struct {
	*record.Log
	bed    *testbed.Testbed
	mirror *ledger.Mirror
	links  linkFilter

	mu        sync.Mutex
	vms       map[string]fleet.VM    // those of the Setup, as the ledger last had them
	events    map[string]trace.Event // by VM: the latest
	checked   map[string]bool        // by move: its source has made the whole-memory check
	lastEvent time.Time

	followsLedger bool // its first update has come, which mostly repeats the Setup
}

// New returns a Recorder for a testbed that has booted.
func New(bed *testbed.Testbed) *Recorder {
	r := &Recorder{Log: bed.Local.Log(), bed: bed, vms: map[string]fleet.VM{}, events: map[string]trace.Event{}, checked: map[string]bool{}}
	for _, vm := range bed.VMs {
		r.vms[vm.Name] = vm
	}
	return r
}

// Begin logs the fleet as it stands, and follows it from here on. An agent that
// holds its move at a phase goes no further until atPhase has returned.
func (r *Recorder) Begin(ctx context.Context, atPhase func(trace.Event)) (setup record.Setup, err error) {
	bed := r.bed
	setup = record.Setup{
		Scenario: bed.Scenario, Reflectors: layout.Names(bed.Reflectors), Stores: layout.Names(bed.Stores),
		Hosts: slices.Clone(bed.SimHosts), VMs: bed.VMs, Control: layout.ControlVM, Followers: len(bed.Machines) - 1,
		ComparesMemory: bed.ComparesMemory(),
	}
	for _, n := range bed.Hosts {
		if n.Unwatched {
			setup.Unwatched = append(setup.Unwatched, bed.HostRecord(n))
		} else {
			setup.Hosts = append(setup.Hosts, bed.HostRecord(n))
		}
	}
	if setup.Followers > 0 {
		setup.Parts = bed.PartsOfNodes()
		setup.ProbeInterval = pathprobe.Interval(len(bed.Machines))
	}
	if setup.Routes, err = r.watchLedger(ctx); err != nil {
		return setup, err
	}
	r.Add(record.Entry{Setup: &setup})
	r.AwaitRoom()
	go func() {
		for wait.For(ctx, linkInterval) {
			r.logLinks(false)
		}
	}()
	if err := r.timeTenantReads(ctx); err != nil {
		return setup, err
	}
	// This machine begins first, so that it is ready for the others' events.
	events := listener{r, atPhase}
	begin := func(m machine.Machine) error { return m.BeginRecording(ctx, bed.VMs, events) }
	if err := begin(bed.Machines[0]); err != nil {
		return setup, err
	}
	return setup, wait.Each(bed.Machines[1:], begin)
}

// End takes the last evidence, while the VMs still run, and closes the record on
// every machine.
func (r *Recorder) End(ctx context.Context, span record.Span, leaks []string) error {
	r.Add(record.Entry{Span: &span})
	if len(leaks) > 0 {
		r.Add(record.Entry{Leaks: leaks})
	}
	r.LogLinks()
	r.LogStatus(ctx, r.bed.HostNodes())
	syncing, cancel := context.WithTimeout(ctx, ledgerSyncTimeout)
	defer cancel()
	_ = r.mirror.Sync(syncing) // the store may be down for good
	return wait.Each(r.bed.Machines, machine.Machine.EndRecording)
}

// LogStatus logs what each of the hosts holds, if its agent answers.
func (r *Recorder) LogStatus(ctx context.Context, hosts []*testbed.Node) {
	wait.Do(hosts, func(host *testbed.Node) {
		answer, err := host.Status(ctx)
		if err != nil {
			return
		}
		status := record.Status{At: time.Now(), Host: host.Name, Packets: answer.Packets}
		for _, c := range answer.Copies {
			status.Copies = append(status.Copies, record.Copy{VM: c.Vm, Gate: fleet.Gate(c.Gate), InDoubt: c.InDoubt})
		}
		r.Add(record.Entry{Status: &status})
	})
}
