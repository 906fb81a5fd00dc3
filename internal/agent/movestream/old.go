package movestream

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// This file drives an agent of the last release, which lacks the Moves stream and needs a separate
// call for each instruction.

func (c *call) followAlone() {
	stream, err := c.line.agent.Send(c.ctx, connect.NewRequest(c.order.request()))
	if err != nil {
		c.deliver(nil, err)
		return
	}
	defer stream.Close()
	for stream.Receive() {
		c.deliver(stream.Msg(), nil)
	}
	c.deliver(nil, cmp.Or(stream.Err(), errClosed))
}

func (l *line) instructAlone(ctx context.Context, instruction *agentv1.Instruction) (err error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	if instruction.Cancel != nil {
		_, err = l.agent.Cancel(ctx, connect.NewRequest(instruction.Cancel))
	} else {
		_, err = l.agent.Grant(ctx, connect.NewRequest(instruction.Grant))
	}
	return err
}
