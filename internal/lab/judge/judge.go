// Package judge checks the record of a run against Ferry's promises and the
// scenario's own expectations (docs/scenarios.md).
//
// It does no I/O, reads no clock, and shares no logic with what it judges.
// Wherever it can, it takes its evidence from outside the agents: when each VM
// process really ran, what clients heard, what endpoints' tables held, what
// links carried. It subtracts no noise, and what it cannot check fails,
// except for what a modelled host or a domain can give no evidence of.
package judge

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// Options adjust the verdict, and never the measurements.
type Options struct {
	// SafetyOnly is for noisy machines: what is only too slow is still reported,
	// and does not fail the run.
	// It is off because a benchmark must fail on lateness. Turn it on for a shared machine. The gain was not measured.
	// See journal/chance-failures.md.
	SafetyOnly bool

	// Timely narrows SafetyOnly. A late route, a long silence, a slow VM or a missed deadline fails the run
	// after all, unless the processes concerned were kept waiting by the machine.
	// It is off because the lab must then read two files for each thread, 20 times a second. Turn it on in a test whose
	// subject is lateness. The gain was not measured. See journal/bugs/bug-66-checks-that-cannot-fail.md.
	Timely bool
}

// Judge gives the verdict on a run.
func Judge(run *record.Run, options Options) *Report {
	c, modelled := newChecker(run, options), run.Scenario.Fleet.Modelled

	c.checkOneCopy()
	if !modelled {
		c.checkDigests()
		c.checkComparisons()
		c.checkEveryCopyWasMoved()
		c.checkCounters()
	}
	c.checkNeverLost()
	c.checkSequences()
	c.checkConvergence()
	c.checkFinalTables()
	if modelled {
		for _, promise := range needRealVMs {
			c.report.lower(promise, Unchecked)
		}
	} else {
		c.checkSilence()
		c.checkAnswersAtEnd()
		c.checkLoss()
		c.checkSlowdown()
	}

	c.checkSteps()
	c.checkExtraMoves()
	c.checkFaultsFired()
	c.checkPlacement()
	if !modelled { // whose links are arithmetic
		c.checkLinks()
	}
	for _, leak := range c.Leaks {
		c.fail(Leaks, "%s", leak)
	}

	c.summarize()
	return c.report
}

// A checker is the evidence, arranged for the checks, and the report so far.
type checker struct {
	*record.Run
	options Options
	judged  span

	vms    []*vm // the scenario's
	byName map[string]*vm
	// The control is measured and never judged: it is no tenant's.
	control *vm

	hostNames map[netip.Addr]string
	visitors  map[string][]*vm // by host

	moves   []*move // in order of their start
	faults  []*fault
	periods []period
	stalls  map[hop][]record.Stall

	report  *Report
	excused map[excuseKey]*Excuse
	answers map[question][]excuse
}

func newChecker(run *record.Run, options Options) *checker {
	c := &checker{
		Run:       run,
		options:   options,
		judged:    between(run.Span.Start, run.Span.End),
		report:    newReport(run),
		hostNames: namesByAddr(run),
		excused:   map[excuseKey]*Excuse{},
		answers:   map[question][]excuse{},
	}
	c.gatherVMs()
	c.gatherMoves()
	c.gatherExtraMoves()
	c.visitors = c.visitorsByHost()
	c.gatherFaults()
	c.gatherTables()
	c.gatherStalls()
	return c
}

// fail records that a check did not hold.
func (c *checker) fail(check Check, format string, args ...any) {
	c.report.add(Failure{Check: check, Text: fmt.Sprintf(format, args...)}, Broken)
}

// tooSlow records a failure that a noisy machine could have caused.
func (c *checker) tooSlow(check Check, format string, args ...any) {
	c.report.add(Failure{Check: check, Text: fmt.Sprintf(format, args...), Waived: c.options.SafetyOnly}, Broken)
}

// cannotCheck records that evidence is missing.
func (c *checker) cannotCheck(check Check, format string, args ...any) {
	c.report.add(Failure{Check: check, Text: "unchecked: " + fmt.Sprintf(format, args...)}, Unchecked)
}

func (c *checker) checkFaultsFired() {
	for i, f := range c.Scenario.Faults {
		fired := slices.ContainsFunc(c.Faults, func(fired record.Fault) bool { return fired.Index == i })
		if !fired && f.When.Every == 0 {
			c.fail(Faults, "%s (line %d) never fired", f, f.Line)
		}
	}
}

// summarize lists the moves, and holds their percentiles to the scenario's limits.
func (c *checker) summarize() {
	r := c.report
	r.CPU = c.cpuPerGiB()
	var silences, controls, convergences, unexcused []Millis
	for _, m := range c.moves {
		r.Moves = append(r.Moves, m.summary(c.judged.from))
		if m.copied() && !r.Modelled {
			silences = append(silences, millis(m.silence))
			controls = append(controls, millis(m.controlSilence))
			unexcused = append(unexcused, millis(m.unexcusedSilence))
		}
		if m.converged {
			convergences = append(convergences, millis(m.convergence))
		}
	}
	r.Silence, r.ControlSilence, r.Convergence = percentiles(silences), percentiles(controls), percentiles(convergences)

	if p99, limit := percentiles(unexcused).P99, millis(c.Scenario.Limits.SilenceP99); limit > 0 && p99 > limit {
		c.tooSlow(Limits, "the 99th percentile of silence was %s, and silence_p99 is %s (the control VM's was %s)", p99, limit, r.ControlSilence.P99)
	}
}
