package recovery

import "slices"

// Commands names the racks whose command a rollout has started. A command that reboots nothing leaves
// no other trace that outlasts the store.
type Commands struct {
	Rollout int64    `json:"rollout"` // when it was ordered, in microseconds
	Racks   []string `json:"racks"`
}

// Has reports whether that rollout has started the rack's command.
func (c Commands) Has(rollout int64, rack string) bool {
	return c.Rollout == rollout && slices.Contains(c.Racks, rack)
}

// Note adds racks, and forgets those of any other rollout.
func (c *Commands) Note(rollout int64, racks ...string) {
	if c.Rollout != rollout {
		*c = Commands{Rollout: rollout}
	}
	c.Racks = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Racks, racks))))
}
