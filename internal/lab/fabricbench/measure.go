package fabricbench

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A spread is how one move's route got about.
type spread struct {
	untimed map[netip.Addr]bool
	reached int
	last    int64
}

type version struct {
	mac      fleet.MAC // the movers' differ
	sequence uint32
}

// measure reads from the simulated hosts' record when each move reached its last endpoint.
func measure(dir string, played []*trial, endpoints int) ([]Outcome, error) {
	spreads := make(map[version]*spread)
	for _, t := range played {
		untimed := make(map[netip.Addr]bool)
		for _, victim := range t.victims {
			untimed[victim] = t.untimed
		}
		for _, r := range t.routes {
			spreads[version{r.MAC, r.Sequence}] = &spread{untimed: untimed}
		}
	}
	if err := follow(dir, spreads); err != nil {
		return nil, err
	}
	var outcomes []Outcome
	for _, t := range played {
		var took []time.Duration
		for i, r := range t.routes {
			s := spreads[version{r.MAC, r.Sequence}]
			if s.reached != endpoints {
				return nil, fmt.Errorf("trial %s: %s reached %d endpoints of %d", t.Trial, r, s.reached, endpoints)
			}
			took = append(took, time.Unix(0, s.last).Sub(t.ordered[i]))
		}
		slices.Sort(took)
		t.P50, t.P99, t.Max = took[len(took)/2], took[len(took)*99/100], took[len(took)-1]
		outcomes = append(outcomes, t.Outcome)
	}
	return outcomes, nil
}

// follow fills in spreads, and checks that no table ever went back.
func follow(dir string, spreads map[version]*spread) (wrong error) {
	tables := make(map[netip.Addr]map[fleet.MAC]uint32)
	err := record.EachInstall(dir, func(in record.Install) {
		if tables[in.Endpoint] == nil {
			tables[in.Endpoint] = make(map[fleet.MAC]uint32)
		}
		had := tables[in.Endpoint][in.MAC]
		if in.Sequence < had {
			wrong = fmt.Errorf("%s went back from sequence %d to %d of %s", in.Endpoint, had, in.Sequence, location.Key{VNI: in.VNI, MAC: in.MAC})
		}
		tables[in.Endpoint][in.MAC] = in.Sequence

		// A member that has rebooted installs what it had once more.
		if s := spreads[version{in.MAC, in.Sequence}]; s != nil && in.Sequence > had {
			s.reached++
			if !s.untimed[in.Endpoint] {
				s.last = max(s.last, in.At)
			}
		}
	})
	return errors.Join(err, wrong)
}

func sum[T ~int64](pids []int, of func(procfs.Proc) T) (total T) {
	for _, pid := range pids {
		if p, err := procfs.NewProc(pid); err == nil {
			total += of(p)
		}
	}
	return total
}

func busy(p procfs.Proc) time.Duration {
	stat, _ := p.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

func resident(p procfs.Proc) fleet.Bytes {
	status, _ := p.NewStatus()
	return fleet.Bytes(status.VmRSS)
}

func peak(p procfs.Proc) fleet.Bytes {
	status, _ := p.NewStatus()
	return fleet.Bytes(status.VmHWM)
}

// String is a table of the trials, in milliseconds.
func (r Result) String() string {
	ms := func(d time.Duration) string {
		if d == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f", d.Seconds()*1000)
	}
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n  cold sync %.1fs; %s a reflector, %s an endpoint\n", r.Setup, r.ColdSync.Seconds(), r.ReflectorMemory, r.EndpointMemory)
	const row = "  %-14s %5v %7s %7s %7s  %s\n"
	fmt.Fprintf(&b, row, "trial", "moves", "p50 ms", "p99 ms", "max ms", "CPU ms a move: reflectors + endpoints")
	for _, t := range r.Trials {
		fmt.Fprintf(&b, row, t.Trial, t.Moves, ms(t.P50), ms(t.P99), ms(t.Max), ms(t.ReflectorCPU)+" + "+ms(t.EndpointCPU))
	}
	return b.String()
}
