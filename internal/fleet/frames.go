package fleet

import "time"

// Frames describes the drops and delays of a VM's incoming frames at its port, over some period.
type Frames struct {
	Dropped     uint64        `json:"dropped,omitzero"`      // because the port was full
	LongestWait time.Duration `json:"longest_wait,omitzero"` // until the hypervisor took a frame
}

// Plus combines the figures of two ports.
func (f Frames) Plus(other Frames) Frames {
	return Frames{f.Dropped + other.Dropped, max(f.LongestWait, other.LongestWait)}
}
