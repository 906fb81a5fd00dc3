package destination

import (
	"context"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/move/stream"
)

// An echo is the transfer on a lab's modelled host, to which no pages come. It returns each byte
// that the source sends, so that the source counts no pages over a path that has been cut.
type echo struct{ vm *localvm.Copy }

func receiveModelled(vm *localvm.Copy, _ bool, _ stream.Hello) (transfer, error) {
	return echo{vm}, nil
}

func (echo) serve(channel *stream.Conn) error {
	for probe := make([]byte, 1); ; {
		if _, err := channel.Read(probe); err != nil {
			return nil
		}
		if _, err := channel.Write(probe); err != nil || channel.Flush() != nil {
			return nil
		}
	}
}

func (e echo) check(context.Context, stream.Message) error { return e.vm.PingKeeper() }
func (echo) undo(context.Context) ([]uint32, error)        { return nil, nil }
func (echo) digest() uint64                                { return 0 }
func (echo) fail(error)                                    {}
