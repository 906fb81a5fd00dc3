package recorder

import (
	"fmt"
	"sync"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// LogLinks logs the counters of every link.
func (r *Recorder) LogLinks() { r.logLinks(true) }

// logLinks logs the counters of every link, or else only of those that are busy.
func (r *Recorder) logLinks(all bool) {
	links, err := r.bed.ReadLinks()
	if err != nil {
		r.bed.Fail(fmt.Errorf("read the links' counters: %w", err))
	} else if links = r.links.keep(links, all); len(links) > 0 {
		r.Add(record.Entry{Links: links})
	}
}

// A linkFilter keeps the readings of idle links out of the record: 4,000 hosts would
// add 5 MB a second. It keeps both ends of every interval in which a link was busy,
// and only such an interval can show that a link went over its rate.
type linkFilter struct {
	mu     sync.Mutex
	latest map[linkDirection]linkReading
}

type linkDirection struct {
	name string
	out  bool
}

type linkReading struct {
	record.Link
	kept bool
}

// keep returns the readings to log, which may include earlier ones that it held back.
func (f *linkFilter) keep(readings []record.Link, all bool) (kept []record.Link) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.latest == nil {
		f.latest = map[linkDirection]linkReading{}
	}
	for _, now := range readings {
		direction := linkDirection{now.Name, now.Out}
		before, seen := f.latest[direction]
		wanted := all || !seen || !idleBetween(before.Link, now)
		if wanted && seen && !before.kept {
			kept = append(kept, before.Link)
		}
		if wanted {
			kept = append(kept, now)
		}
		f.latest[direction] = linkReading{now, wanted}
	}
	return kept
}

func idleBetween(before, now record.Link) bool {
	carried := now.Bytes - before.Bytes
	return now.Rate == before.Rate && carried >= 0 && carried <= (now.Rate*idleLinkShare).In(now.Before.Sub(before.After))
}
