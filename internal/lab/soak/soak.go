// Package soak plays random scenarios until enough moves and faults have passed.
//
// A soak is a series of rounds with consecutive seeds. A round is an ordinary
// scenario, which its seed alone decides, so any of them can be played again:
// the same faults at the same phases, though not the same race between threads.
// Playing and judging are left to packages lab and judge.
package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// A Config says how long to soak, and where.
type Config struct {
	Dir           string // each round has a lab in it, which is kept if it fails
	Seed          uint64 // of the first round
	Moves, Faults int    // at least so many, in at least one round
	Labs          int    // at once
	Progress      io.Writer
}

// A Tally is what has been played.
type Tally struct {
	Seed      uint64   `json:"seed"`
	Rounds    int      `json:"rounds"`
	Moves     int      `json:"moves"`
	Committed int      `json:"committed"` // of the Moves
	Faults    int      `json:"faults"`
	Failed    []uint64 `json:"failed"` // the seeds of rounds
}

// maxFailures ends a soak that is only finding the same bug again.
const maxFailures = 20

// Run soaks. A round that fails is in the Tally, and is no error.
func Run(ctx context.Context, c Config) (Tally, error) {
	var mu sync.Mutex
	tally, next := Tally{Seed: c.Seed, Failed: []uint64{}}, c.Seed
	take := func() (seed uint64, more bool) {
		mu.Lock()
		defer mu.Unlock()
		next++
		return next - 1, next-1 == c.Seed || (tally.Moves < c.Moves || tally.Faults < c.Faults) && len(tally.Failed) < maxFailures
	}
	labs, ctx := errgroup.WithContext(ctx)
	for range c.Labs {
		labs.Go(func() error {
			for seed, more := take(); more; seed, more = take() {
				r, err := playRound(ctx, filepath.Join(c.Dir, fmt.Sprint("soak-", seed)), seed)
				if err != nil {
					return err
				}
				mu.Lock()
				tally.add(r, c.Progress)
				mu.Unlock()
			}
			return nil
		})
	}
	err := labs.Wait()
	return tally, err
}

// A result is how one round went.
type result struct {
	seed                     uint64
	dir                      string
	moves, committed, faults int
	failures                 []string
}

func (t *Tally) add(r result, progress io.Writer) {
	t.Rounds++
	t.Moves += r.moves
	t.Committed += r.committed
	t.Faults += r.faults
	fmt.Fprintf(progress, "seed %d: %d moves, %d faults (%d and %d so far)\n", r.seed, r.moves, r.faults, t.Moves, t.Faults)
	if len(r.failures) == 0 {
		return
	}
	t.Failed = append(t.Failed, r.seed)
	for _, failure := range r.failures[:min(len(r.failures), 5)] {
		fmt.Fprintf(progress, "  FAIL %s\n", failure)
	}
	fmt.Fprintf(progress, "  its scenario, logs and record are in %s\n  try: ferry lab soak --replay %d\n", r.dir, r.seed)
}

func playRound(ctx context.Context, dir string, seed uint64) (result, error) {
	r, err := play(ctx, dir, seed, []byte(Round(seed)))
	var text string
	var sickHosts []string
	switch {
	case seed%roundsPerSickFleet == 1:
		text, sickHosts = SickFleet(seed)
	case seed%roundsPerLocalDisks == 2:
		text = LocalDisks(seed)
	}
	if err != nil || len(r.failures) > 0 || text == "" {
		return r, err
	}
	second, err := play(ctx, dir, seed, []byte(text), sickHosts...)
	second.moves += r.moves
	second.committed += r.committed
	second.faults += r.faults
	return second, err
}

// play also fails a scenario in which a VM moves to one of the sick hosts.
func play(ctx context.Context, dir string, seed uint64, text []byte, sick ...string) (result, error) {
	r := result{seed: seed, dir: dir}
	s, err := scenario.Parse(text)
	if err != nil {
		panic(fmt.Sprintf("soak: seed %d makes a bad scenario: %v", seed, err))
	}
	var run *record.Run
	if err = lab.Run(ctx, lab.Config{Dir: dir, Scenario: s, Record: lab.RecordDir(dir), Quiet: true}); err == nil {
		run, err = record.Load(lab.RecordDir(dir))
	}
	switch {
	case ctx.Err() != nil || errors.As(err, new(lab.UnfitError)):
		_, downErr := lab.Down(dir)
		return r, errors.Join(err, downErr)
	case err != nil:
		r.failures = []string{err.Error()}
	default:
		r.judge(run, sick)
	}
	if len(r.failures) > 0 {
		return r, os.WriteFile(filepath.Join(dir, "scenario.yaml"), text, 0o644)
	}
	_, err = lab.Down(dir)
	return r, err
}

func (r *result) judge(run *record.Run, sick []string) {
	report := judge.Judge(run, judge.Options{SafetyOnly: true})
	r.moves, r.faults = len(report.Moves), len(run.Faults)
	for _, move := range report.Moves {
		if move.Outcome == string(scenario.Committed) {
			r.committed++
			if slices.Contains(sick, move.To) {
				r.failures = append(r.failures, fmt.Sprintf("%s has moved to %s, which is sick, although sound hosts had room", move.VM, move.To))
			}
		}
	}
	for _, failure := range report.Failures {
		// Earlier faults may have left too few moves for a later one to land on.
		if !failure.Waived && failure.Check != judge.Faults {
			r.failures = append(r.failures, fmt.Sprintf("%s: %s", failure.Check, failure.Text))
		}
	}
}
