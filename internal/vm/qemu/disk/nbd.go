package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// This is as much of the NBD protocol as QEMU's client needs: fixed newstyle negotiation,
// and reads and writes with structured replies. There is no flush, because every write is
// durable. See doc/proto.md in github.com/NetworkBlockDevice/nbd.
const (
	serverMagic      = 0x4e42444d41474943 // "NBDMAGIC"
	optionMagic      = 0x49484156454f5054 // "IHAVEOPT"
	optionReplyMagic = 0x0003e889045565a9
	requestMagic     = 0x25609513
	replyMagic       = 0x67446698
	chunkMagic       = 0x668e33ef

	flagFixedNewstyle = 1
	flagHasFlags      = 1

	optionGo         = 7
	optionStructured = 8
	replyAck         = 1
	replyInfo        = 3
	replyUnsupported = 1<<31 | 1
	infoExport       = 0
	infoBlockSize    = 3

	commandRead  = 0
	commandWrite = 1
	commandFlush = 3

	chunkIsLast = 1 // a flag

	chunkNone  = 0
	chunkData  = 1
	chunkHole  = 2
	chunkError = 1<<15 | 1

	requestSize = 28
	replySize   = 16
)

// Returned is the error with which a request is sent back to QEMU, and which no storage
// gives. QEMU keeps any request that fails, and retries it when the guest resumes.
const Returned = unix.EOVERFLOW

var be = binary.BigEndian

// A server speaks NBD to one QEMU, which it does not trust.
type server struct {
	socket          io.ReadWriteCloser
	size, alignment int64
	do              func(write bool, data []byte, offset int64) error

	receiving sync.Locker // held for one whole request
	broken    error       // why no more can be received

	structured bool // the client has asked for structured replies, as every QEMU does

	replying sync.Mutex // held for one whole reply
	header   [32]byte   // has room for any reply's
	nudger   nudger
}

type request struct {
	cookie uint64
	write  bool
	offset int64
	data   []byte // part of the worker's buffer
}

// serve shares the buffers out among workers. It returns when QEMU hangs up or breaks
// the protocol, and its requests have ended.
func (s *server) serve(buffers []byte) {
	defer s.socket.Close()
	if s.negotiate() != nil {
		return
	}
	var working sync.WaitGroup
	for buffer := range slices.Chunk(buffers, maxRequest) {
		working.Go(func() { s.work(buffer) })
	}
	working.Wait()
}

// work takes its turn at receiving a request, and then sees that request through.
func (s *server) work(buffer []byte) {
	defer s.socket.Close() // so that the other workers end too
	for {
		q, err := s.next(buffer)
		if err != nil {
			return
		}
		s.noteRequest(&q)
		var outcome error = unix.ENOSPC // and no hanging up, after which QEMU would ask the same for ever
		if q.offset >= 0 && q.offset <= s.size-int64(len(q.data)) {
			outcome = s.do(q.write, q.data, q.offset)
		}
		if s.reply(&q, outcome) != nil {
			return
		}
	}
}

func (s *server) next(buffer []byte) (q request, err error) {
	s.receiving.Lock()
	defer s.receiving.Unlock()
	if s.broken == nil {
		q, s.broken = s.receive(buffer)
	}
	return q, s.broken
}

// negotiate declines every option but structured replies, until the client asks for the export.
func (s *server) negotiate() error {
	greeting := be.AppendUint16(be.AppendUint64(be.AppendUint64(nil, serverMagic), optionMagic), flagFixedNewstyle)
	var clientFlags uint32
	if _, err := s.socket.Write(greeting); err != nil {
		return err
	}
	if err := binary.Read(s.socket, be, &clientFlags); err != nil {
		return err
	}
	for {
		var option struct {
			Magic        uint64
			Kind, Length uint32
		}
		if err := binary.Read(s.socket, be, &option); err != nil {
			return err
		}
		if option.Magic != optionMagic {
			return errors.New("an NBD option has the wrong magic number")
		}
		if _, err := io.CopyN(io.Discard, s.socket, int64(option.Length)); err != nil {
			return err
		}
		if option.Kind == optionGo {
			return s.describeExport()
		}
		answer := uint32(replyUnsupported)
		if option.Kind == optionStructured {
			answer, s.structured = replyAck, true
		}
		if err := s.replyToOption(option.Kind, answer, nil); err != nil {
			return err
		}
	}
}

func (s *server) describeExport() error {
	export := be.AppendUint16(be.AppendUint64(be.AppendUint16(nil, infoExport), uint64(s.size)), flagHasFlags)
	blockSizes := be.AppendUint16(nil, infoBlockSize)
	for _, size := range []int64{s.alignment, max(s.alignment, 4096), maxRequest} { // least, preferred, most
		blockSizes = be.AppendUint32(blockSizes, uint32(size))
	}
	return errors.Join(
		s.replyToOption(optionGo, replyInfo, export),
		s.replyToOption(optionGo, replyInfo, blockSizes),
		s.replyToOption(optionGo, replyAck, nil),
	)
}

func (s *server) replyToOption(option, kind uint32, data []byte) error {
	message := be.AppendUint32(be.AppendUint32(be.AppendUint64(nil, optionReplyMagic), option), kind)
	_, err := s.socket.Write(append(be.AppendUint32(message, uint32(len(data))), data...))
	return err
}

// receive reads one request, with its data if it is a write.
func (s *server) receive(buffer []byte) (request, error) {
	header := buffer[:requestSize]
	if _, err := io.ReadFull(s.socket, header); err != nil {
		return request{}, err
	}
	magic, command, cookie := be.Uint32(header), be.Uint16(header[6:]), be.Uint64(header[8:])
	offset, length := int64(be.Uint64(header[16:])), int64(be.Uint32(header[24:]))
	switch {
	case magic != requestMagic || command != commandRead && command != commandWrite:
		return request{}, fmt.Errorf("the NBD request %x is neither a read nor a write", header)
	case length > maxRequest:
		return request{}, fmt.Errorf("an NBD request for %d bytes is too long", length)
	}
	q := request{cookie: cookie, write: command == commandWrite, offset: offset, data: buffer[:length]}
	if !q.write {
		return q, nil
	}
	_, err := io.ReadFull(s.socket, q.data)
	return q, err
}

func (s *server) reply(q *request, outcome error) error {
	var code unix.Errno // NBD's numbers are Linux's
	switch {
	case errors.Is(outcome, errReturned):
		code = Returned
	case errors.Is(outcome, unix.ENOSPC), errors.Is(outcome, unix.EDQUOT):
		code = unix.ENOSPC
	case outcome != nil:
		code = unix.EIO
	}
	s.replying.Lock()
	defer s.replying.Unlock()
	defer s.noteReply(q)
	hasData := !q.write && outcome == nil && len(q.data) > 0
	header := s.header[:0]
	switch {
	case !s.structured:
		header = be.AppendUint64(be.AppendUint32(be.AppendUint32(header, replyMagic), uint32(code)), q.cookie)
	case outcome != nil:
		header = be.AppendUint16(be.AppendUint32(appendChunk(header, q, chunkIsLast, chunkError, 6), uint32(code)), 0) // with no message
	case hasData:
		header = be.AppendUint64(appendChunk(header, q, chunkIsLast, chunkData, 8+len(q.data)), uint64(q.offset))
	default:
		header = appendChunk(header, q, chunkIsLast, chunkNone, 0)
	}
	if _, err := s.socket.Write(header); err != nil || !hasData {
		return err
	}
	_, err := s.socket.Write(q.data)
	return err
}

// appendChunk appends the header of one part of a structured reply.
func appendChunk(to []byte, q *request, flags, kind uint16, length int) []byte {
	to = be.AppendUint16(be.AppendUint16(be.AppendUint32(to, chunkMagic), flags), kind)
	return be.AppendUint32(be.AppendUint64(to, q.cookie), uint32(length))
}
