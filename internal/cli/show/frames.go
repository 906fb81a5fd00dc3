package show

import (
	"fmt"
	"io"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// frameCosts says how the frames for a job's VMs fared, in all their attempts.
func frameCosts(w io.Writer, job *ferryv1.Job) {
	var all fleet.Frames
	var slowest string
	var losers, uncounted []string
	for _, m := range job.Moves {
		var own fleet.Frames
		for _, a := range m.Attempts {
			own = own.Plus(a.Frames.Fleet())
		}
		if own.LongestWait > all.LongestWait {
			slowest = m.Vm
		}
		if own.Dropped > 0 {
			losers = append(losers, m.Vm)
		}
		if m.State == ferryv1.Committed && len(m.Attempts) > 0 && m.LastAttempt().Frames == nil {
			uncounted = append(uncounted, m.Vm)
		}
		all = all.Plus(own)
	}
	switch {
	case all.Dropped > 0:
		fmt.Fprintf(w, "  WARNING: %s fell behind, and lost traffic at a full port: %s\n", Names(losers), frameFigures(all))
	case all.LongestWait < time.Millisecond:
	case len(uncounted) > 0:
		fmt.Fprintf(w, "  frames for %s waited up to %s; those for %s were not counted\n", slowest, Time(all.LongestWait), Names(uncounted))
	default:
		fmt.Fprintf(w, "  frames for %s waited up to %s, and no port dropped any\n", slowest, Time(all.LongestWait))
	}
}

// alreadyBehind names the VMs that did not keep up with their traffic while a job was planned.
func alreadyBehind(w io.Writer, job *ferryv1.Job) {
	for _, m := range job.Moves {
		if behind := m.Forecast.GetBehind(); behind != nil {
			fmt.Fprintf(w, "  WARNING: %s is already behind its traffic (%s), and a move adds to that; move it when it is less busy, or check whether it has hung\n",
				m.Vm, frameFigures(behind.Fleet()))
		}
	}
}

func frameFigures(f fleet.Frames) string {
	return fmt.Sprintf("%s dropped, longest wait %s", Count(int(f.Dropped), "frame"), Time(f.LongestWait))
}
