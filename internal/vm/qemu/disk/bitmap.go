package disk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
)

// This is as much of an NBD client as it takes to read a dirty bitmap that a QEMU exports, and to flush a disk.
const (
	optionSetContext   = 10
	replyContext       = 4
	commandBlockStatus = 7
	chunkBlockStatus   = 5

	// statusWindow is how much of a file one request asks about. Its answer then fits in maxAnswer.
	statusWindow = 1 << 31
	maxAnswer    = 1 << 20

	// requestsAtOnce fit in a socket's buffer, so that neither side waits for the other to read.
	requestsAtOnce = 512
)

var errBadAnswer = errors.New("QEMU's answer breaks the NBD protocol")

// ReadBitmap lists in order the blocks of LogBlockSize that a bitmap marks, in an export of that size.
func ReadBitmap(server io.ReadWriter, export, bitmap string, size int64) (blocks []int64, err error) {
	in, err := openExport(server, export, bitmap)
	if err != nil {
		return nil, err
	}
	var unread []int64 // the offsets from which a window has yet to be read
	for offset := int64(0); offset < size; offset += statusWindow {
		unread = append(unread, offset)
	}
	endOfWindow := func(offset int64) int64 { return min(size, (offset/statusWindow+1)*statusWindow) }
	for len(unread) > 0 {
		asked, requests := map[int64]bool{}, []byte{}
		for ; len(unread) > 0 && len(asked) < requestsAtOnce; unread = unread[1:] {
			offset := unread[0]
			requests, asked[offset] = appendRequest(requests, commandBlockStatus, offset, endOfWindow(offset)-offset), true
		}
		if _, err := server.Write(requests); err != nil {
			return nil, err
		}
		for len(asked) > 0 { // the answers come in any order
			offset, extents, err := readExtents(in)
			if err != nil || !asked[offset] {
				return nil, cmp.Or(err, errBadAnswer)
			}
			delete(asked, offset)
			limit := endOfWindow(offset)
			for ; len(extents) > 0 && offset < limit; extents = extents[8:] {
				end, isDirty := min(offset+int64(be.Uint32(extents)), limit), be.Uint32(extents[4:])&1 != 0
				if end == offset {
					return nil, errBadAnswer
				}
				for block := offset / LogBlockSize; isDirty && block*LogBlockSize < end; block++ {
					blocks = append(blocks, block)
				}
				offset = end
			}
			if offset < limit {
				unread = append(unread, offset)
			}
		}
	}
	slices.Sort(blocks)
	return blocks, nil
}

// FlushExport returns once QEMU has flushed an export.
func FlushExport(server io.ReadWriter, export string) error {
	in, err := openExport(server, export, "")
	if err == nil {
		_, err = server.Write(appendRequest(nil, commandFlush, 0, 0))
	}
	var answer struct {
		Magic, Errno uint32
		Cookie       uint64
	}
	if err == nil {
		err = binary.Read(in, be, &answer)
	}
	if err == nil && answer.Errno != 0 {
		return syscall.Errno(answer.Errno)
	}
	return err
}

// openExport asks for structured answers only if it is given a bitmap.
func openExport(server io.ReadWriter, export, bitmap string) (*bufio.Reader, error) {
	text := func(s string) []byte { return append(be.AppendUint32(nil, uint32(len(s))), s...) }
	greeting, options := be.AppendUint32(nil, flagFixedNewstyle), 0
	addOption := func(kind uint32, parts ...[]byte) {
		greeting = append(be.AppendUint32(be.AppendUint64(greeting, optionMagic), kind), text(string(bytes.Join(parts, nil)))...)
		options++
	}
	if bitmap != "" {
		addOption(optionStructured)
		addOption(optionSetContext, text(export), be.AppendUint32(nil, 1), text("qemu:dirty-bitmap:"+bitmap))
	}
	addOption(optionGo, text(export), be.AppendUint16(nil, 0))
	if _, err := server.Write(greeting); err != nil {
		return nil, err
	}
	in := bufio.NewReader(server)
	return in, awaitAcks(in, options)
}

// appendRequest gives the request its offset as its cookie.
func appendRequest(to []byte, command uint32, offset, length int64) []byte {
	to = be.AppendUint64(be.AppendUint32(be.AppendUint32(to, requestMagic), command), uint64(offset))
	return be.AppendUint32(be.AppendUint64(to, uint64(offset)), uint32(length))
}

func awaitAcks(in *bufio.Reader, count int) error {
	const serverGreeting = 18
	_, err := in.Discard(serverGreeting)
	for err == nil && count > 0 {
		var reply struct {
			Magic                uint64
			Option, Kind, Length uint32
		}
		if err := binary.Read(in, be, &reply); err != nil {
			return err
		}
		var body []byte
		switch body, err = readAnswer(in, reply.Length); {
		case reply.Kind == replyAck:
			count--
		case reply.Kind != replyInfo && reply.Kind != replyContext:
			return fmt.Errorf("QEMU refuses its export: %.200q", body)
		}
	}
	return err
}

// readExtents returns an answer's cookie, and at least one pair of a length and its flags.
func readExtents(in io.Reader) (cookie int64, extents []byte, err error) {
	var chunk struct {
		Magic       uint32
		Flags, Kind uint16
		Cookie      uint64
		Length      uint32
	}
	if err := binary.Read(in, be, &chunk); err != nil {
		return 0, nil, err
	}
	if chunk.Magic != chunkMagic || chunk.Kind != chunkBlockStatus || chunk.Flags != chunkIsLast || chunk.Length < 12 || chunk.Length%8 != 4 {
		return 0, nil, errBadAnswer
	}
	body, err := readAnswer(in, chunk.Length)
	if err != nil {
		return 0, nil, err
	}
	return int64(chunk.Cookie), body[4:], nil
}

func readAnswer(in io.Reader, length uint32) ([]byte, error) {
	if length > maxAnswer {
		return nil, errBadAnswer
	}
	body := make([]byte, length)
	_, err := io.ReadFull(in, body)
	return body, err
}
