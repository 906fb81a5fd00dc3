// Package qemubench compares Ferry with QEMU's own live migration.
//
// Both move the same freshly booted guests over the same shaped link, are
// probed by the same client, and are measured by the same code from its record.
// Ferry's side is an ordinary run of the lab. QEMU's is built in rival.go. Each side
// also moves the guests as libvirt's domains.
package qemubench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// InsideVerb is the hidden verb that must call Inside.
const InsideVerb = "bench-qemu-inside"

// A Case is some guests that all leave one host for another.
type Case struct {
	Name   string
	Count  int
	Memory fleet.Bytes
	Rate   string
	Rivals []Tuning
	Tiny   bool // the guest is not Linux: see linux.BuildTiny

	CPUs       int           // at least
	MaxSilence time.Duration // Ferry's policy; zero for the default
}

// A Tuning is one way to use QEMU's migration. Its cap on bandwidth is always
// lifted, as libvirt does.
type Tuning struct {
	DowntimeLimit int // in milliseconds; zero for the default, 300
	AutoConverge  bool
	Multifd       bool
	TLS           bool // with Ferry's cipher, AES-128-GCM
	Zstd          bool // with Multifd
	InTurn        bool // one guest at a time, and not all at once
}

var (
	alone = []Tuning{
		{},
		{DowntimeLimit: 20, AutoConverge: true},
		{DowntimeLimit: 5, AutoConverge: true},
		{DowntimeLimit: 5, AutoConverge: true, Multifd: true},
		{DowntimeLimit: 5, AutoConverge: true, Multifd: true, TLS: true},
		{DowntimeLimit: 5, AutoConverge: true, Multifd: true, TLS: true, Zstd: true},
	}
	forTiny = []Tuning{
		{TLS: true},
		{DowntimeLimit: 1},
		{DowntimeLimit: 1, TLS: true},
		{DowntimeLimit: 1, Multifd: true, TLS: true},
		{DowntimeLimit: 1, Multifd: true, TLS: true, Zstd: true},
	}
	together = []Tuning{
		{},
		{DowntimeLimit: 20, AutoConverge: true},
		{DowntimeLimit: 20, AutoConverge: true, Multifd: true},
		{InTurn: true},
		{DowntimeLimit: 20, AutoConverge: true, InTurn: true},
		{DowntimeLimit: 5, AutoConverge: true, InTurn: true},
		{DowntimeLimit: 20, AutoConverge: true, Multifd: true, InTurn: true},
	}

	// Cases are what is compared.
	Cases = []Case{
		{Name: "tiny", Count: 1, Memory: fleet.GiB, Rate: "0MB/s", Rivals: forTiny, Tiny: true},
		{Name: "quiet", Count: 1, Memory: fleet.GiB, Rate: "0MB/s", Rivals: alone},
		{Name: "busy", Count: 1, Memory: fleet.GiB, Rate: "900MB/s", Rivals: alone},
		{Name: "eight", Count: 8, Memory: 512 * fleet.MiB, Rate: "900MB/s", Rivals: together},
	}
)

const multifdChannels = 4

func (t Tuning) downtimeLimit() int { return cmp.Or(t.DowntimeLimit, 300) }

func (t Tuning) compression() string {
	if t.Zstd {
		return "zstd"
	}
	return "none"
}

// words returns those that follow a contender's name, each after a space.
func (t Tuning) words() (s string) {
	if t.DowntimeLimit > 0 {
		s += fmt.Sprintf(" %dms", t.DowntimeLimit)
	}
	if t.AutoConverge {
		s += " converge"
	}
	if t.Multifd {
		s += " multifd"
	}
	if t.TLS {
		s += " tls"
	}
	if t.Zstd {
		s += " zstd"
	}
	if t.InTurn {
		s += " in-turn"
	}
	return s
}

// A Trial is one contender's attempt at one case.
type Trial struct {
	Case    Case
	Rival   *Tuning // nil for Ferry
	Libvirt bool    // the guests are its domains
	Seed    uint64
	Limit   time.Duration // after which the moves are given up
	Dir     string
}

// Trials lists a case's contenders, Ferry first.
func (c Case) Trials(seed uint64, limit time.Duration, dir string) (trials []Trial) {
	for _, libvirt := range []bool{false, true} {
		trials = append(trials, Trial{c, nil, libvirt, seed, limit, dir})
		for _, rival := range c.Rivals {
			trials = append(trials, Trial{c, &rival, libvirt, seed, limit, dir})
		}
	}
	// The lab's libvirt has no certificates.
	return slices.DeleteFunc(trials, func(t Trial) bool { return t.Libvirt && t.Rival != nil && t.Rival.TLS })
}

// Contender names who is on trial.
func (t Trial) Contender() string {
	switch {
	case t.Rival == nil && t.Libvirt:
		return "ferry libvirt"
	case t.Rival == nil:
		return "ferry"
	case t.Libvirt:
		return "virsh" + t.Rival.words()
	}
	return "qemu" + t.Rival.words()
}

// isolated is for QEMU's sake. Under emulation its migration misses writes of a
// guest that seldom flushes its TLB, and the guest crashes on arriving.
const isolated = true

// warmUp lets the emulator translate the guests' code before anything is measured.
const warmUp = time.Second

func (t Trial) scenario() (*scenario.Scenario, error) {
	return scenario.Parse(fmt.Appendf(nil, `
name: %s
seed: %d
fleet: {racks: 2, hosts_per_rack: 1, host_memory: %dMiB, host_link: 10Gbit}
vms: [{group: guest, count: %d, at: r0h0, memory: %dMiB, hypervisor: qemu, dirty: {rate: %s}, policy: {max_silence: %v}}]
steps: [{at: %v, move: guest, to: r1h0, deadline: %v, expect: any}]
`, t.Case.Name, t.Seed, max(8*fleet.GiB, 2*t.Case.Memory)/fleet.MiB, t.Case.Count, t.Case.Memory/fleet.MiB, t.Case.Rate,
		cmp.Or(t.Case.MaxSilence, fleet.DefaultPolicy.MaxSilence), warmUp, t.Limit))
}

// Run boots the guests, has them moved, and says what their client saw.
func (t Trial) Run(ctx context.Context) (Result, error) {
	s, err := t.scenario()
	if err != nil {
		return Result{}, err
	}
	dir := lab.RecordDir(t.Dir)
	if t.Rival == nil {
		if t.Libvirt {
			s.Groups[0].Hypervisor = fleet.Libvirt
		}
		err = lab.Run(ctx, lab.Config{Dir: t.Dir, Scenario: s, Record: dir, Quiet: true, IsolatedGuests: isolated, TinyGuests: t.Case.Tiny, GuestCPUs: t.Case.CPUs})
	} else {
		input, _ := json.Marshal(t)
		_, err = sandbox.Start(ctx, []string{InsideVerb, t.Dir}, bytes.NewReader(input))
	}
	if err != nil {
		return Result{}, err
	}
	run, err := record.Load(dir)
	if err != nil {
		return Result{}, err
	}
	result := measure(run)
	result.Case, result.Contender = t.Case.Name, t.Contender()
	result.Libvirt, result.Rival = t.Libvirt, t.Rival != nil
	switch {
	case t.Libvirt && t.Rival != nil: // which leaves no figure for its CPU time
	case t.Rival == nil:
		report := judge.Judge(run, judge.Options{SafetyOnly: true})
		if !report.Passed() {
			return Result{}, fmt.Errorf("a promise was broken:\n%s", report.Table())
		}
		result.CPUPerGiB = report.CPU.Total
		result.WireBytes = fleet.Bytes(report.Steps[0].WireBytes)
	default:
		text, unread := os.ReadFile(t.cpuFile())
		err = cmp.Or(unread, json.Unmarshal(text, &result.CPUPerGiB))
	}
	return result, err
}

// cpuFile is where a rival's trial leaves its CPU seconds for each GiB.
func (t Trial) cpuFile() string { return filepath.Join(t.Dir, "cpu-per-gib") }
