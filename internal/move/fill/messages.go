package fill

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

// A message is a kind, a number, a length and that many bytes. The number and the length are varints.
//
//	the source says       with                 the destination answers with
//	opening a disk        nothing              the disk's access, in one byte
//	reading, by a serial  the read's notes     its latency and each page's hash, or only the latency if it has failed
//	stopping              nothing              nothing, and from then on it stores no page
//	inheriting            notes of any pages   no answer
//
// An answer repeats the kind and the number. Answers come in any order, and stopping's is the last.
type message struct {
	kind   kind
	number int
	body   []byte
}

type kind byte

const (
	opening kind = iota + 1
	reading
	stopping
	inheriting
)

// An access says where the destination has found a disk.
type access byte

const (
	unreadable access = iota
	shared
	local
)

const (
	notesPerMessage = 4096
	longestBody     = notesPerMessage * 4 * binary.MaxVarintLen64
)

func (m message) append(to []byte) []byte {
	to = binary.AppendUvarint(append(to, byte(m.kind)), uint64(m.number))
	return append(binary.AppendUvarint(to, uint64(len(m.body))), m.body...)
}

func readMessage(from *bufio.Reader) (message, error) {
	first, err := from.ReadByte()
	if err != nil {
		return message{}, err
	}
	var head [2]uint64
	for i := range head {
		if head[i], err = binary.ReadUvarint(from); err != nil {
			return message{}, err
		}
	}
	if head[0] >= 1<<40 || head[1] > longestBody {
		return message{}, fmt.Errorf("a fill's message has the number %d, and %d bytes", head[0], head[1])
	}
	m := message{kind(first), int(head[0]), make([]byte, head[1])}
	_, err = io.ReadFull(from, m.body)
	return m, err
}

// encodeNotes gives each note by how far it is from the end of the one before.
func encodeNotes(notes []Note) (text []byte) {
	var last Note
	for _, n := range notes {
		for _, field := range [...]int64{int64(n.Page - last.Page - last.Pages), int64(n.Pages), int64(n.Disk), n.Offset - last.end()} {
			text = binary.AppendVarint(text, field)
		}
		last = n
	}
	return text
}

// decodeNotes fails unless each note fits a memory of so many pages.
func decodeNotes(text []byte, pages int) (notes []Note, err error) {
	for last := (Note{}); len(text) > 0; notes = append(notes, last) {
		var fields [4]int64
		for i := range fields {
			var size int
			if fields[i], size = binary.Varint(text); size <= 0 {
				return nil, errors.New("a note is cut short")
			}
			text = text[size:]
		}
		last = Note{Page: last.Page + last.Pages + int(fields[0]), Pages: int(fields[1]), Disk: int(fields[2]), Offset: last.end() + fields[3]}
		if !last.Fits(pages) {
			return nil, fmt.Errorf("the note %+v is outside a memory of %d pages, or outside any disk", last, pages)
		}
	}
	return notes, nil
}

// An outbox writes messages in order, and gathers those that come while it writes. Posting never waits.
type outbox struct {
	queued chan message

	// close must follow the last post. It returns once all is written, or the connection has failed.
	close func()
}

// outboxSize holds all that a fill can have unanswered.
const outboxSize = mostOrdered + maxDisks + 1

// newOutbox closes the connection if a write fails, so that its reader fails too.
func newOutbox(conn Conn, wrote func(bytes int)) *outbox {
	o := &outbox{queued: make(chan message, outboxSize)}
	var writing sync.WaitGroup
	o.close = sync.OnceFunc(func() {
		close(o.queued)
		writing.Wait()
	})
	writing.Go(func() {
		var text []byte
		for m := range o.queued {
			if text = m.append(text); len(o.queued) > 0 {
				continue
			}
			if _, err := conn.Write(text); err != nil || conn.Flush() != nil {
				conn.Close()
			}
			wrote(len(text))
			text = text[:0]
		}
	})
	return o
}

// post reports false if the other host has asked for more than it has read.
func (o *outbox) post(m message) bool {
	select {
	case o.queued <- m:
		return true
	default:
		return false
	}
}
