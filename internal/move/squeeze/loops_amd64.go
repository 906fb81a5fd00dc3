package squeeze

import "github.com/tallowmere/ferry/internal/move/format"

func fastestLoops() *loops {
	if !format.Known.Has(format.VectorCodecs) {
		return &portableLoops
	}
	return &loops{
		translateAVX512, keepDeeperAVX512, climbAVX512, descendAVX512, resolveAVX512,
		agreementAVX512, siftAVX512, unsiftAVX512,
		sampleAVX512, lookUpAVX512, chooseAVX512, describeAVX512, replayAVX512,
	}
}

func translateAVX512(out, in []byte, table *[256]byte)
func keepDeeperAVX512(ranks, deeper []byte, l *level) int
func climbAVX512(ranks, deeper, planes []byte, l *level)
func descendAVX512(nodes, deeper, planes []byte, l *level) int
func resolveAVX512(nodes, deeper []byte, l *level)

func agreementAVX512(data, guess *block) int
func siftAVX512(data, guess *block, mask *blockMask, kept []byte) int
func unsiftAVX512(data, guess *block, mask *blockMask, kept []byte) int

func sampleAVX512(m *matcher, data []byte, from, to int, skipped uint32) int
func lookUpAVX512(m *matcher, samples int) int
func chooseAVX512(m *matcher, data []byte, candidates int) int
func describeAVX512(m *matcher, data, literals []byte, matches int)
func replayAVX512(m *matcher, out, literals []byte) bool

// These are orders for VPERMB. cycles[n] repeats the first n bytes, and windows gives each of 16
// lanes the four bytes that begin at its number.
var (
	cycles  [vector + 1][vector]byte
	windows [vector]byte
)

func init() {
	for i := range vector {
		windows[i] = byte(i/4 + i%4)
		for n := 1; n <= vector; n++ {
			cycles[n][i] = byte(i % n)
		}
	}
}
