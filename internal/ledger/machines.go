package ledger

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/netip"
	"time"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A daemon describes its machine every publishInterval, or after publishRetry if that has failed. A
// daemon that has not done so for machineLifetime counts as retired. All three are guesses.
const (
	publishInterval = 10 * time.Minute
	publishRetry    = time.Second
	machineLifetime = time.Hour
)

// A Machine is what a store member, a controller or a reflector says of where it runs.
type Machine struct {
	Role pki.Role   `json:"role"`
	Name string     `json:"name"` // of the daemon
	Addr netip.Addr `json:"addr"`
	Rack string     `json:"rack,omitzero"` // empty if its operator has not said
	MACs []string   `json:"macs,omitzero"`
	Seen time.Time  `json:"seen"`
}

// IsRetired reports whether the daemon has long been gone.
func (m Machine) IsRetired(now time.Time) bool { return now.Sub(m.Seen) > machineLifetime }

// Machines returns what each daemon of the control plane has last said.
func (c *Client) Machines(ctx context.Context) (machines []Machine, err error) {
	documents, err := c.Documents(ctx, ledgerv1.MachinePrefix)
	for _, document := range documents {
		if m := (Machine{}); json.Unmarshal(document.Value, &m) == nil { // its daemon replaces a damaged one
			machines = append(machines, m)
		}
	}
	return machines, err
}

// PutMachine records a daemon's machine.
func (c *Client) PutMachine(ctx context.Context, m Machine) error {
	document, _ := json.Marshal(m) // of plain fields, so it cannot fail
	return c.PutDocument(ctx, ledgerv1.MachineKey(string(m.Role), m.Name), document)
}

// KeepPublishing records a daemon's machine now and then, and whenever the store begins again, until ctx ends.
func (c *Client) KeepPublishing(ctx context.Context, describe func() Machine) {
	for ctx.Err() == nil {
		incarnation, err := c.NextIncarnation(ctx, "")
		if err == nil {
			err = c.PutMachine(ctx, describe())
		}
		if err != nil {
			slog.Debug("cannot describe this machine in the ledger", "error", err)
			wait.For(ctx, publishRetry)
			continue
		}
		rest, cancel := context.WithTimeout(ctx, publishInterval)
		_, _ = c.NextIncarnation(rest, incarnation) // which fails once the rest is over
		cancel()
	}
}
