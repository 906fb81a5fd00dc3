package squeeze

// Sifting guesses each block, and keeps only the bytes that the guess gets wrong. A sifted frame is
// four streams:
//
//	guesses   for each whole block: noGuess, allZeros, or a stride at which the block repeats itself
//	masks     for each guessed block, a bit for each byte that is kept
//	kept      those bytes
//	literals  the other blocks, and the end of the frame

const blockSize = 4096

const (
	noGuess = iota
	allZeros
	shortestStride = vector
)

type (
	block     [blockSize]byte
	blockMask [blockSize / 8]byte
)

var zeroBlock block

type sifter struct {
	guesses [MaxFrame/blockSize + Slack]byte
	masks   [MaxFrame/8 + Slack]byte
	kept    [MaxFrame + Slack]byte
}

// guessFor returns the guess for the block at some offset, or nil if there is no such guess.
func guessFor(frame []byte, at int, guess byte) *block {
	switch {
	case guess == allZeros:
		return &zeroBlock
	case guess < shortestStride || int(guess) > at:
		return nil
	}
	return (*block)(frame[at-int(guess):])
}

// Sift encodes a frame.
func (c *Coder) Sift(into *Buffer, frame []byte) []byte {
	guesses, masks, kept, literals := c.guesses[:0], c.masks[:0], c.kept[:0], c.literals[:0]
	at := 0
	for ; at+blockSize <= len(frame); at += blockSize {
		data, guess := (*block)(frame[at:]), c.bestGuess(frame, at)
		if guesses = append(guesses, guess); guess == noGuess {
			literals = append(literals, data[:]...)
			continue
		}
		mask := (*blockMask)(c.masks[len(masks):])
		masks = masks[:len(masks)+len(mask)]
		kept = kept[:len(kept)+c.sift(data, guessFor(frame, at, guess), mask, c.kept[len(kept):][:blockSize])]
	}
	out := into[:0]
	for _, stream := range [...][]byte{guesses, masks, kept, append(literals, frame[at:]...)} {
		out = c.appendStream(out, stream)
	}
	return out
}

func (c *Coder) bestGuess(frame []byte, at int) (best byte) {
	most := leastAgreement
	for _, guess := range triedGuesses {
		if guessed := guessFor(frame, at, guess); guessed != nil {
			if right := c.agreement((*block)(frame[at:]), guessed); right > most {
				best, most = guess, right
			}
		}
	}
	return best
}

// Unsift decodes what Sift made.
func (c *Coder) Unsift(into *Buffer, encoded []byte) ([]byte, error) {
	in := &input{rest: encoded}
	guesses, masks := c.readStream(in, c.guesses[:]), &input{rest: c.readStream(in, c.masks[:])}
	kept, literals := &input{rest: c.readStream(in, c.kept[:])}, &input{rest: c.readStream(in, c.literals[:])}
	if !in.require(len(in.rest) == 0) {
		return nil, ErrCorrupt
	}
	frame := into[:len(guesses)*blockSize]
	for i, guess := range guesses {
		data := (*block)(frame[i*blockSize:])
		if guess == noGuess {
			contents, _ := literals.take(blockSize)
			copy(data[:], contents)
			continue
		}
		guessed := guessFor(frame, i*blockSize, guess)
		mask, ok := masks.take(len(blockMask{}))
		if !ok || guessed == nil {
			return nil, ErrCorrupt
		}
		kept.take(c.unsift(data, guessed, (*blockMask)(mask), withSlack(kept.rest[:blockSize])))
	}
	if kept.corrupt || literals.corrupt || len(frame)+len(literals.rest) > MaxFrame {
		return nil, ErrCorrupt
	}
	return append(frame, literals.rest...), nil
}

// agreement counts the bytes of a sample that a guess gets right.
func agreement(data, guess *block) (right int) {
	for at := 0; at < blockSize; at += agreementStep {
		for i := at; i < at+vector; i++ {
			if data[i] == guess[i] {
				right++
			}
		}
	}
	return right
}

// sift marks and keeps the bytes that a guess gets wrong, and counts them.
func sift(data, guess *block, mask *blockMask, kept []byte) (count int) {
	clear(mask[:])
	for i, b := range data {
		if b != guess[i] {
			mask[i/8] |= 1 << (i % 8)
			kept[count] = b
			count++
		}
	}
	return count
}

// unsift undoes sift. The guess may overlap the data, from a vector or more before it.
func unsift(data, guess *block, mask *blockMask, kept []byte) (count int) {
	for i := range data {
		if data[i] = guess[i]; mask[i/8]>>(i%8)&1 == 1 {
			data[i] = kept[count]
			count++
		}
	}
	return count
}
