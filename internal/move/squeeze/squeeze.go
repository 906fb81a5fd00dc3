// Package squeeze has two codecs for memory, which are built to run in AVX-512.
//
// Sifting (sift.go) drops the bytes that are zero, or that repeat at a short stride. Matching
// (match.go) replaces repeated strings, as zstd does. Each splits a frame into a few streams of
// bytes, which then get a Huffman code (huffman.go, planes.go).
//
// Every loop has a version in assembly and one in Go, which give the same bytes. A decoder accepts
// any input: it stays inside its buffers, and its result depends on nothing but that input. There
// is no checksum. Which codec to use is left to package compress. See journal/codecs.md.
package squeeze

import (
	"encoding/binary"
	"errors"
)

const (
	// MaxFrame is the most that can be encoded at once.
	MaxFrame = 1 << positionBits

	// Slack is the spare capacity that every input must have, because the loops work on whole vectors.
	Slack = vector

	vector = 64
)

// A Buffer holds a frame with its Slack. An encoder allocates only if the frame grows by more than 1.5%.
type Buffer [MaxFrame + MaxFrame/64]byte

// ErrCorrupt means that no encoder could have made a frame.
var ErrCorrupt = errors.New("the frame is corrupt")

// A Coder holds the scratch space for one frame at a time. It is not safe for concurrent use.
type Coder struct {
	*loops
	sifter
	matcher
	literals [MaxFrame + Slack]byte
	nodes    [mostNodes]byte
}

// NewCoder returns a Coder that uses the fastest loops that this CPU has.
func NewCoder() *Coder { return &Coder{loops: fastestLoops()} }

// loops are where the time goes. Each is described at its portable version. Only replay checks
// its bounds in assembly, so the callers of the others must slice their arguments to size.
type loops struct {
	translate  func(out, in []byte, table *[256]byte)
	keepDeeper func(ranks, deeper []byte, l *level) int
	climb      func(ranks, deeper, planes []byte, l *level)
	descend    func(nodes, deeper, planes []byte, l *level) int
	resolve    func(nodes, deeper []byte, l *level)

	agreement func(data, guess *block) int
	sift      func(data, guess *block, mask *blockMask, kept []byte) int
	unsift    func(data, guess *block, mask *blockMask, kept []byte) int

	sample   func(m *matcher, data []byte, from, to int, skipped uint32) int
	lookUp   func(m *matcher, samples int) int
	choose   func(m *matcher, data []byte, candidates int) int
	describe func(m *matcher, data, literals []byte, matches int)
	replay   func(m *matcher, out, literals []byte) bool
}

var portableLoops = loops{translate, keepDeeper, climb, descend, resolve, agreement, sift, unsift, sample, lookUp, choose, describe, replay}

// withSlack returns b, and panics unless b has its Slack.
func withSlack(b []byte) []byte { return b[:len(b)+Slack][:len(b)] }

func appendCount(out []byte, count int) []byte { return binary.AppendUvarint(out, uint64(count)) }

// An input is what is left of an encoded frame.
type input struct {
	rest    []byte
	corrupt bool
}

// take reports false if there are not so many bytes, or if anything has been wrong before.
func (in *input) take(length int) (taken []byte, ok bool) {
	if in.require(length <= len(in.rest)) {
		taken, in.rest = in.rest[:length], in.rest[length:]
	}
	return taken, !in.corrupt
}

// count reads what appendCount wrote. It returns zero in the place of more than most.
func (in *input) count(most int) int {
	count, length := binary.Uvarint(in.rest)
	if !in.require(length > 0 && count <= uint64(most)) {
		return 0
	}
	in.rest = in.rest[length:]
	return int(count)
}

// require reports whether all that has been required so far holds.
func (in *input) require(holds bool) bool {
	in.corrupt = in.corrupt || !holds
	return !in.corrupt
}
