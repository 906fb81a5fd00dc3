package compress

import (
	"cmp"
	"errors"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/squeeze"
)

// The options are constants, so none of these can fail.
var (
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(MaxFrame))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*MaxFrame), zstd.WithDecodeAllCapLimit(true))
		return decoder
	}}
	squeezers = sync.Pool{New: func() any { return squeeze.NewCoder() }}
)

// encode takes data that lies in a buffer.
func encode(codec precopy.Codec, into *buffer, data []byte) []byte {
	switch codec {
	case precopy.S2:
		return s2.Encode(into[:], data)
	case precopy.Zstd:
		encoder := zstdEncoders.Get().(*zstd.Encoder)
		defer zstdEncoders.Put(encoder)
		return encoder.EncodeAll(data, into[:0])
	}
	squeezer := squeezers.Get().(*squeeze.Coder)
	defer squeezers.Put(squeezer)
	if codec == precopy.Sift {
		return squeezer.Sift(into, data)
	}
	return squeezer.Match(into, data, int(precopy.MatchAll-codec))
}

// decode takes a frame that lies in a buffer.
func decode(codec precopy.Codec, into *buffer, packed []byte) ([]byte, error) {
	switch codec {
	case precopy.S2:
		if length, err := s2.DecodedLen(packed); err != nil || length > MaxFrame {
			return nil, cmp.Or(err, errors.New("the frame is too long"))
		}
		return s2.Decode(into[:], packed)
	case precopy.Zstd:
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		return decoder.DecodeAll(packed, into[:0])
	}
	squeezer := squeezers.Get().(*squeeze.Coder)
	defer squeezers.Put(squeezer)
	if codec == precopy.Sift {
		return squeezer.Unsift(into, packed)
	}
	return squeezer.Unmatch(into, packed)
}
