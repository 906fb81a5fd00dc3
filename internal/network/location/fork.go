package location

import "slices"

// Fork returns a copy that shares t's memory, except where the copy comes to differ. t must never
// change again. A lab's modelled hosts fork one table, since 4,000 whole ones would take 13 GiB.
func (t *Table) Fork() *Table {
	fork := *t
	fork.base, fork.chunks, fork.ip6s = t, slices.Clone(t.chunks), t.ip6s.clone()
	return &fork
}

// ownEntry is entry for a caller that will change it.
func (t *Table) ownEntry(n uint32) *entry {
	if i := int(n / chunkSize); t.base != nil && i < len(t.base.chunks) && t.chunks[i] == t.base.chunks[i] {
		t.chunks[i] = new(*t.chunks[i])
	}
	return t.entry(n)
}

// ownIndex must come before a change to the index.
func (t *Table) ownIndex() {
	if t.base != nil && len(t.base.index) > 0 && &t.index[0] == &t.base.index[0] {
		t.index = slices.Clone(t.index)
	}
}
