package keeper

import "github.com/tallowmere/ferry/internal/vm/hypervisor"

// Console types input on the guest's console, and returns the next piece of its output. That
// begins at the given offset or, if the keeper has not kept so much, with the oldest that it has.
func (c *Copy) Console(offset int64, input []byte) (hypervisor.ConsoleOutput, error) {
	r, _, err := c.call(request{Op: opConsole, Offset: offset, Input: input})
	return r.Console, err
}

func (k *keeper) console(q request) (hypervisor.ConsoleOutput, error) {
	console := k.driver.Console()
	if err := console.Type(q.Input); err != nil {
		return hypervisor.ConsoleOutput{}, err
	}
	return console.Read(q.Offset, consolePiece), nil
}
