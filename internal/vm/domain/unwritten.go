package domain

import (
	"context"
	"fmt"
)

// CheckDisksUnwritten fails unless the storage shows that a released copy's disks are as they
// were at its pause, and that no other copy is writing them.
func (c *Copy) CheckDisksUnwritten(ctx context.Context) error {
	n, err := c.files.read()
	if err != nil {
		return err
	}
	outcome := make(chan error, 1)
	go func() { outcome <- n.Disks.CheckUnwritten(n.Stamps) }() // a hard mount waits for its server for ever
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return fmt.Errorf("the storage of the disks of %s does not answer: %w", c.spec.Name, ctx.Err())
	}
}
