package judge

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// CPU is [trace.CPU] in seconds for each GiB of memory that was sent, by the agents' own accounts.
type CPU struct {
	FirstPass   float64 `json:"first_pass"`
	Waiting     float64 `json:"waiting"`
	LaterPasses float64 `json:"later_passes"`
	Checks      float64 `json:"checks"`
	Receiving   float64 `json:"receiving"`
	Verifying   float64 `json:"verifying"`
	Total       float64 `json:"total"`
}

// cpuPerGiB is over the moves for which both hosts have reported their time.
func (c *checker) cpuPerGiB() CPU {
	var cpu trace.CPU
	var sent fleet.Bytes
	for _, m := range c.moves {
		if m.report != nil && m.report.CPU.Receiving > 0 {
			cpu, sent = cpu.Plus(m.report.CPU), sent+m.report.Sent
		}
	}
	cpu = cpu.PerGiB(sent)
	return CPU{cpu.FirstPass.Seconds(), cpu.Waiting.Seconds(), cpu.LaterPasses.Seconds(), cpu.Checks.Seconds(), cpu.Receiving.Seconds(), cpu.Verifying.Seconds(), cpu.Total().Seconds()}
}
