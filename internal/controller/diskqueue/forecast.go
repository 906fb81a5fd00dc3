package diskqueue

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Restarts returns what is left of the copies of the restarts that have a place.
func (q *Queue) Restarts(now time.Time) (left []Copy) {
	for _, p := range q.places {
		if !p.Restart {
			continue
		}
		c := p.Copy
		if whole := p.Time(); whole > 0 {
			c.Size = fleet.Bytes(float64(c.Size) * float64(p.timeLeft(now)) / float64(whole))
		}
		left = append(left, c)
	}
	return left
}

// A Forecast adds up the time for which some copies keep each host and each job's cap busy. The
// zero Forecast has no copies.
type Forecast struct {
	hosts map[string]time.Duration
	caps  map[Job]time.Duration
}

// End returns when a copy that takes so long would end, if it came after all that have been added.
func (f *Forecast) End(c Copy, takes time.Duration) time.Duration {
	return max(f.hosts[c.From]+takes, f.hosts[c.To]+takes, f.caps[c.Job]+shareOfCap(c, takes))
}

// Add adds a copy that takes so long, and returns its End.
func (f *Forecast) Add(c Copy, takes time.Duration) (end time.Duration) {
	if f.hosts == nil {
		f.hosts, f.caps = map[string]time.Duration{}, map[Job]time.Duration{}
	}
	end = f.End(c, takes)
	f.hosts[c.From] += takes
	f.hosts[c.To] += takes
	f.caps[c.Job] += shareOfCap(c, takes)
	return end
}

// shareOfCap divides a copy's time among as many such copies as fit under their cap at once.
func shareOfCap(c Copy, takes time.Duration) time.Duration {
	limit := c.Job.CopyCap()
	if limit == 0 {
		return 0
	}
	return takes / time.Duration(limit/c.Rate())
}
