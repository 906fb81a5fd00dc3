package inventory

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
)

// ReportPolls has the outcome of each poll passed to note, until ctx ends. Note may not block, nor call the inventory.
func (poller *Poller) ReportPolls(ctx context.Context, note func(health.Poll)) {
	poller.pollWatcher.Store(&note)
	context.AfterFunc(ctx, func() { poller.pollWatcher.CompareAndSwap(&note, nil) })
}

// reportPoll passes a poll's outcome to the function given to ReportPolls. response is nil if the
// host has not answered. The caller holds inv.mu.
func (poller *Poller) reportPoll(h *host, asked, ended time.Time, response *connect.Response[agentv1.StatusResponse]) {
	p := health.Poll{Host: h.Name, Rack: h.Rack, Asked: asked, Ended: ended}
	if response != nil {
		p.Answered, p.Run, p.AfterStop = true, response.Msg.Run, response.Msg.AfterStop
	}
	poller.tellWatcher(h, p)
}

// reportGap passes on a period in which the host's heartbeats did not come.
func (poller *Poller) reportGap(h *host, began, ended time.Time) {
	poller.inv.mu.RLock()
	defer poller.inv.mu.RUnlock()
	poller.tellWatcher(h, health.Poll{Host: h.Name, Rack: h.Rack, Asked: began, Ended: ended, IsGap: true})
}

func (poller *Poller) tellWatcher(h *host, p health.Poll) {
	p.Held = h.Down || h.Cordoned && h.used == 0
	if note := poller.pollWatcher.Load(); note != nil && h.Name != "" {
		(*note)(p)
	}
}
