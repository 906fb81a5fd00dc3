package tap

import (
	"slices"
	"testing"
)

// If a frame comes in the midst of the stop, QEMU throws that one away and reads another.
func TestEveryFrameThatQEMUHasSwallowedIsFound(t *testing.T) {
	var history [][]byte
	for _, contents := range [][]byte{numbered(0), numbered(1), numbered(2), numbered(3), decoy(0)} {
		history = append(history, append(make([]byte, captureHeader), contents...))
	}
	waiting := history[3:]
	for count := 1; count <= 2; count++ {
		got := swallowed([][][]byte{history}, [][][]byte{waiting}, []int{count}, 0, captureHeader)
		if want := history[3-count : 3]; !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("QEMU has read %d frames since the stop, and these were found: %x", count, got)
		}
		got = swallowed([][][]byte{history}, [][][]byte{waiting}, []int{count}, 1, captureHeader)
		if want := history[3-count : 2]; !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("QEMU has read %d frames and keeps the last, and these were found: %x", count, got)
		}
	}
}
