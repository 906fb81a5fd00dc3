package location

import "slices"

// Fork returns a copy-on-write copy of t. t must never change again. A lab's modelled hosts all
// fork one table, because 4,000 separate tables would take 13 GiB.
func (t *Table) Fork() *Table {
	fork := *t
	fork.base, fork.chunks, fork.ip6s = t, slices.Clone(t.chunks), t.ip6s.clone()
	return &fork
}

// ownEntry returns entry n for writing. It first copies the entry's chunk, if the chunk is shared
// with the base table.
func (t *Table) ownEntry(n uint32) *entry {
	if i := int(n / chunkSize); t.base != nil && i < len(t.base.chunks) && t.chunks[i] == t.base.chunks[i] {
		t.chunks[i] = new(*t.chunks[i])
	}
	return t.entry(n)
}

// ownIndex copies the index if it is shared with the base table. Call it before changing the index.
func (t *Table) ownIndex() {
	if t.base != nil && len(t.base.index) > 0 && &t.index[0] == &t.base.index[0] {
		t.index = slices.Clone(t.index)
	}
}
