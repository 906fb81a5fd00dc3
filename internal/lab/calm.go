package lab

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// calmPatience is how long the fleet has to tidy up after the last step and the
// last fault. What is there after that has leaked.
const calmPatience = 20 * time.Second

// A stocktaking is all that the fleet holds at the end of a run.
type stocktaking struct {
	records map[string]fleet.VM
	hosts   map[string]holding // those that no lasting fault has hold of
	harmed  []string           // the other nodes
	jobs    []string           // that have not ended, and so book links and room

	storeless []string // harmed hosts that cannot tell the ledger that a VM has come

	// settling is false if a lasting fault has hold of most of the store, so that
	// there may be no way to learn how a move ended.
	settling bool
	governed bool // and some controller can lead
}

// A holding is what is on one host.
type holding struct {
	copies   []*agentv1.Copy
	taps     int
	external []string
}

// awaitCalm waits for the last moves to be cleared away and for the clients of
// rebooted hosts to be connected again, and lists what never is.
func (l *lab) awaitCalm(ctx context.Context, harmed, storeless []string, clients []*port) (leaks []string) {
	ctx, cancel := context.WithTimeout(ctx, calmPatience)
	defer cancel()
	err := await(ctx, func() error {
		stock, err := l.takeStock(ctx, harmed)
		stock.storeless = storeless
		if leaks := append(stock.leaks(), stock.unplugged(clients)...); err == nil && len(leaks) > 0 {
			err = errors.New(strings.Join(leaks, "\n"))
		}
		return err
	})
	if err != nil {
		return strings.Split(err.Error(), "\n")
	}
	return nil
}

// watchRecovery keeps the record open until it can show whether the fleet got over
// its faults. A run that ended with the last of them would be excused everything.
func (l *lab) watchRecovery(ctx context.Context, played time.Time, harmed []string) {
	if len(harmed) == 0 {
		patience, cancel := context.WithTimeout(ctx, calmPatience)
		defer cancel()
		await(patience, func() error { // the judge reads the tables for itself
			answer, err := l.api.ListLagging(patience, &ferryv1.ListLaggingRequest{})
			if slices.ContainsFunc(answer.GetLagging(), func(e *ferryv1.Laggard) bool { return l.isPowered(e.Name) }) {
				return errors.New("an endpoint lags")
			}
			return err
		})
	} else {
		l.awaitChecks(ctx)
	}
	wait.For(ctx, time.Until(played.Add(afterMove)))
}

// awaitChecks keeps the record open for the whole-memory checks of the moves that
// a lasting fault keeps from ending.
func (l *lab) awaitChecks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, calmPatience)
	defer cancel()
	each(l.pick(names(l.hosts)...), func(host *machine) error {
		return await(ctx, func() error {
			if !host.serving() {
				return nil
			}
			status, err := l.recorder.status(ctx, host)
			for _, c := range status.GetCopies() {
				if fleet.Gate(c.Gate) == fleet.Released && !l.recorder.isChecked(c.Move) {
					return errors.New("a copy is unchecked")
				}
			}
			return err
		})
	})
}

func (l *lab) isPowered(endpoint string) bool {
	host := l.machines[endpoint]
	return host == nil || host.powered()
}

func (l *lab) takeStock(ctx context.Context, harmed []string) (stocktaking, error) {
	sound := func(nodes []node) int {
		return len(slices.DeleteFunc(names(nodes), func(name string) bool { return slices.Contains(harmed, name) }))
	}
	stock := stocktaking{records: l.recorder.latest(), hosts: map[string]holding{}, harmed: harmed, settling: 2*sound(l.stores) > len(l.stores)}
	for _, host := range l.pick(names(l.hosts)...) {
		if !host.powered() || slices.Contains(harmed, host.Name) {
			continue
		}
		held, err := l.holdingOf(ctx, host)
		if err != nil {
			return stock, fmt.Errorf("%s cannot say what it holds: %w", host.Name, err)
		}
		stock.hosts[host.Name] = held
	}
	if stock.governed = stock.settling && sound(l.controllers) > 0; !stock.governed {
		return stock, nil
	}
	jobs, err := l.api.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	if err != nil {
		return stock, fmt.Errorf("no controller can list the jobs: %w", err)
	}
	for _, job := range jobs.Jobs {
		if !job.Over() {
			stock.jobs = append(stock.jobs, job.Order.GetId())
		}
	}
	return stock, nil
}

func (l *lab) holdingOf(ctx context.Context, host *machine) (held holding, err error) {
	status, err := l.recorder.status(ctx, host)
	if err != nil {
		return held, err
	}
	for _, c := range status.Copies {
		if c.Memory == 0 {
			held.external = append(held.external, c.Vm)
		} else {
			held.copies = append(held.copies, c)
		}
	}
	held.taps, err = host.countTAPs()
	return held, err
}

func (m *machine) countTAPs() (taps int, err error) {
	if m.away() {
		err = m.ask("CountTAPs", Order{}, &taps)
		return taps, err
	}
	err = m.namespace().Do(func() error {
		links, err := netlink.LinkList()
		taps = len(slices.DeleteFunc(links, func(link netlink.Link) bool { return link.Type() != "tuntap" }))
		return err
	})
	return taps, err
}

// leaks lists what should have gone by now. A keeper holds its copy's memory
// and its TAP, so a TAP too many is also memory that its agent has forgotten.
func (s stocktaking) leaks() (leaks []string) {
	alive, doubted := map[string]bool{}, map[string]bool{}
	for _, host := range slices.Sorted(maps.Keys(s.hosts)) {
		held := s.hosts[host]
		if held.taps != len(held.copies) {
			leaks = append(leaks, fmt.Sprintf("%s has %d TAPs for %d copies", host, held.taps, len(held.copies)))
		}
		for _, c := range held.copies {
			alive[c.Vm], doubted[c.Vm] = true, doubted[c.Vm] || c.InDoubt
			unsettled := slices.Contains(s.storeless, c.To) && s.records[c.Vm].Move.UnderWay()
			if fleet.Gate(c.Gate) != fleet.Running && !c.InDoubt && s.settling && !unsettled {
				leaks = append(leaks, fmt.Sprintf("%s still holds a %s copy of %s", host, c.Gate, c.Vm))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.records)) {
		move := s.records[name].Move
		// A VM that died in mid-move has nobody to close its record, and books nothing.
		stuck := !s.settling || !alive[name] || doubted[name] || slices.Contains(s.harmed, move.From) || slices.Contains(s.harmed, move.To)
		if move.UnderWay() && !stuck {
			leaks = append(leaks, fmt.Sprintf("the ledger still has %s's move to %s as %s", name, move.To, move.State))
		}
	}
	for _, job := range s.jobs {
		leaks = append(leaks, fmt.Sprintf("job %s has not ended, and keeps its bookings", job))
	}
	return leaks
}

func (s stocktaking) unplugged(clients []*port) (faults []string) {
	for _, p := range clients {
		if held, asked := s.hosts[p.host.Name]; asked && s.governed && !slices.Contains(held.external, p.spec.Name) {
			faults = append(faults, fmt.Sprintf("%s has not connected its client %s again", p.host.Name, p.spec.Name))
		}
	}
	return faults
}
