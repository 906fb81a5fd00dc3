package tap

import (
	"slices"
	"testing"
)

// If a frame comes in the midst of the stop, QEMU throws that one away and reads another.
func TestEveryFrameThatQEMUHasSwallowedIsFound(t *testing.T) {
	var history []Frame
	for _, contents := range [][]byte{numbered(0), numbered(1), numbered(2), numbered(3), decoy(0)} {
		history = append(history, newFrame(nil, contents))
	}
	waiting := history[3:]
	for count := 1; count <= 2; count++ {
		got := findUnread([][]Frame{history}, [][]Frame{waiting}, []int{count}, 1)
		if want := history[3-count : 3]; !slices.EqualFunc(got.All(), want, slices.Equal) {
			t.Errorf("QEMU has read %d frames since the stop, and these were found: %x", count, got)
		}
		if want := history[3-count : 2]; !slices.EqualFunc(got.IfResumed(), want, slices.Equal) {
			t.Errorf("QEMU has read %d frames and keeps the last, and these were found: %x", count, got)
		}
	}
}
