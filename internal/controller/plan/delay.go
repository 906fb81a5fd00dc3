package plan

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// SetDelay says how long it has lately taken for a grant to reach its source, and for the answer to be heard.
func (b *Book) SetDelay(delay time.Duration) { b.delay = delay }

// allowForDelay lets the lane overbook a wide link, to make up for the delay of messages.
//
// A move holds its share for longer than it sends: while its grant travels, while it waits for its
// turn, and until the controller hears of its end. A link that carries several moves at once stays
// full only if extra moves hold a share. A narrow link is not overbooked, because a second move
// would slow the first too much.
func (l *lane) allowForDelay() {
	idle := fleet.Rate(min(delaysPerMove*l.delay.Seconds()/max(l.meanTime, simulationStep).Seconds(), maxLead))
	for _, f := range l.started {
		for _, link := range f.path {
			if link.wire > 0 && !link.isCap && link.rate >= wideLink*l.fastest {
				link.lead = idle * link.rate
			}
		}
	}
}

// measureFlows sets meanTime and fastest.
func (l *lane) measureFlows() {
	for _, f := range l.flows {
		l.meanTime += f.rate.Time(f.cost.Bytes()) / time.Duration(len(l.flows))
		l.fastest = max(l.fastest, f.rate)
	}
}
