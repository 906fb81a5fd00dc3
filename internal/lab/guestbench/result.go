package guestbench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// A Result is one run.
type Result struct {
	Prepared   Drain  `json:"prepared"`
	Unprepared Drain  `json:"unprepared"`
	Loads      []Load `json:"loads"`
}

// A Load is how many requests a guest served each second while its copy waited. A machine
// that starves its guests would otherwise pass for one whose guests write little.
type Load struct {
	Guest     string  `json:"guest"`
	PerSecond float64 `json:"per_second"`
}

// A Drain is what one drain of the four guests cost.
type Drain struct {
	NonZero      fleet.Bytes   `json:"non_zero"`
	Sent         fleet.Bytes   `json:"sent"` // before compression
	Wire         fleet.Bytes   `json:"wire"` // by the uplink's counter, so with every header
	ForecastWire fleet.Bytes   `json:"forecast_wire,omitzero"`
	Refreshed    fleet.Bytes   `json:"refreshed,omitzero"` // on the wire, during the wait
	Took         time.Duration `json:"took"`
	Estimate     time.Duration `json:"estimate"`
	Attempts     int           `json:"attempts"`

	// These are the CPU time of the sources' agents.
	Compressing time.Duration `json:"compressing"`
	Sending     time.Duration `json:"sending"` // in all
}

func (d Drain) String() string {
	share := func(bytes fleet.Bytes) float64 { return float64(bytes) / float64(d.NonZero) }
	cores := func(cpu time.Duration) float64 { return cpu.Seconds() / hostsShare.Time(d.Wire).Seconds() }
	text := fmt.Sprintf("%v on the wire, which is %.3f of %v (%.3f before compression), in %d attempts\n", d.Wire, share(d.Wire), d.NonZero, share(d.Sent), d.Attempts)
	if d.ForecastWire > 0 {
		text += fmt.Sprintf("  the forecast was %v, or %+.0f%%; refreshing had sent %v\n", d.ForecastWire, 100*float64(d.ForecastWire-d.Wire)/float64(d.Wire), d.Refreshed)
	}
	return text + fmt.Sprintf("  it took %.1fs, and the estimate was %.1fs\n  %s on the wire takes %.1f cores of a source, of which %.1f compress",
		d.Took.Seconds(), d.Estimate.Seconds(), hostsShare.Bits(), cores(d.Sending), cores(d.Compressing))
}

func (r Result) String() string {
	var loads []string
	for _, load := range r.Loads {
		loads = append(loads, fmt.Sprintf("%s %.0f", load.Guest, load.PerSecond))
	}
	return fmt.Sprintf("requests a second: %s\nprepared: %v\nunprepared: %v", strings.Join(loads, ", "), r.Prepared, r.Unprepared)
}

// countNonZero reads the memory of every guest in the sandbox. Ferry's own figure would also
// count pages that are allocated and hold zeros.
func countNonZero() (total fleet.Bytes, err error) {
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*")
	counted := map[uint64]bool{}
	for _, link := range links {
		var stat unix.Stat_t
		if target, _ := os.Readlink(link); !strings.Contains(target, hypervisor.MemoryName) || unix.Stat(link, &stat) != nil || counted[stat.Ino] {
			continue
		}
		counted[stat.Ino] = true
		file, err := os.Open(link)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		var page [fleet.PageSize]byte
		for offset := int64(0); offset < stat.Size; offset += fleet.PageSize {
			if _, err := file.ReadAt(page[:], offset); err != nil {
				return 0, err
			}
			if page != [fleet.PageSize]byte{} {
				total += fleet.PageSize
			}
		}
	}
	return total, nil
}

// A reading is the running counts of one rack.
type reading struct {
	at                   time.Time
	wire                 fleet.Bytes
	compressing, sending time.Duration
}

func (r *run) read(ctx context.Context, rack string) (now reading, err error) {
	for _, host := range r.Nodes(r.Scenario.Fleet.Hosts(rack)...) {
		metrics, err := host.ReadMetrics(ctx)
		if err != nil {
			return now, err
		}
		now.compressing += seconds(metrics["ferry_agent_compression_seconds_total"])
		now.sending += seconds(metrics["process_cpu_seconds_total"])
	}
	now.at = time.Now()
	links, err := r.Local.ReadLinks()
	for _, link := range links {
		if link.Link == rack {
			now.wire = link.Out
		}
	}
	return now, err
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// summarize is for a drain that has just ended.
func (r *run) summarize(ctx context.Context, job *ferryv1.Job, before reading) (Drain, error) {
	after, err := r.read(ctx, scenario.RackOf(job.Moves[0].From))
	drain := Drain{
		NonZero: r.nonZero, Wire: after.wire - before.wire, Took: after.at.Sub(before.at), Estimate: job.Plan.GetEstimate().AsDuration(),
		Compressing: after.compressing - before.compressing, Sending: after.sending - before.sending,
	}
	for _, m := range job.Moves {
		for _, attempt := range m.Attempts {
			drain.Sent += fleet.Bytes(attempt.Sent)
			drain.Attempts++
		}
	}
	return drain, err
}
