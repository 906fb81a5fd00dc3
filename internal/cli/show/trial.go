package show

import (
	"fmt"
	"io"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/install/trial"
)

// Trial says what a trial measured, or as much as it had when it failed.
func Trial(w io.Writer, r trial.Result, maxSilence time.Duration) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-9s %s\n", label, fmt.Sprintf(format, args...))
	}
	for _, link := range r.Links {
		line("link", "%s to %s carries %s, and is configured as %s", link.From, link.To, link.Measured.Bits(), link.Configured.Bits())
	}
	for _, m := range r.Moves {
		capped := ""
		if m.Cap > 0 {
			capped = ", capped at " + m.Cap.Bits()
		}
		line("move", "%s to %s sent %s in %s%s", m.From, m.To, m.Sent, Time(m.Took), capped)
		line("silence", "%s, with a pause of %s; %d of %d requests were lost", Time(m.Silence), Time(m.Pause), m.Lost, m.Requests)
	}
	if r.Interval > 0 {
		line("at rest", "the longest silence was %s, for a client on %s that calls every %s", Time(r.SilenceAtRest), r.Client, Time(r.Interval))
	}
	if t := r.Tracking; t != nil {
		const example fleet.Rate = 100e6
		line("tracking", "the first write to a page takes %s, against %s at rest: %.0f%% of a core for each %s that a guest dirties",
			microseconds(t.Tracked), microseconds(t.AtRest), 100*t.CoreShare(example), example)
	} else if len(r.Moves) > 0 {
		line("tracking", "too few of the guest's writes were slowed to tell its cost")
	}
	if len(r.Moves) > 0 && len(r.Faults) == 0 {
		line("guest", "under %s, it checked %d pages and %d blocks of its disk; none was wrong, and its clock never went back", r.Accelerator, r.PagesChecked, r.BlocksChecked)
	}

	for _, link := range r.Links {
		if link.Misconfigured() {
			line("WARNING", "estimates from %s to %s will be wrong; correct `link` or `uplink` in the hosts' agent.yaml, or find what slows the path", link.From, link.To)
		}
	}
	for _, m := range r.Moves {
		if m.Silence > maxSilence {
			line("WARNING", "the move to %s was silent for longer than the guest's max_silence of %s", m.To, Time(maxSilence))
		}
	}
	if r.Accelerator == fleet.TCG {
		line("WARNING", "the guest was emulated, so these figures say little about guests under KVM; see `ferry doctor`")
	}
	for _, fault := range r.Faults {
		line("FAIL", "%s", fault)
	}
}

func microseconds(d time.Duration) string { return fmt.Sprintf("%.2fµs", d.Seconds()*1e6) }
