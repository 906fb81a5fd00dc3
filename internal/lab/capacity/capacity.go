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

	// copyAge is how long prepared copies have waited for their drain.
	copyAge = 24 * time.Hour
)

// sizes are the VMs' sizes.
var sizes = []fleet.Bytes{4e9, 8e9, 16e9, 32e9, 64e9}

// A WorkingSet is an assumption about how much of its memory each VM writes. Only a prepared
// drain depends much on it.
type WorkingSet struct {
	Name string `json:"name"`

	// Scale multiplies the working set of each workload. If Even is not zero, every VM
	// instead writes evenly over that share of its memory, so that no page of it stays clean.
	Scale float64 `json:"scale,omitzero"`
	Even  float64 `json:"even,omitzero"`
}

// RackSlice is the working sets of scenarios/rack-slice.yaml.
var RackSlice = WorkingSet{Name: "rack-slice", Scale: 1}

// A Drain is what the planner says of one rack.
type Drain struct {
	MeanSize  fleet.Bytes   `json:"mean_size"`
	Uplink    fleet.Rate    `json:"uplink"`
	Estimate  time.Duration `json:"estimate"`
	WireBound time.Duration `json:"wire_bound"`
	Blockers  int           `json:"blockers"` // other than the deadline
	Planning  time.Duration `json:"planning"` // how long the planner took

	// Of a prepared drain only: the working sets, and how long the copying took before it.
	WorkingSet  WorkingSet    `json:"working_set,omitzero"`
	Preparation time.Duration `json:"preparation,omitzero"`
}

// Plan drains a rack whose VMs have that mean size, from 4 to 64 GB.
func Plan(mean fleet.Bytes, uplink fleet.Rate) Drain {
	f, moves := newRack(mean, uplink, RackSlice, &plan.Job{Deadline: fleet.Forever})
	began := time.Now()
	v := plan.Admit(f, nil, moves)
	return Drain{MeanSize: mean, Uplink: uplink, Estimate: v.Estimate, WireBound: v.WireBound, Blockers: len(v.Blockers), Planning: time.Since(began)}
}

// PlanPrepared is Plan, for a rack that was prepared a day before its drain.
func PlanPrepared(mean fleet.Bytes, uplink fleet.Rate, set WorkingSet) Drain {
	f, moves := newRack(mean, uplink, set, &plan.Job{Deadline: fleet.Forever, Ahead: true})
	began := time.Now()
	v := plan.Admit(f, nil, moves)
	drain := plan.DrainOncePrepared(f, moves, copyAge)
	return Drain{mean, uplink, drain.Time, v.WireBound, len(v.Blockers), time.Since(began), set, v.Estimate}
}

// newRack returns the fleet, and a move of the job for each VM of r0.
func newRack(mean fleet.Bytes, uplink fleet.Rate, set WorkingSet, job *plan.Job) (f plan.Fleet, moves []*plan.Transfer) {
	f = plan.Fleet{}
	for i, size := range mix(mean, hostsPerRack*vmsPerHost) {
		// Sizes are spread evenly over the hosts, and workloads over the sizes.
		w := workloadOf((i/hostsPerRack + 7*i) % vmsPerHost)
		if w.workingSet = min(w.workingSet*set.Scale, 1); set.Even > 0 {
			w.workingSet, w.skew = set.Even, 0
		}
		moves = append(moves, move(job, fmt.Sprint("r0h", i%hostsPerRack), size, w))
	}
	for i := range racks * hostsPerRack {
		// Every host is as full as the rack's, and has room for two of the largest VMs.
		rack := fmt.Sprint("r", i/hostsPerRack)
		h := fleet.Host{Name: fmt.Sprint(rack, "h", i%hostsPerRack), Rack: rack, Link: hostLink, Uplink: uplink, Cordoned: rack == "r0"}
		h.Memory = vmsPerHost*mean + 2*sizes[len(sizes)-1]
		f[h.Name] = &plan.Host{Host: h, Used: vmsPerHost * mean}
	}
	return f, moves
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

func move(job *plan.Job, from string, size fleet.Bytes, w workload) *plan.Transfer {
	policy := fleet.Policy{MaxSilence: fleet.DefaultPolicy.MaxSilence, MaxSlowdown: w.slowdown}
	m := &plan.Transfer{Job: job, From: from, VM: fleet.Spec{Memory: size, Policy: policy}}
	p := precopy.Profile{Memory: size, NonZero: size}
	for d := time.Millisecond; d < 4*copyAge; d *= 2 {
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
