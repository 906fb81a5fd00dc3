package domain

import (
	"context"

	"github.com/tallowmere/ferry/internal/vm/domain/ram"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Pid is that of a running domain's QEMU. It fails once that has ended.
func (c *Copy) Pid() (int, error) {
	qemu, err := c.openProcess()
	if err != nil {
		return 0, err
	}
	qemu.Close()
	return qemu.Pid, nil
}

// LiveDefinition asks libvirt, and nothing of QEMU.
func (c *Copy) LiveDefinition(ctx context.Context) (*libvirt.Definition, error) {
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := c.config.Daemon.Dial(ctx)
	if err != nil {
		return nil, err
	}
	return daemon.Definition(c.handle())
}

// Survey guesses where a running domain's memory is, as Profile does, and counts its disks. It asks nothing of QEMU.
func (c *Copy) Survey(ctx context.Context) (memory []ram.Location, disks int, _ error) {
	definition, err := c.LiveDefinition(ctx)
	if err != nil {
		return nil, 0, err
	}
	qemu, err := c.openProcess()
	if err != nil {
		return nil, 0, err
	}
	defer qemu.Close()
	blocks, err := qemu.LikelyBlocks(c.recordedSpec().Memory)
	for _, block := range blocks {
		memory = append(memory, block.Location)
	}
	return memory, definition.CountDisks(), err
}

func (c *Copy) openProcess() (*Memory, error) {
	n, err := c.files.read()
	if err != nil {
		return nil, err
	}
	return n.QEMU.openMemory(Layout{})
}
