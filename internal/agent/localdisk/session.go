package localdisk

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A copy has one link for lines of JSON, and channels for package pages. The destination answers each message:
//
//	source                                 destination
//	link:     Hello{DiskOffer} ──────────► {Has}: the read-only files that need no copy
//	link:     compareStep ───────────────► those are the same
//	channels: Hello{DiskChannel}, pages ─►
//	link:     writeOutStep ──────────────► the files will now be read from the drive
//	channels: both hosts read their drives again
//	link:     completeStep ──────────────► the files are durable, and are the VM's own
//
// For a running VM the link opens with Hello{DiskPush}, {Set} and {Label}. It goes on with pages and a
// flushStep for each round of new writes, and ends with settleStep.
type step string

const (
	compareStep  step = "compare"
	writeOutStep step = "write out"
	completeStep step = "complete"
	flushStep    step = "flush"
	settleStep   step = "settle"
)

type message struct {
	Alive bool               `json:"alive,omitzero"` // the host is at work, and has nothing to send
	Label handover.DiskLabel `json:"label,omitzero"`

	// From the source:
	Set    *Set          `json:"set,omitzero"`
	Step   step          `json:"step,omitzero"`
	Digest uint64        `json:"digest,omitzero"`
	Passes int           `json:"passes,omitzero"`
	Sizes  []fleet.Bytes `json:"sizes,omitzero"` // of the files

	// Leaving marks the flushStep that comes before a running VM's pause.
	Leaving bool `json:"leaving,omitzero"`

	// From the destination:
	Unneeded bool    `json:"unneeded,omitzero"`
	Has      []int   `json:"has,omitzero"`  // by their places in the set
	Data     regions `json:"data,omitzero"` // of the files that are to be copied
	Failure  string  `json:"failure,omitzero"`
}

// A Refusal is the destination's own reason to end a copy.
type Refusal string

func (r Refusal) Error() string { return string(r) }

var errLost = errors.New("lost the connection")

// IsPeersFault reports whether a copy has failed at the other host, or on the way there.
func IsPeersFault(err error) bool {
	return errors.Is(err, errLost) || errors.As(err, new(Refusal)) || errors.As(err, new(*pages.PeerError)) || errors.As(err, new(*net.OpError))
}

// A session is one host's side of a copy. It ends, and closes its connections, once nothing has
// happened for stallLimit.
type session struct {
	ctx      context.Context
	end      context.CancelCauseFunc
	peer     string
	watchdog *time.Timer
	rests    atomic.Bool  // between two steps of a running VM's source, when nothing is meant to happen
	read     atomic.Int64 // bytes of data, from the files
}

func newSession(ctx context.Context, peer string) *session {
	s := &session{peer: peer}
	s.ctx, s.end = context.WithCancelCause(ctx)
	s.watchdog = time.AfterFunc(stallLimit, func() {
		if !s.rests.Load() {
			s.end(fmt.Errorf("the copy has made no progress for %v; %s, a drive or the network has stalled", stallLimit, peer))
		}
	})
	return s
}

func (s *session) noteProgress() { s.watchdog.Reset(stallLimit) }

// explain prefers the reason for the session's end to an error that it has caused.
func (s *session) explain(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(context.Cause(s.ctx), err)
}

type watchedConn struct {
	*stream.Conn
	session *session
}

func (s *session) watch(conn *stream.Conn) watchedConn {
	context.AfterFunc(s.ctx, func() { conn.Close() })
	return watchedConn{conn, s}
}

func (c watchedConn) Read(into []byte) (int, error) {
	defer c.session.noteProgress()
	return c.Conn.Read(into)
}

type watchedSource struct {
	pages.Source
	session *session
}

func (s *session) watchSource(source pages.Source) pages.Source { return watchedSource{source, s} }

func (w watchedSource) Visit(span memory.Span, each func(memory.Span, memory.View)) error {
	return w.Source.Visit(span, func(run memory.Span, view memory.View) {
		w.session.noteProgress()
		w.session.read.Add(int64(len(view)))
		each(run, view)
	})
}

// divide splits the files into those to copy, and the read-only files that the destination already
// has, which are only compared. writerOf is nil on the source.
func divide(files []openFile, has []int, writerOf func(openFile) io.WriterAt) (copied, compared *pages.Blocks, err error) {
	lists := map[bool][]pages.Block{}
	for i, f := range files {
		block, isThere := f.block(i), f.ReadOnly && slices.Contains(has, i)
		if writerOf != nil && !isThere {
			block.Writer = writerOf(f)
		}
		lists[isThere] = append(lists[isThere], block)
	}
	if copied, err = pages.NewBlocks(lists[false]...); err == nil {
		compared, err = pages.NewBlocks(lists[true]...)
	}
	return copied, compared, err
}

func (s *session) digest(files *pages.Blocks, keys keyed.Keys) (uint64, error) {
	return pages.Digest(s.ctx, s.watchSource(files), keys.Check, channels)
}

type link struct {
	conn    watchedConn
	lines   *bufio.Scanner // which bounds their length
	sending sync.Mutex
}

func (s *session) link(conn *stream.Conn) *link {
	l := &link{conn: s.watch(conn)}
	l.lines = bufio.NewScanner(&l.conn)
	l.lines.Buffer(nil, maxMessage)
	return l
}

func (l *link) send(m message) error {
	l.sending.Lock()
	defer l.sending.Unlock()
	return cmp.Or(json.NewEncoder(l.conn).Encode(m), l.conn.Flush())
}

func (l *link) keepAlive() {
	for wait.For(l.conn.session.ctx, aliveInterval) {
		if err := l.send(message{Alive: true}); err != nil {
			l.conn.session.end(l.lost(err))
		}
	}
}

func (l *link) lost(err error) error {
	return fmt.Errorf("%w to %s: %w", errLost, l.conn.session.peer, err)
}

func (l *link) receive() (message, error) {
	for l.lines.Scan() {
		var m message
		if err := json.Unmarshal(l.lines.Bytes(), &m); err != nil || !m.Alive {
			return m, err
		}
	}
	return message{}, l.lost(cmp.Or(l.lines.Err(), io.ErrUnexpectedEOF))
}

func (l *link) await() (message, error) {
	answer, err := l.receive()
	if err == nil && answer.Failure != "" {
		return answer, Refusal(answer.Failure)
	}
	return answer, err
}

func (l *link) exchange(m message) (message, error) {
	if err := l.send(m); err != nil {
		return message{}, l.lost(err)
	}
	return l.await()
}

func (l *link) ask(m message) error {
	_, err := l.exchange(m)
	return err
}

// endWith tells the source of a failure, if there is one, and returns it.
func (l *link) endWith(failure error) error {
	if failure != nil {
		_ = l.send(message{Failure: failure.Error()}) // the source may have gone
	}
	return failure
}

// handTo makes the link another session's. Nothing else may be using it.
func (l *link) handTo(s *session) *link {
	l.conn.session.watchdog.Stop()
	l.conn = s.watch(l.conn.Conn)
	return l
}
