// Package fabricbench measures how soon a move reaches the last of thousands of
// endpoints, and what that costs.
//
// It runs the real store and reflectors, and simulated hosts, with no VMs: a move is
// opened in the ledger, and then its destination is told to advertise. Time runs
// from that order until the last endpoint's table has the route. A move that some
// table never gets, or a table that goes back, fails the run.
package fabricbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Setup is one fabric, and the trials that are played on it in turn.
type Setup struct {
	Endpoints  int        `json:"endpoints"`
	Routes     int        `json:"routes"`
	Reflectors int        `json:"reflectors"`
	FRR        bool       `json:"frr,omitzero"` // the reflectors are FRR's bgpd
	Link       fleet.Rate `json:"link"`         // of each reflector; zero for unshaped
	Rate       int        `json:"rate"`         // moves a second
	Trials     []string   `json:"trials"`
}

func (s Setup) String() string {
	kind, link := "Ferry", "unshaped"
	if s.FRR {
		kind = "FRR"
	}
	if s.Link > 0 {
		link = s.Link.Bits()
	}
	return fmt.Sprintf("%d endpoints, %d routes, %d %s reflectors, %s, %d moves/s", s.Endpoints, s.Routes, s.Reflectors, kind, link, s.Rate)
}

// Suites are the setups that the published figures come from.
var Suites = map[string][]Setup{
	"pair":   {{4000, 120000, 2, false, 10 * fleet.Gbit, 20, []string{"steady", "burst", "burst-unshaped"}}},
	"faults": {{4000, 120000, 2, false, 10 * fleet.Gbit, 20, []string{"kill", "freeze", "reconnect", "reboot", "stick", "outage"}}},
	"pairs":  {{4000, 120000, 4, false, 10 * fleet.Gbit, 20, []string{"steady", "burst"}}},
	"frr":    {{4000, 120000, 2, true, 0, 20, []string{"steady", "burst"}}},
	"scale": {
		{1000, 120000, 2, false, 10 * fleet.Gbit, 80, []string{"steady"}},
		{4000, 120000, 2, false, 10 * fleet.Gbit, 80, []string{"steady"}},
		{8000, 120000, 4, false, 10 * fleet.Gbit, 80, []string{"steady"}},
		{16000, 120000, 8, false, 10 * fleet.Gbit, 80, []string{"steady"}},
	},
}

// A Result is what one Setup showed.
type Result struct {
	Setup Setup `json:"setup"`

	// ColdSync runs from starting the reflectors until every table is whole.
	ColdSync time.Duration `json:"cold_sync_ns"`

	// The most that any one reflector took, and what the simulated hosts' processes hold
	// for each endpoint: its table, its sessions and its share of the runtime.
	ReflectorMemory fleet.Bytes `json:"reflector_memory"`
	EndpointMemory  fleet.Bytes `json:"endpoint_memory"`

	Trials []Outcome `json:"trials"`
}

// An Outcome is what one trial showed.
type Outcome struct {
	Trial string        `json:"trial"`
	Moves int           `json:"moves"`
	P50   time.Duration `json:"p50_ns"`
	P99   time.Duration `json:"p99_ns"`
	Max   time.Duration `json:"max_ns"`

	// CPU time for each move, of all the reflectors and of all the endpoints.
	ReflectorCPU time.Duration `json:"reflector_cpu_ns"`
	EndpointCPU  time.Duration `json:"endpoint_cpu_ns"`
}

// Check says what is wrong with s.
func (s Setup) Check() error {
	if s.Endpoints < 2 || s.Endpoints > 60000 || s.Routes < s.Endpoints || s.Reflectors < 2 || s.Reflectors > 200 || s.Rate < 1 {
		return errors.New("a fabric needs 2 to 60000 endpoints, at least as many routes, 2 to 200 reflectors and a rate")
	}
	for _, name := range s.Trials {
		if trials[name] == nil {
			return fmt.Errorf("there is no trial %q; there are %v", name, Trials())
		}
	}
	return nil
}

// Memory is about what s needs of the machine.
func (s Setup) Memory() fleet.Bytes {
	perEndpoint := fleet.Bytes(28*s.Routes) + 512*fleet.KiB
	if s.FRR {
		perEndpoint += fleet.Bytes(20 * s.Routes * s.Reflectors)
	}
	return fleet.Bytes(s.Endpoints)*perEndpoint + fleet.Bytes(s.Routes)*32*fleet.KiB
}

// Run plays s, with its files in dir. It must be called inside a sandbox, which
// is what ends the processes that it starts.
func Run(ctx context.Context, s Setup, dir string) (Result, error) {
	r := &rig{Setup: s, dir: dir}
	result := Result{Setup: s}
	if err := r.build(ctx); err != nil {
		return result, err
	}
	start := time.Now()
	if err := r.startFabric(ctx); err != nil {
		return result, err
	}
	result.ColdSync = time.Since(start)
	result.EndpointMemory = sum(r.simHosts.Pids(), resident) / fleet.Bytes(s.Endpoints)

	var played []*trial
	for _, name := range s.Trials {
		t, err := r.play(ctx, name)
		if err != nil {
			return result, fmt.Errorf("trial %s: %w", name, err)
		}
		played = append(played, t)
	}
	for _, pid := range r.reflectorPids() {
		result.ReflectorMemory = max(result.ReflectorMemory, sum([]int{pid}, peak))
	}
	err := r.simHosts.Stop()
	if err == nil {
		result.Trials, err = measure(r.recordDir(), played, s.Endpoints)
	}
	return result, err
}
