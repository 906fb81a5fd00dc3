// Package compress shrinks what a move's channel carries, a frame at a time, and within the
// cores that the host's operator allows.
//
// A channel is a stream of frames, which know nothing of what is in them:
//
//	codec     uint8, a precopy.Codec
//	length    uint24
//	contents  of that length
//
// Each frame is compressed by itself, so the codec can change from one to the next. Which
// codec is fastest for a link is left to package precopy.
package compress

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/squeeze"
)

// MaxFrame is the most that a frame may hold, before it is compressed.
const MaxFrame = squeeze.MaxFrame

// buffers are lent for a frame at a time, so that a channel that waits for hours holds none.
var buffers = sync.Pool{New: func() any { return new(buffer) }}

type buffer = squeeze.Buffer

func header(codec precopy.Codec, length int) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(codec)<<24|uint32(length))
}

// Plain returns the frame that holds some parts as they are. It copies none of them.
func Plain(parts ...[]byte) (frame [][]byte) {
	return append([][]byte{header(precopy.Uncompressed, Length(parts))}, parts...)
}

// Length is the length of some parts together.
func Length(parts [][]byte) (length int) {
	for _, part := range parts {
		length += len(part)
	}
	return length
}

// Ratio is how many times Zstd shrinks a sample of up to MaxFrame bytes.
func Ratio(sample []byte) float64 {
	out := buffers.Get().(*buffer)
	defer buffers.Put(out)
	return max(float64(len(sample))/float64(len(encode(precopy.Zstd, out, sample))+1), 1)
}

// A Packer gathers the contents of one frame. Its zero value is empty.
type Packer struct {
	held     *buffer
	contents []byte
}

// Add appends to the frame, up to MaxFrame in all.
func (p *Packer) Add(parts ...[]byte) {
	if p.held == nil {
		p.held = buffers.Get().(*buffer)
		p.contents = p.held[:0]
	}
	for _, part := range parts {
		p.contents = append(p.contents, part...)
	}
}

// Len is how much has been added.
func (p *Packer) Len() int { return len(p.contents) }

// Pack compresses the frame as far as that helps and the budget allows, passes it to send, and
// empties the Packer. It does nothing if that is empty already.
func (p *Packer) Pack(budget *Budget, link Link, send func(frame [][]byte) error) error {
	if p.held == nil {
		return nil
	}
	defer buffers.Put(p.held)
	contents := p.contents
	*p = Packer{}

	codec := budget.choose(link, len(contents))
	if codec == precopy.Uncompressed {
		return send(Plain(contents))
	}
	out := buffers.Get().(*buffer)
	defer buffers.Put(out)
	packed := budget.spend(codec, out, contents)
	if len(packed) >= len(contents) {
		return send(Plain(contents))
	}
	return send([][]byte{header(codec, len(packed)), packed})
}

// A Reader reads the contents of one frame after another.
type Reader struct {
	frames io.Reader
	header [4]byte

	plainLeft int // of a frame that is not compressed, and is read straight from frames

	held    *buffer
	decoded []byte // what is left of any other frame
}

// NewReader returns a Reader that reads no further ahead than the frame that it is in.
func NewReader(frames io.Reader) *Reader { return &Reader{frames: frames} }

func (r *Reader) Read(into []byte) (int, error) {
	for r.plainLeft == 0 && len(r.decoded) == 0 {
		if err := r.nextFrame(); err != nil {
			return 0, err
		}
	}
	if r.plainLeft > 0 {
		n, err := r.frames.Read(into[:min(len(into), r.plainLeft)])
		r.plainLeft -= n
		return n, err
	}
	n := copy(into, r.decoded)
	r.decoded = r.decoded[n:]
	return n, nil
}

// A lender can give out the bytes that it holds, as Reader.Lend does.
type lender interface {
	Lend(length int) ([]byte, error)
}

// Lend reads more of the frame that Read is in, without copying. The bytes are valid until the next
// call. If they are not at hand in one piece, it reads nothing and returns nil.
func (r *Reader) Lend(length int) (lent []byte, err error) {
	if frames, lends := r.frames.(lender); lends && r.plainLeft >= length {
		lent, err = frames.Lend(length)
		r.plainLeft -= len(lent)
	} else if len(r.decoded) >= length {
		lent, r.decoded = r.decoded[:length], r.decoded[length:]
	}
	return lent, err
}

func (r *Reader) nextFrame() error {
	if r.held != nil {
		buffers.Put(r.held)
		r.held = nil
		r.decoded = nil
	}
	if _, err := io.ReadFull(r.frames, r.header[:]); err != nil {
		return err
	}
	codec, length := precopy.Codec(r.header[0]), int(binary.BigEndian.Uint32(r.header[:])&(1<<24-1))
	if codec > precopy.LastCodec || length > MaxFrame {
		return fmt.Errorf("no frame has codec %d and %d bytes", codec, length)
	}
	if codec == precopy.Uncompressed {
		r.plainLeft = length
		return nil
	}
	packed := buffers.Get().(*buffer)
	defer buffers.Put(packed)
	if _, err := io.ReadFull(r.frames, packed[:length]); err != nil {
		return err
	}
	r.held = buffers.Get().(*buffer)
	decoded, err := decode(codec, r.held, packed[:length])
	if err != nil {
		return fmt.Errorf("decompress a frame: %w", err)
	}
	r.decoded = decoded
	return nil
}
