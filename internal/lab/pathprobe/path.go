package pathprobe

import (
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// A datagram was sent by its sender's clock, and arrived by its receiver's.
type datagram struct {
	number        uint64
	sent, arrived int64 // Unix nanoseconds
}

// A path finds the stalls in what one machine hears from another.
type path struct {
	from, to int
	interval time.Duration
	stalled  func(record.Stall)

	latest datagram
	// quickest is the shortest recent trip. It includes the difference between the clocks.
	quickest time.Duration
	stall    *record.Stall // the one in progress
}

func (p *path) hear(d datagram) {
	previous := p.latest
	if d.number <= previous.number {
		return // it was overtaken, and has been counted as lost
	}
	p.latest = d
	trip := time.Duration(d.arrived - d.sent)
	if previous.number == 0 {
		p.quickest = trip
		return
	}
	quiet := time.Duration(d.arrived - previous.arrived)
	p.quickest = min(trip, p.quickest+quiet/clockDriftDivisor)

	held := trip - p.quickest
	lost := int(d.number - previous.number - 1)
	if lost > 0 {
		held = max(held, quiet-2*p.interval) // the least that the path was down
	}
	if held < shortestStall && lost == 0 {
		p.endStall()
		return
	}
	if p.stall == nil {
		p.stall = &record.Stall{From: p.from, To: p.to, Start: time.Unix(0, min(previous.arrived, d.arrived-int64(held)))}
	}
	p.stall.End = time.Unix(0, d.arrived)
	p.stall.Held = max(p.stall.Held, held)
	p.stall.Lost += lost
}

func (p *path) endStall() {
	if p.stall != nil {
		p.stalled(*p.stall)
		p.stall = nil
	}
}
