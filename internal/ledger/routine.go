package ledger

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

type routineKey struct{}

// Routine marks the calls made under a context as ones that no move waits for, and that
// every host may be making at once, as after the store has restarted. They are put to
// one member at a time, are retried slowly, and give way to all others in the store. Those
// that read or swap VMs' records at the same time share a call.
func Routine(ctx context.Context) context.Context { return context.WithValue(ctx, routineKey{}, true) }

func isRoutine(ctx context.Context) bool { return ctx.Value(routineKey{}) != nil }

// askInTurn puts a routine question to one member after another, until one answers.
func askInTurn[Req, Resp any](ctx context.Context, c *Client, method call[Req, Resp], msg *Req) (*Resp, error) {
	backoff := wait.Backoff{First: firstRoutineRetry, Last: lastRoutineRetry}
	for tries := 0; ; tries++ {
		req := connect.NewRequest(msg)
		req.Header().Set(ledgerv1.RoutineHeader, "1")
		member := (int(c.preferred.Load()) + tries) % len(c.members)
		try, cancel := context.WithTimeout(ctx, time.Duration(1+tries)*routineTryTimeout)
		resp, err := method(c.members[member], try, req)
		cancel()
		switch {
		case err == nil:
			c.noteAnswer(member)
			return resp.Msg, nil
		case final(err):
			return nil, err
		case !wait.For(ctx, backoff.Next()):
			return nil, unanswered(ctx, err)
		}
	}
}

func unanswered(ctx context.Context, last error) error {
	return fmt.Errorf("%w: %w (%v; run `ferry store status` on a member)", ErrUnavailable, ctx.Err(), last)
}
