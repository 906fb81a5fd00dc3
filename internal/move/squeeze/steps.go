package squeeze

// A matched frame is its length, a stream of literals, and a stream for each field of its steps. A
// step copies some literals, and then repeats some earlier bytes. The literals that are left over
// end the frame.

// The fields of a step are a byte each. A distance of zero is that of the step before, or 1.
const (
	literalLength = iota
	matchLength
	distanceLow
	distanceMiddle
	distanceHigh
	fields
)

const (
	longestCopy = 255

	// Every step but the first stands for shortestMatch bytes or more, on average.
	maxSteps  = MaxFrame / 4
	fieldSize = maxSteps + Slack

	_ = uint(maxSteps - 1 - MaxFrame/shortestMatch)
)

type steps struct {
	fields [fields][fieldSize]byte
	count  int

	// How far the steps reach.
	covered, literalsUsed int
	lastDistance          uint32
}

func (c *Coder) appendSteps(out []byte, length int, literals []byte) []byte {
	out = c.appendStream(appendCount(out, length), literals)
	for field := range c.fields {
		out = c.appendStream(out, c.fields[field][:c.count])
	}
	return out
}

// Unmatch decodes what Match made.
func (c *Coder) Unmatch(into *Buffer, encoded []byte) ([]byte, error) {
	in := &input{rest: encoded}
	frame, literals := into[:in.count(MaxFrame)], c.readStream(in, c.literals[:])
	c.count = len(c.readStream(in, c.fields[0][:]))
	for field := 1; field < fields; field++ {
		in.require(len(c.readStream(in, c.fields[field][:])) == c.count)
	}
	if !in.require(len(in.rest) == 0) || !c.replay(&c.matcher, withSlack(frame), withSlack(literals)) {
		return nil, ErrCorrupt
	}
	if len(frame)-c.covered != len(literals)-c.literalsUsed {
		return nil, ErrCorrupt
	}
	copy(frame[c.covered:], literals[c.literalsUsed:])
	return frame, nil
}

// describe adds the steps and the literals for the first so many matches.
func describe(m *matcher, data, literals []byte, matches int) {
	for _, match := range m.matches[:matches] {
		for m.covered < int(match.end) {
			gap := max(int(match.start)-m.covered, 0)
			copied := copy(literals[m.literalsUsed:], data[m.covered:][:min(gap, longestCopy)])
			repeated, distance := 0, uint32(0)
			if copied == gap {
				repeated = min(int(match.end)-m.covered-gap, longestCopy)
				if match.distance != m.lastDistance {
					distance, m.lastDistance = match.distance, match.distance
				}
			}
			for field, value := range [fields]byte{byte(copied), byte(repeated), byte(distance), byte(distance >> 8), byte(distance >> 16)} {
				m.fields[field][m.count] = value
			}
			m.count, m.covered, m.literalsUsed = m.count+1, m.covered+copied+repeated, m.literalsUsed+copied
		}
	}
}

// replay carries out the steps, and notes how far they reach. It reports false if one reaches
// outside the frame or the literals.
func replay(m *matcher, out, literals []byte) bool {
	at, used, distance := 0, 0, 1
	for i := range m.count {
		field := func(field int) int { return int(m.fields[field][i]) }
		copied, repeated := field(literalLength), field(matchLength)
		if stated := field(distanceLow) | field(distanceMiddle)<<8 | field(distanceHigh)<<16; stated != 0 {
			distance = stated
		}
		if used+copied > len(literals) || at+copied+repeated > len(out) || distance > at+copied {
			return false
		}
		at, used = at+copy(out[at:], literals[used:][:copied]), used+copied
		for end := at + repeated; at < end; at++ {
			out[at] = out[at-distance]
		}
	}
	m.covered, m.literalsUsed = at, used
	return true
}
