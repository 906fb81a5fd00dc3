package show

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// A Meter shows a job's progress: redrawn in place on a terminal, and anywhere
// else as a line now and then.
type Meter struct {
	w       io.Writer
	columns func() int // zero unless w is a terminal

	ahead   bool      // the job was copying ahead when it was last shown
	planned bool      // the plan has been announced
	done    float64   // the most yet shown: a new controller may count differently
	drawn   int       // lines to erase
	last    string    // the last line that was written
	logged  time.Time // when the last line was written

	// The rate that is shown, and when its window began.
	rate   float64
	sent   int64
	sentAt time.Time
}

// NewMeter makes a meter for one job.
func NewMeter(w io.Writer) *Meter {
	return &Meter{w: w, columns: func() (columns int) {
		if file, ok := w.(*os.File); ok && os.Getenv("TERM") != "dumb" {
			columns, _, _ = term.GetSize(int(file.Fd()))
		}
		return columns
	}}
}

// Update shows the job as it is now.
func (m *Meter) Update(job *ferryv1.Job) {
	if job.Answered() || job.Plan == nil {
		return
	}
	now := time.Now()
	if ahead := job.Preparation != nil; !m.planned || ahead != m.ahead { // a schedule begins anew in its window
		m.Clear()
		m.ahead = ahead
		m.done = 0
		m.planned, m.logged = true, now
		m.rate, m.sent, m.sentAt = job.Progress.GetRate(), job.Progress.GetSent(), now
		fmt.Fprintf(m.w, "%s (job %s)\n", planLine(job), job.Order.GetId())
		plannedDrain(m.w, job)
	}
	m.done = min(max(m.done, job.Progress.GetDone()), 1)
	if sent, since := job.Progress.GetSent(), now.Sub(m.sentAt); since >= rateWindow {
		m.rate, m.sent, m.sentAt = float64(max(sent-m.sent, 0))/since.Seconds(), sent, now
	}
	if columns := m.columns(); columns > 0 {
		m.draw(append([]string{bar(m.done) + " " + m.status(job, now)}, slowest(job)...), columns)
	} else if status := m.status(job, now); now.Sub(m.logged) >= logInterval && (status != m.last || !job.Scheduled()) {
		m.logged = now
		m.last = status
		fmt.Fprintln(m.w, " ", status)
	}
}

// Clear erases the meter, to make way for the outcome.
func (m *Meter) Clear() { m.draw(nil, 0) }

// draw replaces what was drawn, in one write so that it does not flicker.
func (m *Meter) draw(lines []string, columns int) {
	var frame strings.Builder
	if m.drawn > 0 {
		fmt.Fprintf(&frame, "\r\x1b[%dA\x1b[J", m.drawn)
	}
	for _, line := range lines {
		// A line that wrapped would spoil the count of lines to erase.
		fmt.Fprintf(&frame, "%.*s\n", columns-1, line)
	}
	m.drawn = len(lines)
	fmt.Fprint(m.w, frame.String())
}

func bar(done float64) string {
	full := int(done * barWidth)
	return strings.Repeat("█", full) + strings.Repeat("░", barWidth-full)
}

func (m *Meter) status(job *ferryv1.Job, now time.Time) string {
	p := job.Progress
	left := p.GetLeft().AsDuration()
	ahead := fmt.Sprintf("%s left, done at %s", Time(left.Round(time.Second)), now.Add(left).Format(time.TimeOnly))
	held := slices.IndexFunc(job.Moves, func(m *ferryv1.Task) bool { return !m.Over() && m.Reason != "" })
	if job.Paused {
		ahead = "paused until ferry resume " + job.Order.GetId()
	} else if job.Holdup != nil {
		ahead = job.Holdup.Reason
	} else if risk := job.AtRisk; risk != nil && job.Preparation == nil && m.rate > 0 {
		ahead += ", AT RISK; try: " + risk.Cure
	} else if held >= 0 && m.rate == 0 {
		ahead = job.Moves[held].Vm + " is held up: " + job.Moves[held].Reason
	}
	if p.GetDisksLeft() > 0 {
		ahead = size(p.DisksLeft) + " of disks to go  " + ahead
	}
	if job.Preparation != nil {
		return preparationStatus(job, m.done, m.rate, ahead, now)
	}
	return fmt.Sprintf("%3d%%  %d/%d moved  %s  %s", int(100*m.done), p.GetMoved(), p.GetVms(), speed(m.rate), ahead)
}

// slowest describes the moves that have been copying longest.
func slowest(job *ferryv1.Job) []string {
	copying := inState(job, ferryv1.Copying)
	slices.SortStableFunc(copying, func(a, b *ferryv1.Task) int { return a.Started.AsTime().Compare(b.Started.AsTime()) })
	copying = copying[:min(len(copying), slowestShown)]
	width := 0
	for _, m := range copying {
		width = max(width, len(m.Vm))
	}
	return each(copying, func(m *ferryv1.Task) string {
		if m.InDoubt {
			return fmt.Sprintf("  %-*s  %s → %s  in doubt; see ferry explain %s", width, m.Vm, m.From, m.To, m.Vm)
		}
		if m.AtDisks {
			return fmt.Sprintf("  %-*s  %s → %s  local disks, %s sent", width, m.Vm, m.From, m.To, size(m.Sent))
		}
		return fmt.Sprintf("  %-*s  %s → %s  round %d, %s to go at %s", width, m.Vm, m.From, m.To, cmp.Or(m.Round, 1), size(m.Left), speed(m.Rate))
	})
}
