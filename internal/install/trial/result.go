package trial

import (
	"fmt"
	"math"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Result is what a trial measured. In JSON, rates are in bytes a second.
type Result struct {
	Links       []Link            `json:"links"`
	Accelerator fleet.Accelerator `json:"accelerator"`

	// The client was on the host Client, and sent a request every Interval.
	Client        string        `json:"client"`
	Interval      time.Duration `json:"interval_ns"`
	SilenceAtRest time.Duration `json:"silence_at_rest_ns"`

	Moves    []Leg     `json:"moves"`
	Tracking *Tracking `json:"tracking"` // nil if too few writes were seen to fault

	// What the guest had checked by the end.
	PagesChecked  uint64 `json:"pages_checked"`
	BlocksChecked uint64 `json:"blocks_checked"`

	// Faults lists the promises that were broken.
	Faults []string `json:"faults"`
}

// A Link is one direction of the path between the two hosts.
type Link struct {
	From       string     `json:"from"`
	To         string     `json:"to"`
	Measured   fleet.Rate `json:"measured"`   // TCP's payload
	Configured fleet.Rate `json:"configured"` // the lower of the hosts' --link
}

// Misconfigured reports whether Ferry's estimates for the link will be far off.
func (l Link) Misconfigured() bool {
	return math.Abs(float64(l.Measured/l.Configured)-1) > linkTolerance
}

// A Leg is one of the trial's two moves.
type Leg struct {
	From    string        `json:"from"`
	To      string        `json:"to"`
	Cap     fleet.Rate    `json:"cap"` // zero if there was none
	Sent    fleet.Bytes   `json:"sent"`
	Took    time.Duration `json:"took_ns"`
	Pause   time.Duration `json:"pause_ns"`   // as the source reports it
	Silence time.Duration `json:"silence_ns"` // as the client heard it

	Requests int `json:"requests"`
	Lost     int `json:"lost"`
}

// Tracking is what the guest's first write to a page takes.
type Tracking struct {
	AtRest  time.Duration `json:"at_rest_ns"`
	Tracked time.Duration `json:"tracked_ns"`
}

// CoreShare is the share of a core that tracking takes from a guest which dirties clean memory at a rate.
func (t Tracking) CoreShare(rate fleet.Rate) float64 {
	return float64(rate) / fleet.PageSize * (t.Tracked - t.AtRest).Seconds()
}

// trackingCost compares the writes at rest with those that faulted during a move. The others
// went to pages that the copy had not reached, or had already found dirty.
func trackingCost(atRest, moving []time.Duration) *Tracking {
	usual := median(atRest)
	faulted := slices.DeleteFunc(slices.Clone(moving), func(took time.Duration) bool { return took <= faultFactor*usual })
	if len(faulted) < minFaults {
		return nil
	}
	return &Tracking{AtRest: usual, Tracked: median(faulted)}
}

func (r *Result) atRest(p Period) {
	r.Interval = p.Interval
	r.SilenceAtRest = p.Silence
	r.judge("at rest", p)
}

func (r *Result) moved(from, to string, bandwidth fleet.Rate, m *ferryv1.Task, p Period) {
	attempt := m.LastAttempt()
	r.Moves = append(r.Moves, Leg{
		From: from, To: to, Cap: bandwidth, Sent: fleet.Bytes(attempt.GetSent()), Took: attempt.GetTook().AsDuration(),
		Pause: attempt.GetPause().GetTotal().AsDuration(), Silence: p.Silence, Requests: p.Requests, Lost: p.Lost,
	})
	when := "by the end of the move to " + to
	if m.Damaged() || slices.ContainsFunc(m.Attempts, (*ferryv1.Attempt).NotIdentical) {
		r.Faults = append(r.Faults, when+", Ferry's own check had found a copy that differed from the guest's memory")
	}
	r.judge(when, p)
}

func (r *Result) judge(when string, p Period) {
	r.PagesChecked = p.Found.PagesWritten
	r.BlocksChecked = p.Found.BlocksWritten
	for _, fault := range []struct {
		count uint64
		what  string
	}{
		{p.Found.BadPages, "pages of memory that were wrong"},
		{p.Found.BadBlocks, "blocks of the disk that were wrong, or failed"},
		{p.Found.ClockStepsBack, "times that the guest's clock went back"},
		{uint64(p.Lost), "requests that were lost"},
		{uint64(p.Duplicated), "replies that came twice"},
	} {
		if fault.count > 0 {
			r.Faults = append(r.Faults, fmt.Sprintf("%s, %s: %d", when, fault.what, fault.count))
		}
	}
}
