package guest

import (
	"slices"
	"testing"
)

func TestTheGuestNoticesEachWayInWhichAMoveCanSpoilAPage(t *testing.T) {
	for name, spoil := range map[string]func(m memory, old []uint64){
		"nothing":       func(memory, []uint64) {},
		"a lost write":  func(m memory, old []uint64) { copy(m.page(1), old) },
		"half a write":  func(m memory, old []uint64) { copy(m.page(1)[wordsPerPage/2:], old[wordsPerPage/2:]) },
		"a flipped bit": func(m memory, _ []uint64) { m.page(1)[wordsPerPage-1] ^= 1 },
		"another page":  func(m memory, _ []uint64) { copy(m.page(1), m.page(2)) },
		"zeros":         func(m memory, _ []uint64) { clear(m.page(1)) },
	} {
		c := new(checker)
		m := newMemory(make([]uint64, 3*wordsPerPage))
		old := slices.Clone(m.page(1))
		c.rewritePage(m, 1)
		c.rewritePage(m, 2)
		spoil(m, old)
		c.rewritePage(m, 1)
		if (c.found.BadPages == 0) != (name == "nothing") {
			t.Errorf("after %s the guest found %d bad pages", name, c.found.BadPages)
		}
	}
}
