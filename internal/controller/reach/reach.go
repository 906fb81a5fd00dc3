// Package reach hands the lead to the controller that can reach more of the fleet.
//
// A controller wins an election by reaching the store, which says nothing about the hosts. So a
// leader that gets no answer from some hosts asks the standbys, and yields to a standby that
// reaches strictly more hosts, and keeps doing so. If the hosts are dead, or every controller is
// cut off from them, the leader stays.
//
// The controllers talk through the ledger, which both must reach in order to lead. No promise
// depends on this package: a needless change of leader costs only time.
package reach

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/tallowmere/ferry/internal/ledger"
)

// Reflectors stands among the hosts' names for the reflectors. A controller that
// reaches none of them can drain a rack, but cannot say that it is safe to power off.
const Reflectors = "(reflectors)"

// Fleet is how one controller finds out which hosts it can reach. Anything else that
// a leader has to reach may be listed as a host too.
type Fleet interface {
	// Hosts names those that should answer.
	Hosts() []string

	// Silent names those that have given the leader no answer for some time.
	Silent() []string

	// Probe calls the hosts now, and names those that do not answer.
	Probe(ctx context.Context, hosts []string) []string

	// AnyPacketPasses reports whether any of many packets gets to one of the hosts and back. Calls
	// cannot show that: after a few losses in a row, TCP sends nothing for seconds.
	AnyPacketPasses(ctx context.Context, hosts []string) bool
}

// Jobs is what a leader is working on.
type Jobs interface {
	// Busy reports whether a job or an operator is waiting for the leader.
	Busy() bool

	// Needed has the hosts without which some job cannot finish.
	Needed() map[string]bool
}

// A Candidate is one controller's side of the comparison, whether it leads or stands by.
type Candidate struct {
	Self   ledger.Leader
	Ledger *ledger.Client
	Fleet  Fleet

	mu       sync.Mutex
	holdDown holdDown
}

// The ledger has one question, and each controller's latest answer.
const (
	questionKey  = "reach/question"
	answerPrefix = "reach/answer/"

	loneCausesKey = "reach/lone-causes"
)

// A question is from a leader that cannot reach some hosts.
type question struct {
	ID    string        `json:"id"`
	From  ledger.Leader `json:"from"`
	Hosts []string      `json:"hosts"` // a sample of them
}

// An answer is a standby's.
type answer struct {
	Question string        `json:"question"`
	From     ledger.Leader `json:"from"`

	// Willing means that the standby reaches some of the question's hosts, and would
	// lead. Only then has it called the whole fleet, and filled in Lacks.
	Willing bool     `json:"willing"`
	Lacks   []string `json:"lacks,omitzero"`
}

func (c *Candidate) put(ctx context.Context, key string, document any) error {
	value, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return c.Ledger.PutDocument(ctx, key, value)
}
