package domain

import (
	"cmp"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file is for a running domain that has gained or lost a memory module. Its agent reports the new
// size, a controller records it, and only then does the domain move, so that every host books what it will hold.

// PluggedMemory returns how much the domain has now, or zero if that is not known. It does not call libvirt.
func (c *Copy) PluggedMemory() fleet.Bytes { return c.config.Daemon.MemoryOf(c.spec.Name) }

// Resize takes the size in the domain's record. Zero means the one that the copy was launched with.
func (c *Copy) Resize(memory fleet.Bytes) { c.recordedMemory.Store(int64(memory)) }

// recordedSpec is the spec that the copy was launched with, at its recorded size.
func (c *Copy) recordedSpec() fleet.Spec {
	spec := c.spec
	spec.Memory = cmp.Or(fleet.Bytes(c.recordedMemory.Load()), spec.Memory)
	return spec
}
