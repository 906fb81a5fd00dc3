package domain

import (
	"context"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// CheckNextBootHere fails if this host lacks something that a running domain needs in order to boot again.
func (c Config) CheckNextBootHere(ctx context.Context, vm fleet.Spec) error {
	return c.withDaemon(ctx, vm, (*libvirt.Conn).CheckNextBootHere)
}
