package ipc

import (
	"os"
)

// Descriptors are the files that go with a message, which names each by its Slot. They are bare
// numbers, since Go's poller would be woken by every frame in a TAP that it had been given.
type Descriptors []int

// A Slot is a place among Descriptors.
type Slot int

// Add does not take the descriptor over.
func (d *Descriptors) Add(fd int) Slot {
	*d = append(*d, fd)
	return Slot(len(*d) - 1)
}

// AddFile is Add for a file.
func (d *Descriptors) AddFile(file *os.File) Slot { return d.Add(Descriptor(file)) }

// File takes over the descriptor in a slot.
func (d Descriptors) File(slot Slot, name string) *os.File { return os.NewFile(uintptr(d[slot]), name) }
