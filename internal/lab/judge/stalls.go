package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// A lateness is a promise about time that was missed.
type lateness struct {
	during span
	excess time.Duration
	nodes  []string // whose processes it depended on; nil for all
}

// late records a lateness, and what the machine's own stalls explain of it.
func (c *checker) late(check Check, l lateness, format string, args ...any) {
	failure := Failure{Check: check, Text: fmt.Sprintf(format, args...), Waived: c.options.SafetyOnly}
	standing := Broken
	if c.options.Timely {
		stalled := c.stalledFor(l)
		failure.Waived = failure.Waived && stallWeight*stalled >= l.excess
		failure.Text += fmt.Sprintf("; the machine stalled for %s around then", millis(stalled))
		if failure.Waived {
			standing, c.report.MachineStalled = Excused, true
		}
	}
	c.report.add(failure, standing)
}

// stalledFor errs towards the machine. It adds up all the threads of the nodes concerned and of the
// lab itself, as if each had waited for the one before.
func (c *checker) stalledFor(l lateness) (total time.Duration) {
	during := span{l.during.from - min(stallAftermath, int64(l.during.length())), l.during.to + stallReportingTime}
	for _, d := range c.Delays {
		if !between(d.Start, d.End).overlaps(during) {
			continue
		}
		for node, waited := range d.Waited {
			if l.nodes == nil || node == record.TheLab || slices.Contains(l.nodes, node) {
				total += waited
			}
		}
	}
	return total
}

// hostsOf names the nodes on which a client's answers depended. A handover may need the store.
func (c *checker) hostsOf(v *vm, k conversation, during span) []string {
	nodes := []string{k.client.Host, v.hostAt(during.from)}
	for _, m := range v.moves {
		if m.window().overlaps(during) {
			nodes = slices.Concat(nodes, []string{m.From, m.To}, c.Stores)
		}
	}
	return nodes
}
