// Package preflight asks hosts whether a VM could boot, and whether its local disks could follow it.
//
// A job's admission and the steps of the cold path put the same questions through this package, so
// a drain is refused for whatever would later stop its restarts. No call here changes anything.
package preflight

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
)

// A Checker asks the hosts of an inventory. It is safe for concurrent use.
type Checker struct{ Fleet *inventory.Inventory }

// A reassignment that is not worth repeating fails with one of these. A job may show the whole error.
var (
	ErrMustStay  = errors.New("the VM is stopped, and stays")                 // whatever the host
	ErrUnfitHost = errors.New("the VM is stopped, and a host cannot take it") // but a drain may try another

	ErrNoLocalDisks = errors.New("the domain is shut off, and has no local disks")
)

// A Refusal is ErrMustStay or ErrUnfitHost, with its reason.
type Refusal struct {
	Kind   error
	Reason string
}

func (r Refusal) Error() string { return r.Kind.Error() + ": " + r.Reason }
func (r Refusal) Unwrap() error { return r.Kind }

// MustStay returns the Refusal for a VM that no host can be given.
func MustStay(format string, args ...any) error {
	return Refusal{ErrMustStay, fmt.Sprintf(format, args...)}
}

// UnfitHost returns the Refusal for one host.
func UnfitHost(format string, args ...any) error {
	return Refusal{ErrUnfitHost, fmt.Sprintf(format, args...)}
}

// A HostError says which host has failed a call, or has not answered it. A host's refusal to move the
// disks is never one.
type HostError struct {
	Host string
	Err  error
}

func (e HostError) Error() string { return e.Err.Error() }
func (e HostError) Unwrap() error { return e.Err }

// Call makes one call to an agent. Its failure is a HostError.
func Call[Request, Response any](
	ctx context.Context, hosts *inventory.Inventory, host string, limit time.Duration,
	method func(agentv1.AgentServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, error) {
	agent, err := hosts.Agent(host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, err := method(agent, ctx, connect.NewRequest(request))
	if err != nil {
		return nil, HostError{host, err}
	}
	return answer.Msg, nil
}

// IsGone reports whether a host has been removed, or is declared down and does not answer.
func (c Checker) IsGone(name string) bool {
	host, registered := c.Fleet.Host(name)
	return !registered || host.Down && host.Report.Silent()
}
