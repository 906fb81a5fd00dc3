// Package diskreader reads one image in a child process, so that a storage which stalls holds up nothing else.
//
// An agent must not keep an image open itself. Each program that it starts would close its own copy of
// the descriptor, and on FUSE that waits for the storage. See journal/bugs/bug-1620-a-stalled-fill-stops-every-start.md.
//
// The child takes orders on its standard input. It answers them in any order, each with the bytes up to the image's end.
package diskreader

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

type order struct {
	Serial uint64
	Offset int64
	Length uint32
}

// An order with sizeOffset is answered with the image's size.
const sizeOffset = -1

type answer struct {
	Serial uint64
	Length uint32
	Failed bool
}

// pipeSize holds four of a fill's reads.
const pipeSize = 1 << 20

// A Reader is a fill.Disk.
type Reader struct {
	kill   context.CancelFunc
	orders io.Writer
	size   int64
	local  bool

	mu      sync.Mutex
	waiting map[uint64]pending
	serial  uint64
	ended   error
}

type pending struct {
	into []byte
	done chan error
}

// start runs a child until ctx ends, or the reader is closed.
func start(ctx context.Context, child *exec.Cmd) (*Reader, error) {
	var complaints bytes.Buffer
	child.Dir, child.Stderr = "/", &complaints
	orders, ordersErr := child.StdinPipe()
	answers, answersErr := child.StdoutPipe()
	if err := errors.Join(ordersErr, answersErr, child.Start()); err != nil {
		return nil, fmt.Errorf("start a reader for the disk: %w", err)
	}
	if raw, err := answers.(*os.File).SyscallConn(); err == nil { // only speed depends on it
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, pipeSize) })
	}
	ctx, kill := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() {
		_ = child.Process.Kill() // fails only if it has ended
		answers.Close()          // since the kernel may be unable to end it
	})
	r := &Reader{kill: kill, orders: orders, waiting: map[uint64]pending{}}
	go func() {
		r.takeAnswers(bufio.NewReader(answers))
		if ctx.Err() != nil {
			r.end(errors.New("the disk is closed"))
		}
		kill()
		ended := child.Wait()
		lines := strings.Split(strings.TrimSpace(complaints.String()), "\n")
		r.end(fmt.Errorf("the disk's reader has ended (%v): %.300s", ended, lines[len(lines)-1]))
	}()
	return r, nil
}

// describe returns once the child has opened the image. It closes a reader that fails.
func (r *Reader) describe() error {
	var size [8]byte
	if _, err := r.read(size[:], sizeOffset); err != nil {
		r.kill()
		return err
	}
	r.size = int64(binary.BigEndian.Uint64(size[:]))
	return nil
}

// ReadAt gives zeros for what lies past the image's end.
func (r *Reader) ReadAt(into []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, unix.EINVAL
	}
	return r.read(into, offset)
}

func (r *Reader) read(into []byte, offset int64) (int, error) {
	done := make(chan error, 1)
	r.mu.Lock()
	r.serial++
	serial := r.serial
	ended := r.ended
	if ended == nil {
		r.waiting[serial] = pending{into, done}
	}
	r.mu.Unlock()
	if ended != nil {
		return 0, ended
	}
	_ = binary.Write(r.orders, binary.BigEndian, order{serial, offset, uint32(len(into))}) // fails only if the child has gone
	if err := <-done; err != nil {
		return 0, err
	}
	return len(into), nil
}

func (r *Reader) takeAnswers(answers io.Reader) {
	for {
		var answer answer
		if binary.Read(answers, binary.BigEndian, &answer) != nil {
			return
		}
		r.mu.Lock()
		read, isAwaited := r.waiting[answer.Serial]
		r.mu.Unlock()
		if !isAwaited || int(answer.Length) > len(read.into) {
			return
		}
		if _, err := io.ReadFull(answers, read.into[:answer.Length]); err != nil {
			return
		}
		clear(read.into[answer.Length:])
		r.mu.Lock()
		delete(r.waiting, answer.Serial)
		r.mu.Unlock()
		if answer.Failed {
			read.done <- errors.New("a read of the image has failed")
		}
		close(read.done)
	}
}

func (r *Reader) end(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = why
	for _, read := range r.waiting {
		read.done <- why
	}
	clear(r.waiting)
}

// Size is the one that the image had when it was opened.
func (r *Reader) Size() int64 { return r.size }

// IsLocal is described at fill.Disk.
func (r *Reader) IsLocal() bool { return r.local }

// Close kills the child, and does not wait for it. Reads that are under way fail.
func (r *Reader) Close() error {
	r.kill()
	return nil
}
