package squeeze

// An encoder may change these numbers, and every decoder still reads its frames. Each was tuned on
// real programs' memory: see journal/codecs.md.
const (
	// A Huffman code is made from about sampledBytes of its piece, in runs of sampledRun.
	sampledBytes = 4096
	sampledRun   = 16

	// A piece is stored as it is, unless its code would take under mostBitsPerByte.
	mostBitsPerByte = 7.8

	// Guesses for a block are judged on a vector in every agreementStep bytes. A block is sifted if
	// the best is right about leastAgreement of those 512 bytes.
	agreementStep  = blockSize / 8
	leastAgreement = 64

	// A repeat is found by its first hashedBytes. Each step of sparseness halves the table.
	hashedBytes = 6
	tableBits   = 15

	// A match replaces the one before it, if it is longer and begins at most lazyBytes later.
	shortestMatch = 5
	lazyBytes     = 2

	// stretchBytes is how much of a frame goes through the matcher's loops at a time.
	stretchBytes = 2048
)

// triedGuesses are what sifting tries for each block. Most objects' sizes divide one of the strides.
var triedGuesses = [...]byte{allZeros, 64, 80, 96}
