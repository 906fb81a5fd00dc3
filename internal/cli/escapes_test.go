package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAGuestCanOnlyDrawOnTheTerminal(t *testing.T) {
	const drawing = "\x1b[?1049h\x1b[2J\x1b[3;4H\x1b[38;5;1mé世\x1b(0q\x1b(B\x1b[m\x1b7\x1b[6n\r\n\t\b\a"
	for written, want := range map[string]string{
		drawing:                             drawing,
		"a\x1b]52;c;aGk=\ab":                "ab", // the clipboard
		"a\x1b]2;title\x1b\\\x1b[21tb":      "ab", // a title, and its report
		"a\x1bP$qm\x1b\\\x1b[5i\x05\x1bZb":  "ab", // a query, the printer and the answerback
		"a\u009d52;c\x9b21t":                "a52;c21t",
		"a\x1b\x1b]0;\a]52;c;aGk=\a":        "a]52;c;aGk=\a",
		"a\x1b]never ended\nlogin: ":        "a]never ended\nlogin: ",
		"\x1b_" + strings.Repeat("x", 5000): "_" + strings.Repeat("x", 5000),
	} {
		for _, size := range []int{1 + len(written)/100, len(written)} {
			var shown strings.Builder
			screen := &guardedTerminal{out: &shown}
			for piece := range slices.Chunk([]byte(written), size) {
				must.Get(screen.Write(piece))
			}
			if shown.String() != want {
				t.Errorf("%.80q, in pieces of %d, is shown as %.80q", written, size, &shown)
			}
		}
	}
}
