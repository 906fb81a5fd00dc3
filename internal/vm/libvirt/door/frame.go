package door

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"
)

// This file reads and writes the messages of libvirt's protocol (its virnetprotocol.x).

type header struct{ Length, Program, Version, Procedure, Type, Serial, Status uint32 }

const (
	headerBytes = 28

	// libvirt's own limits.
	maxFrameBytes = 32<<20 + 4
	maxFiles      = 32
)

const (
	typeCall           = 0
	typeReply          = 1
	typeMessage        = 2
	typeCallWithFiles  = 4
	typeReplyWithFiles = 5

	statusOK    = 0
	statusError = 1
)

// A frame is one message, with the descriptors that follow it.
type frame struct {
	header
	body  []byte
	files []int
}

func (f *frame) isCall() bool  { return f.Type == typeCall || f.Type == typeCallWithFiles }
func (f *frame) isReply() bool { return f.Type == typeReply || f.Type == typeReplyWithFiles }

func (f *frame) is(procedure uint32) bool {
	return f.Program == remoteProgram && f.Procedure == procedure
}

func (f *frame) hasFiles() bool { return f.Type == typeCallWithFiles || f.Type == typeReplyWithFiles }

// arguments skips the count of descriptors.
func (f *frame) arguments() cursor {
	c := cursor(f.body)
	if f.hasFiles() {
		c.number()
	}
	return c
}

func (f *frame) closeFiles() {
	for _, fd := range f.files {
		unix.Close(fd)
	}
	f.files = nil
}

func (f *frame) reply(status uint32, body []byte) *frame {
	h := f.header
	h.Length, h.Type, h.Status = uint32(headerBytes+len(body)), typeReply, status
	return &frame{header: h, body: body}
}

// refusal answers a call with an error, as the daemon would.
func (f *frame) refusal(code virt.ErrorNumber, message string) *frame {
	const fromRPC, present, levelError = 7, 1, 2
	body := append(appendNumbers(nil, uint32(code), fromRPC, present, uint32(len(message))), message...)
	body = append(body, make([]byte, -len(message)&3)...)
	// It names no domain or network, and has none of the three further strings and two numbers.
	return f.reply(statusError, appendNumbers(body, levelError, 0, 0, 0, 0, 0, 0, 0))
}

func appendNumbers(to []byte, numbers ...uint32) []byte {
	for _, n := range numbers {
		to = binary.BigEndian.AppendUint32(to, n)
	}
	return to
}

// A cursor reads XDR. Past the end it reads zeros and empty strings, and libvirt refuses such a call.
type cursor []byte

func (c *cursor) take(n uint64) (taken []byte) {
	if padded := (n + 3) &^ 3; padded <= uint64(len(*c)) {
		taken, *c = (*c)[:n], (*c)[padded:]
	} else {
		*c = nil
	}
	return taken
}

func (c *cursor) number() uint32 {
	if taken := c.take(4); taken != nil {
		return binary.BigEndian.Uint32(taken)
	}
	return 0
}

func (c *cursor) text() []byte { return c.take(uint64(c.number())) }

// A link is a connection to a client or to the daemon. One goroutine may read it, and many may write.
type link struct {
	*net.UnixConn
	writing sync.Mutex
	holder  *os.File // the pipe to another process that has the connection, if any
}

// read never reads ahead, since each descriptor comes with a byte of its own after the message.
func (l *link) read() (*frame, error) {
	f := new(frame)
	if err := binary.Read(l, binary.BigEndian, &f.header); err != nil {
		return nil, err
	}
	if f.Length < headerBytes || f.Length > maxFrameBytes {
		return nil, fmt.Errorf("a message claims %d bytes", f.Length)
	}
	var body bytes.Buffer // which grows only as the bytes come
	body.Grow(min(int(f.Length), streamFrameBytes) + bytes.MinRead)
	if _, err := io.CopyN(&body, l, int64(f.Length-headerBytes)); err != nil {
		return nil, err
	}
	if f.body = body.Bytes(); !f.hasFiles() {
		return f, nil
	}
	counter := cursor(f.body)
	count := counter.number()
	if count > maxFiles {
		return nil, fmt.Errorf("a message claims %d descriptors", count)
	}
	for range count {
		fds, err := l.readFiles()
		if f.files = append(f.files, fds...); err != nil || len(fds) != 1 {
			f.closeFiles()
			return nil, errors.Join(err, errors.New("a descriptor is missing"))
		}
	}
	return f, nil
}

func (l *link) readFiles() ([]int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := l.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if err != nil || len(messages) == 0 {
		return nil, err
	}
	return unix.ParseUnixRights(&messages[0])
}

// write closes the frame's descriptors.
func (l *link) write(f *frame) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	defer f.closeFiles()
	defer l.announce(f)()
	head, _ := binary.Append(nil, binary.BigEndian, f.header) // of plain numbers, so it cannot fail
	_, err := (&net.Buffers{head, f.body}).WriteTo(l.UnixConn)
	for _, fd := range f.files {
		if err == nil {
			_, _, err = l.WriteMsgUnix([]byte{0}, unix.UnixRights(fd), nil)
		}
	}
	return err
}

// ask is for a connection that has no other call open.
func (l *link) ask(call *frame) (*frame, error) {
	if err := l.write(call); err != nil {
		return nil, err
	}
	return l.read()
}
