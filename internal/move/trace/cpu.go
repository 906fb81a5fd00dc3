package trace

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// CPU is the processor time that each step of a move took. Package cputime says how it is measured.
type CPU struct {
	FirstPass   time.Duration `json:"first_pass"`   // on the source
	Waiting     time.Duration `json:"waiting"`      // on the source, while a prepared copy is kept fresh
	LaterPasses time.Duration `json:"later_passes"` // on the source, with the handover
	Checks      time.Duration `json:"checks"`       // on the source, before the commit
	Receiving   time.Duration `json:"receiving"`    // zero unless the destination has reported it
	Verifying   time.Duration `json:"verifying"`    // the source's check after the commit
}

// Total is the time of all the steps.
func (c CPU) Total() time.Duration {
	return c.FirstPass + c.Waiting + c.LaterPasses + c.Checks + c.Receiving + c.Verifying
}

// Plus adds up two moves.
func (c CPU) Plus(d CPU) CPU {
	return CPU{c.FirstPass + d.FirstPass, c.Waiting + d.Waiting, c.LaterPasses + d.LaterPasses, c.Checks + d.Checks, c.Receiving + d.Receiving, c.Verifying + d.Verifying}
}

// PerGiB divides each step's time by the memory that was sent.
func (c CPU) PerGiB(sent fleet.Bytes) CPU {
	for _, step := range []*time.Duration{&c.FirstPass, &c.Waiting, &c.LaterPasses, &c.Checks, &c.Receiving, &c.Verifying} {
		*step = time.Duration(float64(*step) * float64(fleet.GiB) / float64(max(sent, fleet.MiB))).Round(time.Millisecond)
	}
	return c
}
