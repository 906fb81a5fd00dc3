package squeeze

// This file makes Huffman codes. Every code covers all 256 bytes, because it is made from a sample.

const maxCodeLength = 16

// codeLengths has the length of each byte's code, in bits.
type codeLengths [256]byte

// packedLengths has each length less one, in four bits.
type packedLengths [128]byte

func (l *codeLengths) pack() (p packedLengths) {
	for i := range p {
		p[i] = (l[2*i] - 1) | (l[2*i+1]-1)<<4
	}
	return p
}

func (p *packedLengths) unpack() (l codeLengths) {
	for i, both := range p {
		l[2*i], l[2*i+1] = both&15+1, both>>4+1
	}
	return l
}

// A histogram counts the bytes in a sample.
type histogram [256]uint32

func histogramOf(piece []byte) (h histogram) {
	step := max(sampledRun, len(piece)/(sampledBytes/sampledRun)) | 1 // odd, so as not to fall in step with the data
	var other histogram                                               // so that equal bytes need not wait for each other
	for at := 0; at+sampledRun <= len(piece); at += step {
		run := (*[sampledRun]byte)(piece[at:])
		for i := 0; i <= sampledRun-4; i += 4 {
			h[run[i]]++
			other[run[i+1]]++
			h[run[i+2]]++
			other[run[i+3]]++
		}
	}
	for b := range h {
		h[b] += other[b]
	}
	return h
}

// rarestFirst is a radix sort, for counts of up to 14 bits.
func (h *histogram) rarestFirst() (sorted [256]byte) {
	var low, high [129]uint16
	for _, count := range h {
		low[count&127+1]++
		high[count>>7&127+1]++
	}
	for i := range 128 {
		low[i+1] += low[i]
		high[i+1] += high[i]
	}
	var halfSorted [256]byte
	for b, count := range h {
		halfSorted[byte(low[count&127])] = byte(b)
		low[count&127]++
	}
	for _, b := range halfSorted {
		sorted[byte(high[h[b]>>7&127])] = b
		high[h[b]>>7&127]++
	}
	return sorted
}

// codeLengths is Huffman's algorithm. It evens the weights out until no code is too long.
func (h *histogram) codeLengths() (lengths codeLengths) {
	const never, root = 1 << 31, 254
	sorted := h.rarestFirst()
	for unseen := uint32(1); ; unseen *= 4 {
		var leaves, inner [257]uint32 // two queues of weights, each in rising order
		for i, b := range sorted {
			leaves[i], inner[i] = 4*h[b]+unseen, never
		}
		leaves[256] = never
		var leafParent, innerParent, depth [257]byte
		for child, leaf, node, sum := 0, 0, 0, uint32(0); child/2 <= root; child++ {
			leafParent[leaf], innerParent[node] = byte(child/2), byte(child/2)
			sum += min(leaves[leaf], inner[node])
			takesLeaf := int((uint64(leaves[leaf]) - uint64(inner[node]) - 1) >> 63) // with no branch to mispredict
			leaf, node = leaf+takesLeaf, node+1-takesLeaf
			if child%2 == 1 {
				inner[child/2], sum = sum, 0
			}
		}
		for node := root - 1; node >= 0; node-- {
			depth[node] = depth[innerParent[node]] + 1
		}
		if depth[leafParent[0]] < maxCodeLength {
			for i, b := range sorted {
				lengths[b] = depth[leafParent[i]] + 1
			}
			return lengths
		}
	}
}

// gainsFrom reports whether a code is worth its header and its time, for a piece of some length.
func (h *histogram) gainsFrom(lengths *codeLengths, length int) bool {
	var bits, sampled uint32
	for b, count := range h {
		bits, sampled = bits+count*uint32(lengths[b]), sampled+count
	}
	return float64(bits)*float64(length) < mostBitsPerByte*float64(sampled)*float64(length-len(packedLengths{}))
}

// A level is a depth of the code's tree that has leaves. Its nodes are numbered from zero, inner
// nodes first. So a node's number is its ancestor's on the level above, followed by some bits.
//
// A byte's rank is its place among all the leaves, from the top.
type level struct {
	bits     byte // from 1 to 8
	inner    byte // how many nodes are no leaves
	lastRank byte
	offset   byte // a leaf's number less its rank
}

// A tree is the canonical code for some lengths.
type tree struct {
	levels         [maxCodeLength]level
	height         int
	rankOf, byteOf [256]byte
}

// build reports whether the lengths are those of a complete code.
func (t *tree) build(lengths *codeLengths) bool {
	var leaves, nextRank [maxCodeLength + 1]int
	for _, length := range lengths {
		leaves[length]++
	}
	inner, rank, above := 1, 0, 0
	for depth := 1; depth <= maxCodeLength; depth++ {
		if inner = 2*inner - leaves[depth]; leaves[depth] > 0 {
			t.levels[t.height] = level{byte(depth - above), byte(inner), byte(rank + leaves[depth] - 1), byte(inner - rank)}
			t.height++
			nextRank[depth], rank, above = rank, rank+leaves[depth], depth
		}
	}
	for b, length := range lengths {
		rank := byte(nextRank[length])
		nextRank[length]++
		t.rankOf[b], t.byteOf[rank] = rank, byte(b)
	}
	return inner == 0
}
