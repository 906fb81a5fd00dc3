package cli

import (
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxEscapeBytes bounds the wait for the end of an escape sequence. It is a guess.
const maxEscapeBytes = 4096

// Escape sequences, by ECMA-48: a control sequence, a control string, or a short one.
var (
	wholeEscape = regexp.MustCompile(`^\x1b(\[[0-?]*[ -/]*[@-~]|[PX\]^_][^\a\x1b\n]*(\a|\x1b\\)|[ -/]+[0-~]|[0-OQ-WYZ\\\x60-~])`)
	begunEscape = regexp.MustCompile(`^\x1b(\[[0-?]*[ -/]*|[PX\]^_][^\a\x1b\n]*\x1b?|[ -/]*)$`)

	// harmlessEscape draws, sets a mode or asks where the cursor is. Others can write the clipboard,
	// or have the terminal type a text of the guest's choice.
	harmlessEscape = regexp.MustCompile(`^\x1b(\[(\??[0-9:;]*[@-MPSTXZ\x60abdefghlmrs]|6n|u|!p|[0-6]? q)|[()][0-2AB]|[78=>DEHMc])$`)
)

// A guardedTerminal passes on only what a guest needs in order to draw on the screen.
type guardedTerminal struct {
	out     io.Writer
	pending []byte
}

func (g *guardedTerminal) Write(output []byte) (int, error) {
	var shown []byte
	for g.pending = append(g.pending, output...); len(g.pending) > 0; {
		size, harmless := nextOnScreen(g.pending)
		if size == 0 {
			break
		} else if harmless {
			shown = append(shown, g.pending[:size]...)
		}
		g.pending = g.pending[size:]
	}
	_, err := g.out.Write(shown)
	return len(output), err
}

// nextOnScreen measures the character or escape sequence with which text begins. The size is zero if that is incomplete.
func nextOnScreen(text []byte) (size int, harmless bool) {
	if !utf8.FullRune(text) {
		return 0, false
	}
	if r, size := utf8.DecodeRune(text); r != '\x1b' {
		return size, r != utf8.RuneError && (!unicode.IsControl(r) || strings.ContainsRune("\a\b\t\n\v\f\r\x0e\x0f", r))
	}
	text = text[:min(len(text), maxEscapeBytes)]
	if sequence := wholeEscape.Find(text); sequence != nil {
		return len(sequence), harmlessEscape.Match(sequence)
	} else if len(text) < maxEscapeBytes && begunEscape.Match(text) {
		return 0, false
	}
	return 1, false
}
