// Package records encrypts one direction of a TLS connection, in the place of TLS's own records.
//
//	length      uint32, big-endian: from 1 to 256 KiB
//	ciphertext  of that length, under AES-128-GCM
//	tag         16 bytes, which cover the length too
//
// TLS still makes the handshake, and exports the keys (RFC 8446, section 7.5). As in TLS, a nonce
// is the record's number XOR a secret, and is never sent. So no nonce repeats, and a record that is
// dropped, repeated, reordered or taken from another connection fails. A reader gives out no byte
// of a record until its tag has been checked, and none at all after a record has failed.
//
// A stream that is cut between records ends with io.EOF. What it carries must mark its own end.
package records

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tallowmere/ferry/internal/move/gcm"
)

// Both hosts must agree on these.
const (
	label      = "EXPORTER-ferry-records-1"
	headerSize = 4
	maxRecord  = 256 << 10

	// keyLimit is how many bytes one key seals, with their tags. TLS 1.3 allows 362 times as many.
	keyLimit = 1 << 30
)

// An Exporter is the ExportKeyingMaterial of a TLS connection. Of the connection's two ends, one
// may make one Writer from it, and the other one Reader.
type Exporter func(label string, context []byte, length int) ([]byte, error)

// A schedule gives each record its key and its nonce.
type schedule struct {
	export Exporter
	limit  int

	number uint64 // of the next record
	left   int    // of the key's limit
	cipher *gcm.Cipher
	secret uint64 // hides the number in the nonce
	nonce  gcm.Nonce
}

// advance prepares cipher and nonce for the next record. A key is named by its first record.
func (s *schedule) advance(length int) error {
	const numberAt = gcm.NonceSize - 8
	if s.left < length+gcm.TagSize {
		keys, err := s.export(label, binary.BigEndian.AppendUint64(nil, s.number), gcm.KeySize+gcm.NonceSize)
		if err == nil {
			s.cipher, err = gcm.New([gcm.KeySize]byte(keys))
		}
		if err != nil {
			return fmt.Errorf("make a channel's key: %w", err)
		}
		s.left, s.nonce = s.limit, gcm.Nonce(keys[gcm.KeySize:])
		s.secret = binary.BigEndian.Uint64(s.nonce[numberAt:])
	}
	binary.BigEndian.PutUint64(s.nonce[numberAt:], s.secret^s.number)
	s.number++
	s.left -= length + gcm.TagSize
	return nil
}

// A Writer seals what is written to it. It is not safe for concurrent use.
type Writer struct {
	keys schedule
	out  *[]byte
}

// NewWriter returns a Writer that appends its records to a slice, which the caller sends and empties.
func NewWriter(out *[]byte, export Exporter) *Writer {
	return &Writer{keys: schedule{export: export, limit: keyLimit}, out: out}
}

func (w *Writer) Write(text []byte) (written int, err error) {
	for written < len(text) {
		length := min(len(text)-written, maxRecord)
		if err := w.keys.advance(length); err != nil {
			return written, err
		}
		*w.out = binary.BigEndian.AppendUint32(*w.out, uint32(length))
		*w.out = w.keys.cipher.Seal(*w.out, &w.keys.nonce, text[written:][:length])
		written += length
	}
	return written, nil
}

// readAhead is how far a Reader reads beyond the record that it needs. Short records then share a
// system call, and little has to be moved to the front of the buffer.
const readAhead = 8 << 10

// A Reader opens what a Writer has sealed. It is not safe for concurrent use.
type Reader struct {
	keys schedule
	in   io.Reader

	buffer [headerSize + maxRecord + gcm.TagSize + readAhead]byte
	opened []byte // in buffer: checked, and not yet given out
	sealed []byte // in buffer, after that
	broken error
}

// NewReader returns a Reader of the records in a stream. A Read that the stream's deadline has
// ended may be tried again.
func NewReader(in io.Reader, export Exporter) *Reader {
	return &Reader{keys: schedule{export: export, limit: keyLimit}, in: in}
}

func (r *Reader) Read(into []byte) (int, error) {
	if len(into) == 0 {
		return 0, r.broken
	}
	err := r.openNext()
	n := copy(into, r.opened)
	r.opened = r.opened[n:]
	return n, err
}

// Lend reads so many bytes without copying them. They are valid until the next call. If they do not
// lie in one record, it reads nothing and returns nil.
func (r *Reader) Lend(length int) (lent []byte, err error) {
	if err := r.openNext(); err != nil || len(r.opened) < length {
		return nil, err
	}
	lent, r.opened = r.opened[:length], r.opened[length:]
	return lent, nil
}

// openNext opens another record, if all of the last has been given out.
func (r *Reader) openNext() error {
	if len(r.opened) == 0 && r.broken == nil {
		record, err := r.next()
		if err != nil {
			return err
		}
		r.opened, r.broken = r.open(record)
	}
	return r.broken
}

// next takes a record from the stream, and returns its ciphertext and tag.
func (r *Reader) next() ([]byte, error) {
	if err := r.fill(headerSize); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(r.sealed)
	if length == 0 || length > maxRecord {
		return nil, fmt.Errorf("a record was damaged on its way: it cannot have %d bytes", length)
	}
	end := headerSize + int(length) + gcm.TagSize
	if err := r.fill(end); err != nil {
		return nil, err
	}
	record := r.sealed[headerSize:end]
	r.sealed = r.sealed[end:]
	return record, nil
}

func (r *Reader) open(record []byte) ([]byte, error) {
	if err := r.keys.advance(len(record) - gcm.TagSize); err != nil {
		return nil, err
	}
	text, err := r.keys.cipher.Open(&r.keys.nonce, record)
	if err != nil {
		return nil, fmt.Errorf("a record was damaged on its way: %w", err)
	}
	return text, nil
}

// fill reads until sealed has so many bytes.
func (r *Reader) fill(need int) error {
	if len(r.sealed) >= need {
		return nil
	}
	have := copy(r.buffer[:], r.sealed)
	n, err := io.ReadAtLeast(r.in, r.buffer[have:need+readAhead], need-have)
	r.sealed = r.buffer[:have+n]
	if err == io.EOF && have > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}
