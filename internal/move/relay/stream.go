// Package relay reads QEMU's migration stream as a dirty log, so that Ferry's own engine can carry
// a domain's memory.
//
// A [Relay] discards the pages of the guest's memory in the source's stream, and only notes which
// pages they were. It keeps the pages of ROMs and video memory, and the device state, for the
// destination's QEMU. However many migrations the source's QEMU begins, the destination's QEMU gets
// a single stream, which Ferry builds from:
//
//	the preamble of the source's first stream
//	sections of pages that are not the guest's memory
//	the device state of the pause that is handed over
//
// This file is the stream's format. Sections have no lengths, so an unknown section cannot be
// skipped.
package relay

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// ErrUnknown means that the stream has a part that this package cannot read. Only QEMU can load it.
var ErrUnknown = errors.New("QEMU's migration stream has a part that Ferry does not know")

// ErrBroken means that the migration has ended before its stream was whole.
var ErrBroken = errors.New("QEMU's migration stream has broken off")

const (
	page  = fleet.PageSize
	magic = "QEVM\x00\x00\x00\x03"

	// The stream is a series of items, each of which begins with its kind.
	kindStart         = 0x01 // a section's id, name, instance and version, and then its records
	kindPart          = 0x02 // its id, and more records
	kindEnd           = 0x03 // the same, for the last time: the guest is paused
	kindConfiguration = 0x07 // the name of the machine type
	kindCommand       = 0x08
	kindFooter        = 0x7e // follows the records, with the id again

	ramSection = "\x03ram\x00\x00\x00\x00\x00\x00\x00\x04"

	// A record begins with an offset, which has one of these in its low bits.
	recordZero   = 0x02
	recordBlocks = 0x04
	recordPage   = 0x08
	recordEnd    = 0x10
	sameBlock    = 0x20 // beside recordZero or recordPage: no name follows

	// A command is a number and the length of its argument.
	openReturnPath  = "\x00\x01\x00\x00"
	ping            = "\x00\x02\x00\x04"
	switchoverStart = "\x00\x0b\x00\x00"

	// These are what a destination says on the return path.
	loadedWell    = "\x00\x01\x00\x04\x00\x00\x00\x00"
	switchoverAck = "\x00\x07\x00\x00"

	// The device state ends with a zero, a kind, a length, and that much JSON, which no QEMU reads.
	descriptionKind   = "\x00\x06"
	descriptionBegins = `{"`
)

var order = binary.BigEndian

// A Block is one of QEMU's named ranges of memory.
type Block struct {
	Name string      `json:"name"`
	Size fleet.Bytes `json:"size"`
}

// Pages is the size of the block in pages.
func (b Block) Pages() int { return int(b.Size / page) }

// A Preamble is what a stream says before its first page.
type Preamble struct {
	Machine string  `json:"machine"`
	Section uint32  `json:"section"` // the id of the section of pages
	Blocks  []Block `json:"blocks"`  // in the order of each pass
}

// Equal reports whether a QEMU that has read one preamble can go on with the stream of the other.
func (p Preamble) Equal(other Preamble) bool {
	return p.Machine == other.Machine && p.Section == other.Section && slices.Equal(p.Blocks, other.Blocks)
}

// Encode returns the start of a destination's stream. It opens no return path.
func (p Preamble) Encode() []byte {
	out := order.AppendUint32(append([]byte(magic), kindConfiguration), uint32(len(p.Machine)))
	out = order.AppendUint32(append(append(out, p.Machine...), kindStart), p.Section)
	var total fleet.Bytes
	var list []byte
	for _, block := range p.Blocks {
		total += block.Size
		list = order.AppendUint64(appendName(list, block.Name), uint64(block.Size))
	}
	out = order.AppendUint64(append(out, ramSection...), uint64(total)|recordBlocks)
	return p.endSection(append(out, list...))
}

// Wrap makes a section of the records that AppendPage has made.
func (p Preamble) Wrap(records []byte) []byte {
	return p.endSection(append(order.AppendUint32([]byte{kindPart}, p.Section), records...))
}

func (p Preamble) endSection(out []byte) []byte {
	return order.AppendUint32(append(order.AppendUint64(out, recordEnd), kindFooter), p.Section)
}

// AppendPage appends the record of one page of a block. Nil is a page of zeros.
func AppendPage(records []byte, block string, index int, data []byte) []byte {
	kind := uint64(recordPage)
	if data == nil {
		kind, data = recordZero, []byte{0}
	}
	return append(appendName(order.AppendUint64(records, uint64(index)*page|kind), block), data...)
}

func appendName(out []byte, name string) []byte { return append(append(out, byte(len(name))), name...) }

// A parser reads a stream. After its first error it reads only zeros, so a caller need check err
// only before it acts on what it has read.
type parser struct {
	in  *bufio.Reader
	err error

	Preamble
	returnPath bool   // the source waits for loadedWell
	commands   []byte // that must precede the device state
	block      int    // of the latest page, or -1
}

func newParser(in io.Reader) *parser {
	return &parser{in: bufio.NewReaderSize(in, readSize), block: -1}
}

var zeros [page]byte

// take returns up to a page of bytes, which are valid until the next call.
func (p *parser) take(n int) []byte {
	if p.err != nil {
		return zeros[:n]
	}
	taken, err := p.in.Peek(n)
	if err != nil {
		p.err = fmt.Errorf("%w: %w", ErrBroken, err)
		return zeros[:n]
	}
	_, _ = p.in.Discard(n) // which are buffered
	return taken
}

func (p *parser) byte() byte     { return p.take(1)[0] }
func (p *parser) uint32() uint32 { return order.Uint32(p.take(4)) }
func (p *parser) uint64() uint64 { return order.Uint64(p.take(8)) }
func (p *parser) name() string   { return string(p.take(int(p.byte()))) }

func (p *parser) unknown(format string, args ...any) {
	if p.err == nil {
		p.err = fmt.Errorf("%w: %s", ErrUnknown, fmt.Sprintf(format, args...))
	}
}

// nextSection returns the kind of the next item that is no command.
func (p *parser) nextSection() byte {
	kind := p.byte()
	for ; kind == kindCommand; kind = p.byte() {
		switch command := string(p.take(4)); command {
		case openReturnPath:
			p.returnPath = true
		case ping:
			p.take(4)
		case switchoverStart:
			p.commands = append([]byte{kindCommand}, command...)
		default:
			p.unknown("the command %x", command)
		}
	}
	return kind
}

func (p *parser) readPreamble() error {
	if string(p.take(len(magic))) != magic || p.byte() != kindConfiguration {
		p.unknown("its header")
	}
	length := p.uint32()
	if length > page {
		p.unknown("a machine type of %d bytes", length)
		return p.err
	}
	p.Machine = string(p.take(int(length)))
	if kind := p.nextSection(); kind != kindStart {
		p.unknown("a section of kind %d before that of the pages", kind)
	}
	p.Section = p.uint32()
	if name := p.name(); string(appendName(nil, name))+string(p.take(8)) != ramSection {
		p.unknown("the section %q", name)
	}
	word := p.uint64()
	if word%page != recordBlocks || word > maxMemory {
		p.unknown("the record %#x in place of the list of blocks", word)
	}
	for left := word - recordBlocks; left > 0 && p.err == nil; {
		name, size := p.name(), p.uint64()
		if size == 0 || size > left || size%page != 0 || len(p.Blocks) == maxBlocks || p.find(name) >= 0 {
			p.unknown("the block %q of %d bytes", name, size)
		}
		p.Blocks, left = append(p.Blocks, Block{name, fleet.Bytes(size)}), left-size
	}
	p.readRecords(func(int, int, []byte) { p.unknown("a page in the list of blocks") })
	p.readFooter()
	return p.err
}

func (p *parser) find(name string) int {
	return slices.IndexFunc(p.Blocks, func(b Block) bool { return b.Name == name })
}

// beginSection reports whether the section is the last before the device state.
func (p *parser) beginSection() (last bool) {
	switch kind, id := p.nextSection(), p.uint32(); {
	case kind == kindStart:
		p.unknown("the section %q", p.name())
	case kind != kindPart && kind != kindEnd || id != p.Section:
		p.unknown("a section of kind %d among those of the pages", kind)
	default:
		return kind == kindEnd && p.err == nil
	}
	return false
}

// readRecords passes on each page up to the section's footer. Its data is nil if it is all zeros.
func (p *parser) readRecords(each func(block, index int, data []byte)) {
	for word := p.uint64(); word != recordEnd && p.err == nil; word = p.uint64() {
		kind, index := word%page&^sameBlock, word/page
		if kind != recordZero && kind != recordPage {
			p.unknown("a record with the flags %#x", word%page)
		}
		if word&sameBlock == 0 {
			p.block = p.find(p.name())
		}
		if p.block < 0 || index >= uint64(p.Blocks[p.block].Pages()) {
			p.unknown("a page outside its blocks")
		}
		var data []byte
		if kind == recordPage {
			data = p.take(page)
		} else if p.byte() != 0 {
			p.unknown("a page that is filled with one byte")
		}
		if p.err == nil {
			each(p.block, int(index), data)
		}
	}
}

func (p *parser) readFooter() {
	if p.byte() != kindFooter || p.uint32() != p.Section {
		p.unknown("a section without its footer")
	}
}

// readDevices returns the device state, which is the rest of the destination's stream. It reads into
// buffer, and meanwhile shows how much is sure to come before the state's end.
//
// QEMU keeps its stream open until it is answered, so only the JSON description marks the end. A
// guest could imitate a description inside a device's state. The truncated state would then lack
// its footer, and no QEMU would load it.
func (p *parser) readDevices(buffer []byte, show func(sure []byte)) []byte {
	state, sure := append(buffer, p.commands...), 0
	for p.err == nil {
		sure += beforeDescription(state[sure:])
		show(state[:sure])
		state = slices.Grow(state, readSize)
		n, err := p.in.Read(state[len(state):cap(state)])
		state = state[:len(state)+n]
		switch end := findDescription(state); {
		case end >= 0:
			return order.AppendUint32(state[:end], 0)
		case err != nil:
			p.err = fmt.Errorf("%w: %w", ErrBroken, err)
		case len(state) > maxDevices:
			p.unknown("over %v of device state", fleet.Bytes(maxDevices))
		}
	}
	return nil
}

// findDescription looks for a description that ends exactly at the end of state. It returns the
// offset of the description's length field, or -1.
func findDescription(state []byte) int {
	// JSON has no zero byte, and the length begins with one.
	lastZero := bytes.LastIndexByte(state, 0)
	for at := max(lastZero-3, len(descriptionKind)); at <= lastZero && at+4 < len(state); at++ {
		text := state[at+4:]
		if bytes.HasSuffix(state[:at], []byte(descriptionKind)) && int(order.Uint32(state[at:])) == len(text) && bytes.HasPrefix(text, []byte(descriptionBegins)) {
			return at
		}
	}
	return -1
}

// beforeDescription returns how much of state lies before anything that is, or could become, a description.
func beforeDescription(state []byte) int {
	const header = len(descriptionKind) + 4 + len(descriptionBegins)
	for at := 0; ; at++ {
		found := bytes.Index(state[at:], []byte(descriptionBegins))
		if found < 0 {
			return max(len(state)-header, 0)
		}
		at += found
		if start := at + len(descriptionBegins) - header; start >= 0 && bytes.HasPrefix(state[start:], []byte(descriptionKind)) {
			return start
		}
	}
}
