package squeeze

import "encoding/binary"

// Matching is LZ77. A usual matcher spends its time on branches that it mispredicts, two for each
// match. This one takes a stretch of the frame through four loops that have next to none: sample,
// lookUp, choose and describe. What they make is described in steps.go.

const (
	positionBits = 19
	positionMask = 1<<positionBits - 1

	// A position stands for the vector that begins there. The hashed bytes begin lookBehind later, so
	// one comparison shows how far a match reaches in both directions.
	lookBehind = 8

	// Any large odd numbers would do.
	firstFactor  = 0x9e3779b1
	secondFactor = 0x85ebca6b

	// A hash's top bits are its slot in the table, and the next are its tag.
	slotShift = 32 - tableBits

	lanes = vector / 4
)

// A match says that the bytes from start to end repeat those at a distance before them.
type match struct{ start, end, distance uint32 }

type matcher struct {
	// An entry has a tag above a position. So two entries have the same tag exactly if the later
	// less the earlier is a possible distance.
	table [1 << tableBits]uint32

	// sample leaves entries in first, and their slots in second. lookUp replaces them with
	// candidates' positions and distances.
	first, second [stretchBytes + lanes]uint32

	// The last match of a stretch may still be replaced, and so becomes the first of the next.
	matches [stretchBytes + 1]match

	steps
}

// Match encodes a frame. It looks for repeats at one position in 2^sparseness, which their contents
// pick. A higher sparseness is faster, and misses more short repeats.
func (c *Coder) Match(into *Buffer, frame []byte, sparseness int) []byte {
	m, literals := &c.matcher, withSlack(c.literals[:len(withSlack(frame))])
	clear(m.table[:len(m.table)>>sparseness]) // no sample has a higher slot
	m.count, m.covered, m.literalsUsed, m.lastDistance = 0, 0, 0, 1
	m.matches[0] = match{start: 1, end: 1, distance: 1}
	skipped := ^(^uint32(0) >> sparseness)

	for from := 1; from+lanes+vector <= len(frame); {
		to := from + min(stretchBytes, (len(frame)-vector-from)/lanes*lanes)
		settled := c.choose(m, frame, c.lookUp(m, c.sample(m, frame, from, to, skipped)))
		c.describe(m, frame, literals, settled)
		m.matches[0] = m.matches[settled]
		from = max(to, int(m.matches[0].end)-lookBehind)
	}
	c.describe(m, frame, literals, min(1, len(frame)))
	return c.appendSteps(into[:0], len(frame), append(literals[:m.literalsUsed], frame[m.covered:]...))
}

// sample hashes some positions, a multiple of 16. It keeps and counts those whose hash has none of
// the skipped bits. Zeros are so common that it keeps only one in 16 of those.
func sample(m *matcher, data []byte, from, to int, skipped uint32) (count int) {
	for at := from; at < to; at++ {
		hashed := data[at+lookBehind:]
		hash := binary.LittleEndian.Uint32(hashed)*firstFactor + binary.LittleEndian.Uint32(hashed[hashedBytes-4:])*secondFactor
		if hash&skipped == 0 && (hash != 0 || (at-from)%lanes == 0) {
			m.first[count], m.second[count] = hash<<tableBits&^positionMask|uint32(at), hash>>slotShift
			count++
		}
	}
	return count
}

// lookUp exchanges each sample for the entry in its slot. It keeps and counts those that find their
// tag, unless the sample before found it at the same distance.
func lookUp(m *matcher, samples int) (candidates int) {
	var before uint32
	for i, entry := range m.first[:samples] {
		slot := &m.table[m.second[i]]
		distance := entry - *slot
		if distance <= positionMask && distance != before {
			m.first[candidates], m.second[candidates] = entry&positionMask, distance
			candidates++
		}
		*slot, before = entry, distance
	}
	return candidates
}

// choose measures each candidate, and lets it replace the last match or follow it. It returns how
// many matches lie before the last.
func choose(m *matcher, data []byte, candidates int) (last int) {
	for i := 0; i < candidates; i++ {
		at, distance := m.first[i], m.second[i]
		start, end := at+lookBehind, at+lookBehind
		for start > at && data[start-1] == data[start-1-distance] {
			start--
		}
		for int(end) < len(data) && data[end] == data[end-distance] {
			end++
		}
		if end >= at+vector { // measuring the candidates inside a long match could take quadratic time
			for i+1 < candidates && m.first[i+1]+2*lookBehind < end {
				i++
			}
		}

		old := m.matches[last]
		place, earliest, toBeat := last+1, old.end, uint32(shortestMatch-1)
		if start <= old.start+lazyBytes {
			place, earliest, toBeat = last, old.start, old.end-old.start
		}
		if start = max(start, earliest); end > start+toBeat {
			last, m.matches[place] = place, match{start, end, distance}
		}
	}
	return last
}
