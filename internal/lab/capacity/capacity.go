// Package capacity asks the planner how long a rack of real size takes to drain.
//
// It moves nothing: its figures are the estimates that a dry run would give, for
// 1,200 VMs on 40 hosts in a fleet of 4,000. The VMs write and compress as real programs were
// measured to.
package capacity

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	racks, hostsPerRack, vmsPerHost = 100, 40, 30

	hostLink = 10 * fleet.Gbit

	// Deadline is the time that a rack should take.
	Deadline = 20 * time.Minute
)

// sizes are the VMs' sizes.
var sizes = []fleet.Bytes{4e9, 8e9, 16e9, 32e9, 64e9}

// A Rack is what is assumed of one rack, and of its drain.
type Rack struct {
	MeanSize fleet.Bytes `json:"mean_size"` // of VMs from 4 to 64 GB
	Uplink   fleet.Rate  `json:"uplink"`
	Cores    float64     `json:"cores"`             // that each host spends on compression
	Scalar   bool        `json:"scalar,omitzero"`   // the hosts lack AVX-512
	Only     string      `json:"workload,omitzero"` // that every VM runs; empty for an equal mix of all

	// Storage is what the shared storage can spare. OnDisk, unless zero, is the share of every VM's
	// memory that is blocks of its disks, in place of its workload's own.
	Storage fleet.Rate `json:"storage,omitzero"`
	OnDisk  float64    `json:"on_disk,omitzero"`

	// CopyAge is how long the VMs' copies have waited, and zero for a drain that is not prepared.
	// A drain that is Scheduled has its copies swept before its window.
	CopyAge   time.Duration `json:"copy_age,omitzero"`
	Scheduled bool          `json:"scheduled,omitzero"`
}

// A Drain is what the planner says of one rack.
type Drain struct {
	Rack
	Estimate    time.Duration `json:"estimate"`
	WireBound   time.Duration `json:"wire_bound"`
	Preparation time.Duration `json:"preparation,omitzero"` // how long the copying ahead took
	Blockers    int           `json:"blockers"`             // other than the deadline
	Planning    time.Duration `json:"planning"`             // how long the planner took
}

// Plan asks the planner about a rack.
func Plan(rack Rack) Drain {
	job := &plan.Job{Deadline: fleet.Forever, Ahead: rack.CopyAge > 0}
	if rack.Scheduled {
		job.UntilWindow = rack.CopyAge
	}
	f, moves := rack.build(job)
	began := time.Now()
	v := plan.Admit(f, nil, moves)
	drain := Drain{Rack: rack, Estimate: v.Estimate, WireBound: v.WireBound, Blockers: len(v.Blockers)}
	if job.Ahead {
		drain.Preparation = v.Estimate
		drain.Estimate = plan.DrainOncePrepared(f, moves, rack.CopyAge).Time
	}
	drain.Planning = time.Since(began)
	return drain
}

// build returns the fleet, and a move of the job for each VM of r0.
func (r Rack) build(job *plan.Job) (f plan.Fleet, moves []*plan.Transfer) {
	mean, uplink := r.MeanSize, r.Uplink
	chosen := slices.DeleteFunc(slices.Clone(workloads), func(w workload) bool { return r.Only != "" && w.name != r.Only })
	for i, size := range mix(mean, hostsPerRack*vmsPerHost) {
		// Sizes are spread evenly over the hosts, and workloads over the hosts and the sizes.
		m := &plan.Transfer{Job: job, From: fmt.Sprint("r0h", i%hostsPerRack), VM: fleet.Spec{Memory: size, Policy: fleet.DefaultPolicy}}
		m.SetProfile(chosen[(i+i/hostsPerRack)%len(chosen)].profile(size, r))
		moves = append(moves, m)
	}
	f = plan.Fleet{}
	for i := range racks * hostsPerRack {
		// Every host is as full as the rack's, and has room for two of the largest VMs.
		rack := fmt.Sprint("r", i/hostsPerRack)
		h := fleet.Host{Name: fmt.Sprint(rack, "h", i%hostsPerRack), Rack: rack, Link: hostLink, Uplink: uplink, Cordoned: rack == "r0"}
		h.Memory = vmsPerHost*mean + 2*sizes[len(sizes)-1]
		f[h.Name] = &plan.Host{Host: h, Used: vmsPerHost * mean, Storage: r.Storage}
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
