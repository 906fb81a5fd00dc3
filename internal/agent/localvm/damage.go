package localvm

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
)

// This file marks the copies whose writes dirty page tracking has missed.

// NoteMissedWrite sets the label's MissedWrite, for as long as the copy lives. Only the
// copy's goroutine may call it.
func (c *Copy) NoteMissedWrite() {
	c.update(func(s *State) { s.Label.MissedWrite = true })
	if err := c.holder.Relabel(c.State().Label.bytes()); err != nil {
		c.log.Error("the next agent will not know that a write to the VM was missed", "error", err)
	}
}

// NoteDamage records that the copy arrived without a write, by setting the label's MissedWrite and
// Damaged. It reports Damaged only once the keeper has saved the mark, because nobody sends the
// news again after that.
func (c *Copy) NoteDamage() error {
	c.update(func(s *State) { s.Label.MissedWrite = true })
	label := c.State().Label
	label.Damaged = true
	if err := c.holder.Relabel(label.bytes()); err != nil {
		return err
	}
	c.update(func(s *State) { s.Label.Damaged = true })
	return nil
}

// IsOf reports whether the copy is known to be of that lineage.
func (l Label) IsOf(lineage uint64) bool { return lineage != 0 && l.Lineage == lineage }

// Lineage returns the copy's lineage, and chooses a random lineage if the copy has none. The keeper
// saves the lineage when the copy is released. Only the copy's goroutine may call Lineage.
func (c *Copy) Lineage() uint64 {
	var random [8]byte
	rand.Read(random[:])
	c.InheritLineage(binary.LittleEndian.Uint64(random[:]) | 1)
	return c.State().Label.Lineage
}

// InheritLineage gives a staged copy its source's lineage. It must be called before the copy is started.
func (c *Copy) InheritLineage(lineage uint64) {
	c.update(func(s *State) { s.Label.Lineage = cmp.Or(s.Label.Lineage, lineage) })
}
