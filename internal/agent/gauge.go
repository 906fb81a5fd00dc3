package agent

import (
	"encoding/json"
	"sync"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A gauge is where a move and the controller meet: the move shows how far it
// has come, and the controller sets its share of the path.
type gauge struct {
	mu      sync.Mutex
	now     reading
	changed wait.News
}

type reading struct {
	rate   fleet.Rate // granted
	finish bool       // granted

	stage    agentv1.Progress_Stage
	round    int
	sent     fleet.Bytes
	left     fleet.Bytes
	achieved fleet.Rate
	resumed  bool          // on the destination
	report   *trace.Report // at the end
}

func (g *gauge) read() (reading, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.now, g.changed.Next()
}

func (g *gauge) set(edit func(*reading)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	edit(&g.now)
	g.changed.Tell()
}

func (g *gauge) grant(share *agentv1.Share) {
	g.set(func(r *reading) { r.rate, r.finish = fleet.Rate(share.GetRate()), share.GetFinish() })
}

func (g *gauge) enter(stage agentv1.Progress_Stage) {
	g.set(func(r *reading) { r.stage = stage })
}

func (r reading) progress() *agentv1.Progress {
	p := &agentv1.Progress{Stage: r.stage, Sent: int64(r.sent), Left: int64(r.left), Round: int32(r.round), Rate: float64(r.achieved), Resumed: r.resumed}
	if r.report != nil {
		p.Sent, p.Left = int64(r.report.Sent), 0
		p.Report, _ = json.Marshal(r.report) // of plain fields, so it cannot fail
	}
	return p
}
