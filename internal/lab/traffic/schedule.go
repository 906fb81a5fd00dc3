package traffic

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// A notice tells the probers that a move has begun to copy, or has ended.
type notice struct {
	VM     string
	Moving bool
}

// A schedule decides what a client sends at each tick. Times count from the
// client's start.
type schedule struct {
	random  *rand.Rand
	probes  []probe
	streams []stream
	last    time.Duration

	moving map[string]bool // all the VMs that are, not only this client's
}

type probe struct {
	Target
	next       time.Duration
	closeUntil time.Duration // probed at every tick until then
}

type stream struct {
	Stream
	popularity []float64
	owed       float64
}

func newSchedule(c Config) *schedule {
	s := &schedule{random: rand.New(rand.NewPCG(c.Seed, 0)), moving: map[string]bool{}}
	if c.Prober {
		for i, t := range c.Targets {
			s.probes = append(s.probes, probe{Target: t, next: time.Duration(i) * tick % t.Every})
		}
	}
	for _, flow := range c.Streams {
		s.streams = append(s.streams, stream{Stream: flow, popularity: flow.popularity()})
	}
	return s
}

func (s *schedule) note(now time.Duration, n notice) {
	if n.Moving {
		s.moving[n.VM] = true
		return
	}
	delete(s.moving, n.VM)
	for i := range s.probes {
		if p := &s.probes[i]; p.Control || p.Name == n.VM {
			p.closeUntil = now + watchedAfterMove
		}
	}
}

// due calls send for each request of the tick at now.
func (s *schedule) due(now time.Duration, send func(target, size int, write bool)) {
	for i := range s.probes {
		p := &s.probes[i]
		closely := now < p.closeUntil || s.moving[p.Name] || p.Control && len(s.moving) > 0
		if closely || now >= p.next {
			send(i, service.Size, s.random.IntN(2) == 0)
			p.next = now + p.Every.Truncate(tick)
		}
	}
	passed := min(now-s.last, maxCatchUp)
	s.last = now
	for i := range s.streams {
		flow := &s.streams[i]
		for flow.owed += flow.Rate * passed.Seconds(); flow.owed >= 1; flow.owed-- {
			draw := s.random.Float64() * flow.popularity[len(flow.popularity)-1]
			rank, _ := slices.BinarySearch(flow.popularity, draw)
			send(flow.Targets[rank], flow.Size, s.random.IntN(2) == 0)
		}
	}
}
