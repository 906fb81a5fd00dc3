package squeeze

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A codec is a sparseness for matching, or sifting.
type codec uint8

const sifting codec = 3

func (k codec) encode(c *Coder, frame []byte) []byte {
	if k == sifting {
		return bytes.Clone(c.Sift(scratch, frame))
	}
	return bytes.Clone(c.Match(scratch, frame, int(k)))
}

func (k codec) decode(c *Coder, encoded []byte) ([]byte, error) {
	decode := c.Unmatch
	if k == sifting {
		decode = c.Unsift
	}
	frame, err := decode(scratch, encoded)
	return bytes.Clone(frame), err
}

// fenced returns memory between two pages that cannot be touched.
func fenced(size int) []byte {
	page := os.Getpagesize()
	size = (size + page - 1) / page * page
	inside := must.Get(unix.Mmap(-1, 0, size+2*page, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))[page:][:size:size]
	must.Work(unix.Mprotect(inside, unix.PROT_READ|unix.PROT_WRITE))
	return inside
}

var (
	fast, portable = NewCoder(), &Coder{loops: &portableLoops}
	inputs         = fenced(2 * MaxFrame)
	scratch        = (*Buffer)(fenced(len(Buffer{})))
	noise          = invent(0, 2*len(Buffer{}), 0)
)

// soil fills the fast coder and the output with what another VM might have left in them.
func soil(length int) {
	for _, space := range [][]byte{fast.nodes[:], fast.kept[:], fast.masks[:], fast.literals[:], fast.fields[0][:], fast.fields[distanceHigh][:], scratch[:]} {
		copy(space[:min(len(space), 4*length+blockSize)], noise[rand.IntN(256):])
	}
}

// atFence returns data at the very start of the inputs, or with only its Slack before their end.
func atFence(data []byte, atEnd bool) []byte {
	start := 0
	if atEnd {
		start = len(inputs) - len(data) - Slack
	}
	copy(inputs[start+copy(inputs[start:], data):][:Slack], noise[rand.IntN(256):])
	return inputs[start:][:len(data)]
}

// invent makes memory from stretches of some kinds, or of every kind.
func invent(seed uint64, length int, kinds ...int) (frame []byte) {
	r := rand.New(rand.NewPCG(seed, 0))
	for len(frame) < length {
		kind, distance := r.IntN(6), 1+r.IntN(1<<r.IntN(positionBits+1))
		if len(kinds) > 0 {
			kind = kinds[r.IntN(len(kinds))]
		}
		for range 1 + r.IntN(1<<r.IntN(15)) {
			b := byte(r.Uint32())
			switch {
			case kind == 1:
				b = 0
			case kind == 2:
				b = byte(r.ExpFloat64() * float64(1+seed%30))
			case kind == 3 && distance <= len(frame), kind == 4 && distance <= len(frame) && b > 30:
				b = frame[len(frame)-distance]
			case kind == 5 && len(frame) >= 48 && b > 60:
				b = frame[len(frame)-48]
			}
			frame = append(frame, b)
		}
	}
	return frame[:length]
}

// decodeBothWays requires the two versions to agree, whatever is in their scratch space.
func decodeBothWays(t *testing.T, k codec, encoded []byte) ([]byte, error) {
	want, wantErr := k.decode(portable, encoded)
	soil(len(want))
	got, err := k.decode(fast, atFence(encoded, true))
	if err != wantErr || !bytes.Equal(got, want) || len(got) > MaxFrame {
		t.Fatalf("codec %d decodes %d bytes and %v, and its portable version %d and %v", k, len(got), err, len(want), wantErr)
	}
	return got, err
}

func roundTrip(t *testing.T, k codec, frame []byte) []byte {
	want := k.encode(portable, slices.Grow(frame, Slack))
	for _, atEnd := range []bool{false, true} {
		if soil(len(frame)); !bytes.Equal(k.encode(fast, atFence(frame, atEnd)), want) {
			t.Fatalf("codec %d and its portable version encode %d bytes differently", k, len(frame))
		}
	}
	if got, err := decodeBothWays(t, k, want); err != nil || !bytes.Equal(got, frame) {
		t.Fatalf("codec %d changed a frame of %d bytes: %v", k, len(frame), err)
	}
	return want
}

func TestFramesComeBack(t *testing.T) {
	for k := range sifting + 1 {
		for length := range 300 {
			roundTrip(t, k, make([]byte, length))
			roundTrip(t, k, invent(uint64(length), length*67))
		}
		for kind := range 6 {
			roundTrip(t, k, invent(uint64(k), MaxFrame-kind%2, kind, kind/3*2))
		}
		roundTrip(t, k, make([]byte, MaxFrame))
	}
}

func TestMemoryShrinks(t *testing.T) {
	for k, least := range map[codec]float64{0: 2, 1: 1.8, 2: 1.6, sifting: 1.5} {
		if ratio := MaxFrame / float64(len(roundTrip(t, k, invent(7, MaxFrame)))); ratio < least {
			t.Errorf("codec %d has a ratio of %.2f, want %v", k, ratio, least)
		}
	}
}

func TestAPieceThatMisleadsItsSampleIsStored(t *testing.T) {
	piece := invent(1, pieceSize+Slack, 0)[:pieceSize]
	for at := 0; at+sampledRun <= pieceSize; at += pieceSize/(sampledBytes/sampledRun) + 1 {
		clear(piece[at:][:sampledRun])
	}
	if counts, stream := histogramOf(piece), fast.appendStream(nil, piece); counts[0] != sampledBytes || !bytes.HasSuffix(stream, piece) {
		t.Errorf("the sample has %d zeros, and the stream %d bytes", counts[0], len(stream))
	}
}

func TestTheMostLopsidedCodeIsNotTooLong(t *testing.T) {
	h := histogram{1, 1}
	for i := 2; i < 21; i++ {
		h[i] = h[i-1] + h[i-2]
	}
	if lengths := h.codeLengths(); slices.Max(lengths[:]) > maxCodeLength || !new(tree).build(&lengths) {
		t.Errorf("the lengths are %v", lengths)
	}
}

// frameOf lets a test choose a frame's streams.
func frameOf(prefix []byte, streams ...[]byte) []byte {
	for _, stream := range streams {
		prefix = portable.appendStream(prefix, slices.Grow(stream, Slack))
	}
	return prefix
}

func matchedFrame(length int, literals, steps []byte) []byte {
	streams := [1 + fields][]byte{literals}
	for i, value := range steps {
		streams[1+i%fields] = append(streams[1+i%fields], value)
	}
	return frameOf(appendCount(nil, length), streams[:]...)
}

func TestAFrameThatReachesOutsideIsRefused(t *testing.T) {
	abc, oneBlock, keepAll := []byte("abc"), zeroBlock[:], bytes.Repeat([]byte{0xff}, len(blockMask{}))
	if got, _ := decodeBothWays(t, 0, matchedFrame(7, abc, []byte{2, 4, 2, 0, 0})); string(got) != "abababc" {
		t.Errorf("a right frame holds %q", got)
	}
	for story, test := range map[string]struct {
		codec
		frame []byte
	}{
		"a repeat from before the start": {0, matchedFrame(7, abc, []byte{2, 4, 3, 0, 0})},
		"a repeat beyond the end":        {0, matchedFrame(7, abc, []byte{2, 6, 2, 0, 0})},
		"too few literals for a step":    {0, matchedFrame(7, abc, []byte{4, 3, 2, 0, 0})},
		"too few literals for the end":   {0, matchedFrame(8, abc, []byte{2, 4, 2, 0, 0})},
		"a step that lacks a field":      {0, matchedFrame(7, abc, []byte{2, 4, 2, 0})},
		"too long a frame":               {0, matchedFrame(MaxFrame+1, nil, nil)},
		"a stride before the start":      {sifting, frameOf(nil, []byte{64}, keepAll, oneBlock, nil)},
		"a stride inside a vector":       {sifting, frameOf(nil, []byte{noGuess, 63}, keepAll, oneBlock, oneBlock)},
		"too few kept bytes":             {sifting, frameOf(nil, []byte{allZeros}, keepAll, abc, nil)},
		"too short a mask":               {sifting, frameOf(nil, []byte{allZeros}, abc, oneBlock, nil)},
		"too short a block":              {sifting, frameOf(nil, []byte{noGuess}, nil, nil, abc)},
		"bytes after the last block":     {sifting, frameOf(nil, bytes.Repeat([]byte{allZeros}, MaxFrame/blockSize), make([]byte, MaxFrame/8), nil, abc)},
	} {
		if _, err := decodeBothWays(t, test.codec, test.frame); err != ErrCorrupt {
			t.Errorf("%s: %v", story, err)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint8(0), uint64(1), uint32(20_000), []byte("to be or not to be"), uint8(20))
	f.Fuzz(func(t *testing.T, k uint8, seed uint64, length uint32, phrase []byte, times uint8) {
		frame := append(invent(seed, int(length%(2*pieceSize))), bytes.Repeat(phrase, int(times))...)
		roundTrip(t, codec(k)%(sifting+1), frame[:min(len(frame), MaxFrame)])
	})
}

func FuzzDecoders(f *testing.F) {
	for seed := range uint64(4) {
		for _, k := range []codec{0, sifting} {
			f.Add(k.encode(fast, atFence(invent(seed, 9000, 1, 2, 5), false)))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decodeBothWays(t, 0, encoded[:min(len(encoded), MaxFrame)])
		decodeBothWays(t, sifting, encoded[:min(len(encoded), MaxFrame)])
	})
}

// Few of FuzzDecoders' frames get past their Huffman codes.
func FuzzSteps(f *testing.F) {
	f.Add(int8(0), []byte("abc"), []byte{2, 200, 2, 0, 0, 1, 70, 100, 0, 0})
	f.Fuzz(func(t *testing.T, lie int8, literals, steps []byte) {
		literals, steps = literals[:min(len(literals), pieceSize)], steps[:min(len(steps), pieceSize)]
		length := len(literals) + int(lie)
		for i := matchLength; i < len(steps); i += fields {
			length += int(steps[i])
		}
		decodeBothWays(t, 0, matchedFrame(length, literals, steps))
	})
}
