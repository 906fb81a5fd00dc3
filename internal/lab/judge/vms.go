package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
)

// A vm is all the evidence about one VM.
type vm struct {
	fleet.VM // as it began

	runs          []run           // of all its copies, in order of their start
	moves         []*move         // in order of their start
	ledger        []record.Change // its record's history
	conversations []conversation
	tables        [][]record.Install // for each of the Hosts, in order
	slowest       []record.Install   // of the Unwatched

	// mayBeSilent is set by checkNeverLost for a VM that died with its host or is
	// in doubt. No other VM may be silent at the end of the run.
	mayBeSilent bool

	excuses []*Excuse // of the report, that name it
}

// A run is one stretch for which one copy really ran.
type run struct {
	span
	copy   *record.Witness
	paused bool // if not, the copy died in it, or outlived the record
}

// A conversation is one client's requests to one VM, in the order sent.
type conversation struct {
	client   *record.History
	requests []*record.Request
	replies  []*record.Request // those answered, in the order of the answers
	repeats  []*record.Request // once for each answer after a request's first
}

func (c *checker) gatherVMs() {
	c.byName = map[string]*vm{}
	for _, initial := range c.VMs {
		v := &vm{VM: initial}
		for _, g := range c.Scenario.Groups {
			if g.Name == v.Group && v.Hypervisor.Abilities().Machine {
				v.Workload.Fill, v.Workload.Dirty = g.Fill, g.Dirty // which only the guest was told
			}
		}
		c.byName[v.Name] = v
		if v.Name == c.Control {
			c.control = v
		} else {
			c.vms = append(c.vms, v)
		}
	}
	for i := range c.Witnesses {
		copy := &c.Witnesses[i]
		if v := c.byName[copy.VM]; v != nil {
			for _, r := range copy.Runs {
				v.runs = append(v.runs, run{between(r.From, r.To), copy, r.Paused})
			}
		}
	}
	for _, v := range c.byName {
		slices.SortStableFunc(v.runs, func(a, b run) int { return cmp.Compare(a.from, b.from) })
	}
	for _, change := range c.Ledger {
		if v := c.byName[change.VM.Name]; v != nil {
			v.ledger = append(v.ledger, change)
		}
	}
	for i := range c.Clients {
		c.gatherConversations(&c.Clients[i])
	}
}

func (c *checker) gatherConversations(client *record.History) {
	conversations := make([]conversation, len(client.VMs))
	for i := range client.Requests {
		request := &client.Requests[i]
		conversation := &conversations[request.VM]
		conversation.requests = append(conversation.requests, request)
		if request.At != 0 {
			conversation.replies = append(conversation.replies, request)
		}
	}
	for i := range client.Repeats {
		conversation := &conversations[client.Repeats[i].VM]
		conversation.repeats = append(conversation.repeats, &client.Repeats[i])
	}
	for i, conversation := range conversations {
		if v := c.byName[client.VMs[i]]; v != nil {
			conversation.client = client
			slices.SortStableFunc(conversation.replies, func(a, b *record.Request) int { return cmp.Compare(a.At, b.At) })
			v.conversations = append(v.conversations, conversation)
		}
	}
}

// runAfter is the index of the first run to begin after an instant.
func (v *vm) runAfter(at int64) int {
	i, _ := slices.BinarySearchFunc(v.runs, at+1, func(r run, at int64) int { return cmp.Compare(r.from, at) })
	return i
}

// runsAgain is when the VM next began to run after an instant, if ever.
func (v *vm) runsAgain(after int64) int64 {
	if i := v.runAfter(after); i < len(v.runs) {
		return v.runs[i].from
	}
	return never
}

// hostAt is the VM's own host at an instant: the one where it last ran.
func (v *vm) hostAt(at int64) string {
	if i := v.runAfter(at); i > 0 {
		return v.runs[i-1].copy.Host
	}
	return v.Host
}

// lastRan is when the VM last showed a sign of life.
func (v *vm) lastRan() int64 {
	last := always
	for _, r := range v.runs {
		last = max(last, r.to)
	}
	return last
}

// pauses are the times from each closing of the VM's gate until a copy ran again.
func (v *vm) pauses() []span {
	var pauses []span
	for _, r := range v.runs {
		if r.paused {
			pauses = append(pauses, span{r.to, v.runsAgain(r.from)})
		}
	}
	return pauses
}

// heardAfter is when the client first heard an answer to a request sent at or
// after an instant, if ever.
func (k conversation) heardAfter(at int64) int64 {
	i, _ := slices.BinarySearchFunc(k.replies, at, func(r *record.Request, at int64) int { return cmp.Compare(r.At, at) })
	for _, r := range k.replies[i:] {
		if r.Sent >= at {
			return r.At
		}
	}
	return never
}

// longestSendGap is the longest that the client went without sending, during a span.
func (k conversation) longestSendGap(during span) (longest time.Duration) {
	i, _ := slices.BinarySearchFunc(k.requests, during.from, func(r *record.Request, at int64) int { return cmp.Compare(r.Sent, at) })
	for from := during.from; i < len(k.requests) && from < during.to; i++ {
		longest = max(longest, span{from, k.requests[i].Sent}.within(during).length())
		from = k.requests[i].Sent
	}
	return longest
}
