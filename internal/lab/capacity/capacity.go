// Package capacity asks the planner how long a rack of real size takes to drain.
//
// It moves nothing: its figures are the estimates that a dry run would give, for
// 1,200 VMs on 40 hosts in a fleet of 4,000.
package capacity

import (
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

const (
	racks, hostsPerRack, vmsPerHost = 100, 40, 30

	hostLink = 10 * fleet.Gbit

	// Deadline is the time that a rack should take.
	Deadline = 20 * time.Minute
)

// sizes are the VMs' sizes.
var sizes = []fleet.Bytes{4e9, 8e9, 16e9, 32e9, 64e9}

// A Drain is what the planner says of one rack.
type Drain struct {
	MeanSize  fleet.Bytes   `json:"mean_size"`
	Uplink    fleet.Rate    `json:"uplink"`
	Estimate  time.Duration `json:"estimate"`
	WireBound time.Duration `json:"wire_bound"`
	Blockers  int           `json:"blockers"` // other than the deadline
	Planning  time.Duration `json:"planning"` // how long the planner took
}

// Plan drains a rack whose VMs have that mean size, from 4 to 64 GB.
func Plan(mean fleet.Bytes, uplink fleet.Rate) Drain {
	f, job := plan.Fleet{}, &plan.Job{Deadline: fleet.Forever}
	var moves []*plan.Move
	for i, size := range mix(mean, hostsPerRack*vmsPerHost) {
		// Sizes are spread evenly over the hosts, and workloads over the sizes.
		moves = append(moves, move(job, fmt.Sprint("r0h", i%hostsPerRack), size, workloadOf((i/hostsPerRack+7*i)%vmsPerHost)))
	}
	for i := range racks * hostsPerRack {
		// Every host is as full as the rack's, and has room for two of the largest VMs.
		rack := fmt.Sprint("r", i/hostsPerRack)
		h := fleet.Host{Name: fmt.Sprint(rack, "h", i%hostsPerRack), Rack: rack, Link: hostLink, Uplink: uplink, Cordoned: rack == "r0"}
		h.Memory = vmsPerHost*mean + 2*sizes[len(sizes)-1]
		f[h.Name] = &plan.Host{Host: h, Used: vmsPerHost * mean}
	}
	began := time.Now()
	v := plan.Admit(f, nil, moves)
	return Drain{mean, uplink, v.Estimate, v.WireBound, len(v.Blockers), time.Since(began)}
}

// mix draws sizes with the given mean, each a constant factor rarer or commoner
// than the one before.
func mix(mean fleet.Bytes, count int) (vms []fleet.Bytes) {
	draw := func(step int) []fleet.Bytes {
		factor, total := math.Exp(float64(step-2000)/200), 0.0
		var upTo []float64
		for i := range sizes {
			total += math.Pow(factor, float64(i))
			upTo = append(upTo, total)
		}
		vms := make([]fleet.Bytes, count)
		for i := range vms {
			vms[i] = sizes[sort.SearchFloat64s(upTo, total*(float64(i)+0.5)/float64(count))]
		}
		return vms
	}
	return draw(sort.Search(4000, func(step int) bool {
		var sum fleet.Bytes
		for _, size := range draw(step) {
			sum += size
		}
		return sum >= mean*fleet.Bytes(count)
	}))
}

// A workload is one of those of scenarios/rack-slice.yaml.
type workload struct {
	count      int // in a host's thirty
	rate       fleet.Rate
	skew       float64 // Zipf's exponent; zero is uniform
	workingSet float64
	slowdown   float64
}

var workloads = []workload{
	{20, 5 * fleet.MBps, 1.1, 0.3, 0.9},
	{5, 30 * fleet.MBps, 1.1, 0.4, 0.9},
	{3, 40 * fleet.MBps, 1.1, 0.1, 0},
	{1, 300 * fleet.MBps, 1.1, 0.5, 0.2},
	{1, 900 * fleet.MBps, 0, 0.8, 0.3},
}

func workloadOf(i int) (w workload) {
	for _, w = range workloads {
		if i -= w.count; i < 0 {
			break
		}
	}
	return w
}

func move(job *plan.Job, from string, size fleet.Bytes, w workload) *plan.Move {
	policy := fleet.Policy{MaxSilence: fleet.DefaultPolicy.MaxSilence, MaxSlowdown: w.slowdown}
	m := &plan.Move{Job: job, From: from, VM: fleet.Spec{Memory: size, Policy: policy}}
	p := precopy.Profile{Memory: size, NonZero: size}
	for d := time.Millisecond; d < 10*time.Minute; d *= 4 {
		p.Curve = append(p.Curve, precopy.Point{Within: d, Written: w.written(size, d)})
	}
	m.SetProfile(p)
	return m
}

// written is the distinct memory that the workload is expected to write within d.
// Pages of about the same rank are summed together.
func (w workload) written(size fleet.Bytes, d time.Duration) fleet.Bytes {
	pages, writes := w.workingSet*float64(size)/fleet.PageSize, float64(w.rate.In(d))/fleet.PageSize
	sum := func(term func(weight float64) float64) (total float64) {
		for rank := 1.0; rank <= pages; {
			width := min(math.Ceil(rank/4), pages-rank+1)
			total += width * term(math.Pow(rank+(width-1)/2, -w.skew))
			rank += width
		}
		return total
	}
	all := sum(func(weight float64) float64 { return weight })
	return fleet.Bytes(fleet.PageSize * sum(func(weight float64) float64 { return -math.Expm1(-writes * weight / all) }))
}
