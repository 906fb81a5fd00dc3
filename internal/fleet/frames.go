package fleet

import "time"

// Frames says how the frames for a VM fared at its port over some time.
type Frames struct {
	Dropped     uint64        `json:"dropped,omitzero"`      // because the port was full
	LongestWait time.Duration `json:"longest_wait,omitzero"` // until the hypervisor took a frame
}

// Plus combines the figures of two ports.
func (f Frames) Plus(other Frames) Frames {
	return Frames{f.Dropped + other.Dropped, max(f.LongestWait, other.LongestWait)}
}
