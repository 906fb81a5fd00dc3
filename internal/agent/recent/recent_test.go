package recent

import (
	"strconv"
	"testing"
)

func TestOnlyTheLatestMovesAreRemembered(t *testing.T) {
	var moves Moves[int]
	for i := range remembered + 1 {
		moves.Keep(strconv.Itoa(i), i+1)
	}
	if first, second := moves.Find("0"), moves.Keep("1", 99); first != 0 || second != 2 {
		t.Errorf("the first move is remembered as %d, and the second as %d", first, second)
	}
}
