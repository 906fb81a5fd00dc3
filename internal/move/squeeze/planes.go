package squeeze

import "slices"

// This file writes streams of bytes in a Huffman code. A stream is its length, and then each piece:
//
//	stored   the piece itself
//	coded    packedLengths, and then the planes of each level
//
// The usual way, one code after another, can only be read a code at a time. Here the top level has
// the first bits of every byte's code, the next has more bits for the codes that have not ended, and
// so on. A level holds 64 codes at a time, in one plane of 64 bits for each bit that it adds.

const (
	pieceSize = 128 << 10

	// A piece's planes are shorter than the piece, and have a bit or more for each node of each level.
	// The last level needs room for one more.
	mostNodes = (8+1)*pieceSize + Slack
)

const (
	stored = iota
	coded
)

func wholeVectors(length int) int { return (length + vector - 1) / vector * vector }

func (l *level) planesSize(codes int) int { return wholeVectors(codes) / 8 * int(l.bits) }

// roomAfter is where the next level's nodes go. They are never more than this level's.
func roomAfter(nodes []byte) []byte {
	start := wholeVectors(len(nodes))
	return withSlack(nodes[start : 2*start])
}

func (c *Coder) appendStream(out, stream []byte) []byte {
	out = appendCount(out, len(stream))
	for at := 0; at < len(stream); at += pieceSize {
		piece := withSlack(stream[at:min(at+pieceSize, len(stream))])
		if longer, ok := c.appendCoded(out, piece); ok {
			out = longer
		} else {
			out = append(append(out, stored), piece...)
		}
	}
	return out
}

// appendCoded reports false if the piece would not shrink.
func (c *Coder) appendCoded(out, piece []byte) ([]byte, bool) {
	if len(piece) <= len(packedLengths{}) {
		return nil, false
	}
	counts := histogramOf(piece)
	lengths := counts.codeLengths()
	var t tree
	if !counts.gainsFrom(&lengths, len(piece)) || !t.build(&lengths) {
		return nil, false
	}

	reaching := [maxCodeLength + 1][]byte{c.nodes[:len(piece)]} // each level
	c.translate(reaching[0], piece, &t.rankOf)
	size := 0
	for i := range t.height {
		ranks := reaching[i]
		if size += t.levels[i].planesSize(len(ranks)); len(packedLengths{})+size >= len(piece) {
			return nil, false
		}
		clear(ranks[len(ranks):wholeVectors(len(ranks))]) // or the planes would end with bits of another VM
		deeper := roomAfter(ranks)
		reaching[i+1] = deeper[:c.keepDeeper(ranks, deeper, &t.levels[i])]
	}

	packed := lengths.pack()
	out = append(append(out, coded), packed[:]...)
	out = slices.Grow(out, size)[:len(out)+size]
	for i, end := t.height-1, len(out); i >= 0; i-- {
		start := end - t.levels[i].planesSize(len(reaching[i]))
		c.climb(reaching[i], reaching[i+1], out[start:end], &t.levels[i])
		end = start
	}
	return out, true
}

// readStream decodes into room, which includes the Slack.
func (c *Coder) readStream(in *input, room []byte) []byte {
	stream := room[:in.count(len(room)-Slack)]
	for at := 0; at < len(stream) && !in.corrupt; at += pieceSize {
		piece := withSlack(stream[at:min(at+pieceSize, len(stream))])
		if in.count(coded) == coded {
			c.readCoded(in, piece)
		} else if contents, ok := in.take(len(piece)); ok {
			copy(piece, contents)
		}
	}
	return stream
}

func (c *Coder) readCoded(in *input, piece []byte) {
	packed, ok := in.take(len(packedLengths{}))
	if !ok {
		return
	}
	var t tree
	if lengths := (*packedLengths)(packed).unpack(); !in.require(t.build(&lengths)) {
		return
	}
	reaching := [maxCodeLength + 1][]byte{c.nodes[:len(piece)]}
	clear(reaching[0]) // every code begins at the root
	size := 0
	for i := range t.height {
		planes, _ := in.take(t.levels[i].planesSize(len(reaching[i])))
		if size += len(planes); !in.require(size < len(piece)) {
			return
		}
		deeper := roomAfter(reaching[i])
		reaching[i+1] = deeper[:c.descend(reaching[i], deeper, planes, &t.levels[i])]
	}
	for i := t.height - 1; i >= 0; i-- {
		c.resolve(reaching[i], reaching[i+1], &t.levels[i])
	}
	c.translate(piece, reaching[0], &t.byteOf)
}

// translate looks each byte up in a table.
func translate(out, in []byte, table *[256]byte) {
	for i, b := range in {
		out[i] = table[b]
	}
}

// keepDeeper copies the ranks that lie below a level, and counts them.
func keepDeeper(ranks, deeper []byte, l *level) (count int) {
	for _, rank := range ranks {
		if rank > l.lastRank {
			deeper[count] = rank
			count++
		}
	}
	return count
}

// planeByte is where a level keeps one bit of its ith code. The lowest bit comes first.
func (l *level) planeByte(i int, bit byte) int { return (i/vector*int(l.bits)+int(bit))*8 + i%vector/8 }

// climb writes a level's planes, and replaces each rank by its ancestor on the level above. The
// ranks that lie deeper have been replaced already.
func climb(ranks, deeper, planes []byte, l *level) {
	clear(planes)
	ranks = ranks[:wholeVectors(len(ranks))]
	for i, rank := range ranks {
		node := rank + l.offset
		if rank > l.lastRank {
			node, deeper = deeper[0], deeper[1:]
		}
		for bit := range l.bits {
			planes[l.planeByte(i, bit)] |= node >> bit & 1 << (i % 8)
		}
		ranks[i] = node >> l.bits
	}
}

// descend follows the planes from the level above to this one. It copies the inner nodes that it
// reaches, and counts them.
func descend(nodes, deeper, planes []byte, l *level) (count int) {
	for i := range nodes {
		nodes[i] <<= l.bits
		for bit := range l.bits {
			nodes[i] |= planes[l.planeByte(i, bit)] >> (i % 8) & 1 << bit
		}
		if nodes[i] < l.inner {
			deeper[count] = nodes[i]
			count++
		}
	}
	return count
}

// resolve replaces each node by the rank at which its code ends. The inner nodes' are in deeper.
func resolve(nodes, deeper []byte, l *level) {
	for i, node := range nodes {
		if nodes[i] -= l.offset; node < l.inner {
			nodes[i], deeper = deeper[0], deeper[1:]
		}
	}
}
