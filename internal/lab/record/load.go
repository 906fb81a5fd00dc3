package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// A Run is the records of all the machines, on one clock. What the logs held is
// in order of time.
type Run struct {
	Setup
	Span        Span
	Steps       []Step
	Faults      []Fault
	Trace       []trace.Event
	Ledger      []Change
	Links       []Link
	TenantReads []TenantRead
	Statuses    []Status
	Leaks       []string
	Blackouts   []Blackout

	Comparisons []Comparison
	Stalls      []Stall
	Delays      []Delay
	Usages      []Usage // in order for each part

	Clients   []History
	Installs  []Install
	Witnesses []Witness
	Releases  []witness.Release

	// ClockError is the most by which times from two machines can disagree.
	ClockError time.Duration

	loaded map[int]bool // by part, except part 0
}

// A Witness says when one copy of a VM ran.
type Witness struct {
	Host string
	witness.Copy
	ClockError time.Duration // of its machine
}

// Load reads the folders that the machines of one run wrote, and those that were
// collected in them. A part's folder that comes twice is read once.
func Load(dirs ...string) (*Run, error) {
	run := &Run{loaded: map[int]bool{}}
	for _, dir := range dirs {
		if err := run.load(dir); err != nil {
			return nil, fmt.Errorf("read the record in %s: %w", dir, err)
		}
	}
	if err := run.check(); err != nil {
		return nil, fmt.Errorf("read the record: %w", err)
	}
	slices.SortStableFunc(run.Faults, func(a, b Fault) int { return a.Start.Compare(b.Start) })
	slices.SortStableFunc(run.Trace, func(a, b trace.Event) int { return a.At.Compare(b.At) })
	slices.SortStableFunc(run.Ledger, func(a, b Change) int { return a.At.Compare(b.At) })
	slices.SortStableFunc(run.Links, func(a, b Link) int { return a.Before.Compare(b.Before) })
	slices.SortStableFunc(run.Statuses, func(a, b Status) int { return a.At.Compare(b.At) })
	return run, nil
}

func (r *Run) check() error {
	switch {
	case r.Scenario == nil:
		return errors.New("no folder has the run's setup; name the folders of all the machines")
	case !r.Span.Start.Before(r.Span.End):
		return errors.New("the run did not reach its end")
	case slices.ContainsFunc(r.Steps, func(s Step) bool { return s.Index < 0 || s.Index >= len(r.Scenario.Steps) }):
		return errors.New("the log has a step that is not in the scenario")
	case slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Index < 0 || f.Index >= len(r.Scenario.Faults) }):
		return errors.New("the log has a fault that is not in the scenario")
	}
	for part := 1; part <= r.Followers; part++ {
		if !r.loaded[part] {
			return fmt.Errorf("no folder has the record of part %d; copy it from that machine, and name it too", part)
		}
	}
	return nil
}

func (r *Run) load(dir string) error {
	log, err := os.ReadFile(filepath.Join(dir, logFile))
	if err != nil {
		return err
	}
	entries, err := decodeLog(log)
	if err != nil {
		return err
	}
	if len(entries) > 0 && entries[0].Part > 0 {
		if r.loaded[entries[0].Part] {
			return nil
		}
		r.loaded[entries[0].Part] = true
	}
	clock, err := timelineOf(entries)
	if err != nil {
		return err
	}
	r.ClockError = max(r.ClockError, 2*clock.error)
	for _, e := range entries {
		r.add(e, clock)
	}
	return errors.Join(
		eachIn(filepath.Join(dir, clientsDir), func(path string) error { return r.loadHistory(path, clock) }),
		eachIn(filepath.Join(dir, installsDir), func(path string) error { return r.loadInstalls(path, clock) }),
		eachIn(filepath.Join(dir, witnessDir), func(path string) error { return r.loadWitnesses(path, clock) }),
		eachIn(filepath.Join(dir, partsDir), r.load),
	)
}

// decodeLog ignores a last entry that was cut short.
func decodeLog(log []byte) ([]Entry, error) {
	var entries []Entry
	for lines := json.NewDecoder(bytes.NewReader(log)); ; {
		var e Entry
		switch err := lines.Decode(&e); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return entries, nil
		case err != nil:
			return nil, fmt.Errorf("%s, line %d: %w", logFile, len(entries)+1, err)
		}
		entries = append(entries, e)
	}
}

func (r *Run) add(e Entry, clock timeline) {
	switch {
	case e.Setup != nil:
		r.Setup = *e.Setup
	case e.Span != nil:
		clock.correct(&e.Span.Start, &e.Span.End)
		r.Span = *e.Span
	case e.Step != nil:
		for _, order := range append(e.Step.Earlier, *e.Step) {
			clock.correct(&order.Start, &order.PoweredOff, &order.End)
			for i := range order.Reboots {
				clock.correct(&order.Reboots[i].Off, &order.Reboots[i].On, &order.Reboots[i].Back)
			}
			order.Earlier = nil
			r.Steps = append(r.Steps, order)
		}
	case e.Fault != nil:
		clock.correct(&e.Fault.Start, &e.Fault.Struck, &e.Fault.Undone, &e.Fault.End)
		r.Faults = slices.DeleteFunc(r.Faults, func(f Fault) bool { return f.Index == e.Fault.Index && f.Start.Equal(e.Fault.Start) })
		r.Faults = append(r.Faults, *e.Fault)
	case e.Trace != nil:
		clock.correct(&e.Trace.At)
		r.Trace = append(r.Trace, *e.Trace)
	case e.Ledger != nil:
		clock.correct(&e.Ledger.At)
		r.Ledger = append(r.Ledger, *e.Ledger)
	case e.Status != nil:
		clock.correct(&e.Status.At)
		r.Statuses = append(r.Statuses, *e.Status)
	case e.Comparison != nil:
		clock.correct(&e.Comparison.At)
		r.Comparisons = append(r.Comparisons, *e.Comparison)
	case e.Stall != nil:
		clock.correct(&e.Stall.Start, &e.Stall.End)
		r.Stalls = append(r.Stalls, *e.Stall)
	case e.Delay != nil:
		clock.correct(&e.Delay.Start, &e.Delay.End)
		r.Delays = append(r.Delays, *e.Delay)
	case e.Usage != nil:
		clock.correct(&e.Usage.At)
		r.Usages = append(r.Usages, *e.Usage)
	case e.Gates != nil: // only a run on one machine has these, so they need no correction
		r.Witnesses = append(r.Witnesses, e.Gates.Witnesses...)
		r.Releases = append(r.Releases, e.Gates.Releases...)
	case e.Blackout != nil:
		clock.correct(&e.Blackout.At)
		r.Blackouts = append(r.Blackouts, *e.Blackout)
	}
	r.Leaks = append(r.Leaks, e.Leaks...)
	if e.TenantRead != nil { // only a run on one machine has any
		r.TenantReads = append(r.TenantReads, *e.TenantRead)
	}
	for _, link := range e.Links {
		clock.correct(&link.Before, &link.After)
		r.Links = append(r.Links, link)
	}
}

func (r *Run) loadHistory(path string, clock timeline) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	h, err := decodeHistory(b)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	h.ClockError = clock.error
	for _, requests := range [][]Request{h.Requests, h.Repeats} {
		for i := range requests {
			requests[i].Sent, requests[i].At = clock.corrected(requests[i].Sent), clock.corrected(requests[i].At)
		}
	}
	r.Clients = append(r.Clients, h)
	return nil
}

func (r *Run) loadInstalls(path string, clock timeline) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	installs := decodeInstalls(b)
	for i := range installs {
		installs[i].At = clock.corrected(installs[i].At)
	}
	r.Installs = append(r.Installs, installs...)
	return nil
}

func (r *Run) loadWitnesses(dir string, clock timeline) error {
	copies, err := witness.ReadDir(dir)
	for _, c := range copies {
		for i := range c.Runs {
			clock.correct(&c.Runs[i].From, &c.Runs[i].To)
		}
		r.Witnesses = append(r.Witnesses, Witness{filepath.Base(dir), c, clock.error})
	}
	releases, releasesErr := witness.ReadReleases(dir)
	for _, release := range releases {
		clock.correct(&release.At)
		r.Releases = append(r.Releases, release)
	}
	return errors.Join(err, releasesErr)
}

// eachIn visits what is in dir, which a machine with no such part never made.
func eachIn(dir string, visit func(path string) error) error {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		err = errors.Join(err, visit(filepath.Join(dir, file.Name())))
	}
	return err
}
