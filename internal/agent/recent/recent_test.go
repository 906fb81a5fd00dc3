package recent

import (
	"strconv"
	"testing"
)

func TestOnlyMovesThatEndedLongAgoAreForgotten(t *testing.T) {
	var moves Moves[int]
	moves.Begin("under way", -1)
	for i := range remembered + 1 {
		moves.Begin(strconv.Itoa(i), i+1)
		moves.End(strconv.Itoa(i))
	}
	for id, want := range map[string]int{"under way": -1, "0": 0, "1": 2} {
		if got := moves.Find(id); got != want {
			t.Errorf("move %q is remembered as %d, want %d", id, got, want)
		}
	}
}
