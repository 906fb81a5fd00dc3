package winddown

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A snapshot is all that the fleet holds at the end of a run.
type snapshot struct {
	records map[string]fleet.VM
	hosts   map[string]hostContents // those with no lasting fault
	jobs    []string                // that have not ended, and so book links and memory

	struck []string // the nodes with a lasting fault

	// storeUp is false if most of the store has a lasting fault, so that there may
	// be no way to learn how a move ended.
	storeUp      bool
	controllerUp bool // and some controller can lead

	// prepared means that the scenario has copied ahead. Only a controller can free those
	// copies before they expire.
	prepared bool
}

// hostContents is what is on one host.
type hostContents struct {
	copies []*agentv1.Copy
	spares int // memories that its agent keeps for a while, and will give up for any other use
	ports  []string
	machine.Resources
}

// awaitCleanup waits for the last moves to be cleared away and for the clients of
// rebooted hosts to be connected again, and lists what never is.
func (r Run) awaitCleanup(ctx context.Context) (leaks []string) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err := wait.Until(ctx, func() error {
		s, err := r.takeSnapshot(ctx)
		if leaks := append(s.leaks(), s.disconnected(r.Clients)...); err == nil && len(leaks) > 0 {
			err = errors.New(strings.Join(leaks, "\n"))
		}
		return err
	})
	if err != nil {
		return strings.Split(err.Error(), "\n")
	}
	return nil
}

func (r Run) takeSnapshot(ctx context.Context) (snapshot, error) {
	s := snapshot{
		records: r.Recorder.LedgerRecords(), hosts: map[string]hostContents{},
		struck:   r.Faults.StillStruck(),
		prepared: slices.ContainsFunc(r.Bed.Scenario.Steps, scenario.Step.CopiesAhead),
	}
	unstruck := func(nodes []layout.Node) int {
		return len(slices.DeleteFunc(layout.Names(nodes), func(name string) bool { return slices.Contains(s.struck, name) }))
	}
	s.storeUp = 2*unstruck(r.Bed.Stores) > len(r.Bed.Stores)
	s.controllerUp = s.storeUp && unstruck(r.Bed.Controllers) > 0
	var mu sync.Mutex
	err := wait.Each(r.Bed.HostNodes(), func(host *testbed.Node) error {
		if !host.Powered() || slices.Contains(s.struck, host.Name) {
			return nil
		}
		contents, err := readContents(ctx, host)
		if err != nil {
			return fmt.Errorf("%s cannot say what it holds: %w", host.Name, err)
		}
		mu.Lock()
		defer mu.Unlock()
		s.hosts[host.Name] = contents
		return nil
	})
	if err != nil {
		return s, err
	}
	if !s.controllerUp {
		return s, nil
	}
	jobs, err := r.Bed.API.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	if err != nil {
		return s, fmt.Errorf("no controller can list the jobs: %w", err)
	}
	for _, job := range jobs.Jobs {
		if job.Over() {
			continue
		}
		s.jobs = append(s.jobs, job.Order.GetId())
		if job.Order.GetPrepare() { // which no drain has used: cancelling it must free all that it holds
			if _, err := r.Bed.API.SteerJob(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Cancel: true}); err != nil {
				return s, fmt.Errorf("no controller can cancel the preparation of %s: %w", job.Order.Drain, err)
			}
		}
	}
	return s, nil
}

func readContents(ctx context.Context, host *testbed.Node) (contents hostContents, err error) {
	status, err := host.Status(ctx)
	if err != nil {
		return contents, err
	}
	for _, c := range status.Copies {
		if c.Memory == 0 {
			contents.ports = append(contents.ports, c.Vm)
		} else {
			contents.copies = append(contents.copies, c)
		}
	}
	contents.spares = len(status.Spares)
	contents.Resources, err = host.ReadResources()
	return contents, err
}

// leaks lists what should have gone by now.
func (s snapshot) leaks() (leaks []string) {
	// The source of a prepared copy keeps it until a controller tells it otherwise.
	keptPrepared := func(move fleet.Move) bool {
		return s.prepared && move.UnderWay() && (!s.controllerUp || slices.Contains(s.struck, move.From))
	}
	alive, inDoubt := map[string]bool{}, map[string]bool{}
	for _, host := range slices.Sorted(maps.Keys(s.hosts)) {
		held := s.hosts[host]
		if held.TAPs != len(held.copies) {
			leaks = append(leaks, fmt.Sprintf("%s has %d TAPs for %d copies", host, held.TAPs, len(held.copies)))
		}
		if len(held.Memories) > len(held.copies)+held.spares {
			leaks = append(leaks, fmt.Sprintf("%s has not freed a guest's memory: it holds %v for %d copies", host, held.Memories, len(held.copies)))
		}
		for _, c := range held.copies {
			alive[c.Vm], inDoubt[c.Vm] = true, inDoubt[c.Vm] || c.InDoubt
			stillPrepared := fleet.Gate(c.Gate) == fleet.Staged && keptPrepared(s.records[c.Vm].Move)
			if fleet.Gate(c.Gate) != fleet.Running && !c.InDoubt && s.storeUp && !stillPrepared {
				leaks = append(leaks, fmt.Sprintf("%s still holds a %s copy of %s", host, c.Gate, c.Vm))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.records)) {
		move := s.records[name].Move
		// A VM that died in mid-move has nobody to close its record, and books nothing.
		cannotEnd := !s.storeUp || !alive[name] || inDoubt[name] || slices.Contains(s.struck, move.From) || slices.Contains(s.struck, move.To)
		if move.UnderWay() && !cannotEnd && !keptPrepared(move) {
			leaks = append(leaks, fmt.Sprintf("the ledger still has %s's move to %s as %s", name, move.To, move.State))
		}
	}
	for _, job := range s.jobs {
		leaks = append(leaks, fmt.Sprintf("job %s has not ended, and keeps its bookings", job))
	}
	return leaks
}

// disconnected lists the clients that their rebooted hosts have not taken back.
func (s snapshot) disconnected(clients []*testbed.Port) (missing []string) {
	for _, p := range clients {
		if held, asked := s.hosts[p.Host.Name]; asked && s.controllerUp && !p.IsOnBridge() && !slices.Contains(held.ports, p.Spec.Name) {
			missing = append(missing, fmt.Sprintf("%s has not connected its client %s again", p.Host.Name, p.Spec.Name))
		}
	}
	return missing
}
