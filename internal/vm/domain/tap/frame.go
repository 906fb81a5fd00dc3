package tap

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/checksum"
)

// A Frame is a virtio_net_hdr, which says what is left to offload, and then what the guest would get.
type Frame []byte

// The parts of a Frame. The header of a TAP may be longer, or absent.
const (
	captureHeader = 10

	headersLengthAt, checksumStartAt, checksumOffsetAt = 2, 6, 8

	addressesSize = 12
)

// MinFrame and MaxFrame bound the length of a Frame.
const (
	MinFrame = captureHeader + addressesSize + 2
	MaxFrame = maxFrame
)

func newFrame(header, contents []byte) Frame {
	frame := make(Frame, captureHeader, captureHeader+len(contents))
	copy(frame, header)
	return append(frame, contents...)
}

func (f Frame) contents() []byte { return f[captureHeader:] }

func (f Frame) isToGroup() bool { return f.contents()[0]&1 != 0 }

func (f Frame) sender() fleet.MAC { return fleet.MAC(f.contents()[6:addressesSize]) }

func (f Frame) lacksChecksum() bool { return f[0]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 }

func (f Frame) field(at int) int { return int(binary.NativeEndian.Uint16(f[at:])) }

// tagged inserts the tag of a VLAN, as a TAP does when the kernel has kept that beside the frame.
func (f Frame) tagged(protocol, control uint16) Frame {
	tag := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, protocol), control)
	for _, at := range []int{headersLengthAt, checksumStartAt} {
		if length := f.field(at); length != 0 {
			binary.NativeEndian.PutUint16(f[at:], uint16(length+len(tag)))
		}
	}
	return slices.Insert(f, captureHeader+addressesSize, tag...)
}

// A digest stands for a frame's contents.
type digest uint64

// digest is the same before and after a wire, which pads a short frame and needs its checksum.
func (f Frame) digest() digest {
	contents := f.contents()
	start := f.field(checksumStartAt)
	if at := start + f.field(checksumOffsetAt); f.lacksChecksum() && at+2 <= len(contents) {
		contents = slices.Clone(contents)
		sum := checksum.Of(contents[start:])
		if sum == 0 {
			sum = 0xffff // as the kernel does
		}
		binary.BigEndian.PutUint16(contents[at:], sum)
	}
	for len(contents) > 0 && len(contents) <= paddedSize && contents[len(contents)-1] == 0 {
		contents = contents[:len(contents)-1]
	}
	return digest(xxh3.Hash(contents))
}

// paddedSize is Ethernet's least, with a tag.
const paddedSize = 64
