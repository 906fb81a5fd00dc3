package fill

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Fill shares some noted pages between the destination's disks and the wire. Each page is either
// given to landed, returned by Claim, or left over at Stop. It is safe for concurrent use.
type Fill struct {
	*Source
	ctx     context.Context
	cancel  context.CancelFunc
	landed  Landed
	planned chan struct{}
	working sync.WaitGroup
	connect func() (Conn, error) // dials once

	unopened map[int][]read // by disk
	lanes    [local + 1]lane
	ordered  map[int]order // by serial
	serial   int
	orders   *outbox       // nil until the fill is connected
	answered chan struct{} // closed after the last answer
	stopped  bool
	broken   error
}

// Landed takes the hashes of the pages that the destination has stored, and counts those that are right.
// Its calls do not overlap. An error ends the fill.
type Landed func(notes []Note, hashes []uint64) (right int, err error)

// A lane is the reads of the disks with one access.
type lane struct {
	reads   []read
	ordered int
	depth   depth
	heardAt time.Time // of an answer, or of an order that had none before it
	restsTo time.Time
}

type order struct {
	read
	lane *lane
}

// Plan returns a fill that reads nothing until Start. It must be closed.
func (s *Source) Plan(ctx context.Context, notes []Note, landed Landed) *Fill {
	f := &Fill{Source: s, landed: landed, planned: make(chan struct{}), ordered: map[int]order{}, answered: make(chan struct{})}
	f.ctx, f.cancel = context.WithCancel(ctx)
	f.connect = sync.OnceValues(func() (Conn, error) { return s.Dial(f.ctx) })
	f.lanes[shared].depth.reads, f.lanes[local].depth.reads = firstDepth, firstDepth
	s.left.Store(int64(CountPages(notes)))
	go func() { // sorting a large VM's notes takes a second
		defer close(f.planned)
		f.unopened = plan(notes)
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current = f
	return f
}

// Start lets the destination open the disks, and store pages.
func (f *Fill) Start() {
	f.working.Go(func() {
		<-f.planned
		if !f.await(func() bool { return f.MayBeLocal || f.pace.Rate() > 0 }) {
			return
		}
		conn, err := f.connect()
		f.mu.Lock()
		defer f.mu.Unlock()
		if err != nil || f.stopped {
			f.giveUpReading()
			return
		}
		f.orders = newOutbox(conn, func(bytes int) { f.wire.Add(int64(bytes)) })
		for disk := range f.unopened {
			f.orders.post(message{kind: opening, number: disk})
		}
		f.working.Go(func() { f.takeAnswers(conn) })
		f.working.Go(func() { f.order(shared) })
		f.working.Go(func() { f.order(local) })
	})
}

// await reports whether a condition, which is tried under the lock, is met before the fill stops.
func (f *Fill) await(met func() bool) bool {
	for {
		f.mu.Lock()
		stopped, ok, changed := f.stopped, met(), f.changed.Next()
		f.mu.Unlock()
		if stopped || ok {
			return !stopped
		}
		select {
		case <-changed:
		case <-f.ctx.Done():
			return false
		}
	}
}

// order orders a lane's reads from the front, as fast as its rate and its depth allow.
func (f *Fill) order(of access) {
	l := &f.lanes[of]
	var next, remainder read
	var restsTo time.Time
	mayOrder := func() bool {
		if len(l.reads) == 0 || !l.depth.allows(l.ordered) || of == shared && f.pace.Rate() == 0 {
			return false
		}
		next, remainder = l.reads[0].cut(f.longestRead(of))
		restsTo = l.restsTo
		return true
	}
	for f.await(mayOrder) {
		if rest := time.Until(restsTo); rest > 0 && !wait.For(f.ctx, rest) || of == shared && f.pace.Wait(f.ctx, next.charge()) != nil {
			return
		}
		f.mu.Lock()
		if !f.stopped && mayOrder() {
			if l.ordered++; l.ordered == 1 {
				l.heardAt = time.Now()
			}
			f.serial++
			f.ordered[f.serial] = order{next, l}
			f.orders.post(message{reading, f.serial, encodeNotes(next)})
			if l.reads[0] = remainder; len(remainder) == 0 {
				l.reads = l.reads[1:]
			}
		}
		f.mu.Unlock()
	}
}

// longestRead follows the rate of shared storage, since a tenant's read may have to wait for a whole one.
func (f *Fill) longestRead(of access) int64 {
	if of == local {
		return longestRead
	}
	return min(max(int64(f.pace.Rate().In(readLasts)), leastCharge), longestRead)
}

func (f *Fill) takeAnswers(conn Conn) {
	defer close(f.answered)
	answers := bufio.NewReaderSize(conn, bufferSize)
	for {
		answer, err := readMessage(answers)
		if err == nil {
			err = f.take(answer)
		}
		if err != nil || answer.kind == stopping {
			f.mu.Lock()
			defer f.mu.Unlock()
			if len(f.ordered) > 0 || errors.As(err, new(landingError)) { // otherwise every page is accounted for
				f.broken = err
			}
			f.giveUpReading()
			return
		}
	}
}

type landingError struct{ error }

func (e landingError) Unwrap() error { return e.error }

func (f *Fill) take(answer message) error {
	f.mu.Lock()
	o, isOrdered := f.ordered[answer.number]
	isFull := len(answer.body) == 8+8*CountPages(o.read)
	switch {
	case answer.kind == stopping && f.stopped:
		f.mu.Unlock()
		return nil
	case answer.kind == opening && len(answer.body) == 1 && access(answer.body[0]) <= local:
		defer f.mu.Unlock()
		found := access(answer.body[0])
		if found == local && !f.MayBeLocal { // agents that share a machine share its drives
			found = shared
		}
		f.addTo(found, f.unopened[answer.number]...)
		delete(f.unopened, answer.number)
		return nil
	case answer.kind != reading || !isOrdered || !isFull && len(answer.body) != 8:
		f.mu.Unlock()
		return fmt.Errorf("the destination's message of kind %d and number %d is out of place in a fill", answer.kind, answer.number)
	}
	f.noteAnswer(answer.number, time.Duration(min(binary.BigEndian.Uint64(answer.body), uint64(time.Hour))), isFull)
	f.mu.Unlock()
	if !isFull {
		return nil
	}
	hashes := make([]uint64, CountPages(o.read))
	for i := range hashes {
		hashes[i] = binary.BigEndian.Uint64(answer.body[8+8*i:])
	}
	right, err := f.landed(o.read, hashes)
	if err != nil {
		return landingError{err}
	}
	f.saved.Add(int64(right) * page)
	return nil
}

// noteAnswer needs the lock. A read that has failed counts as a slow one, and is left to the wire.
func (f *Fill) noteAnswer(serial int, latency time.Duration, worked bool) {
	o, now := f.ordered[serial], time.Now()
	l := o.lane
	delete(f.ordered, serial)
	f.left.Add(-int64(CountPages(o.read)))
	if _, length := o.extent(); worked {
		f.Source.read.Add(length)
		f.latencies.add(latency)
		l.depth.note(latency, !l.depth.allows(l.ordered), now)
	} else {
		f.lanes[unreadable].reads = append(f.lanes[unreadable].reads, o.read)
		l.depth.reads, latency = max(l.depth.reads/2, shallowestQueue), max(latency, slowMargin)
	}
	l.ordered--
	l.heardAt, l.restsTo = now, now.Add(l.depth.rest(latency))
	f.changed.Tell()
}

// addTo needs the lock.
func (f *Fill) addTo(to access, reads ...read) {
	f.lanes[to].reads = append(f.lanes[to].reads, reads...)
	if to == unreadable {
		for _, r := range reads {
			f.left.Add(-int64(CountPages(r)))
		}
	}
	f.changed.Tell()
}

// giveUpReading leaves every read that has not been ordered to the wire. It needs the lock.
func (f *Fill) giveUpReading() {
	for _, reads := range f.unopened {
		f.addTo(unreadable, reads...)
	}
	f.addTo(unreadable, slices.Concat(f.lanes[shared].reads, f.lanes[local].reads)...)
	f.unopened, f.lanes[shared].reads, f.lanes[local].reads = nil, nil, nil
}

// Claim takes about so many pages for the wire, from the reads that the storage would reach last.
// They are in no order. It returns none once the wire has met the storage.
func (f *Fill) Claim(pages int) (notes []Note) {
	<-f.planned
	f.mu.Lock()
	defer f.mu.Unlock()
	fromBack := func(reads []read) []read {
		for ; len(reads) > 0 && pages > 0; reads = reads[:len(reads)-1] {
			last := reads[len(reads)-1]
			notes, pages = append(notes, last...), pages-CountPages(last)
		}
		return reads
	}
	f.lanes[unreadable].reads = fromBack(f.lanes[unreadable].reads)
	uncounted := len(notes)
	for disk, reads := range f.unopened {
		f.unopened[disk] = fromBack(reads)
	}
	f.lanes[shared].reads = fromBack(f.lanes[shared].reads)
	f.lanes[local].reads = fromBack(f.lanes[local].reads)
	f.left.Add(-int64(CountPages(notes[uncounted:])))
	return notes
}

// Stop returns once the destination will store no more pages, and landed has had all that it has stored.
// That takes one round trip, however the storage fares. After an error the destination may hold pages of which nothing is known.
func (f *Fill) Stop() error {
	f.mu.Lock()
	f.stopped = true
	f.changed.Tell()
	connected := f.orders != nil
	if connected {
		f.orders.post(message{kind: stopping})
	}
	f.mu.Unlock()
	if connected {
		<-f.answered
	}
	f.left.Store(0)
	return f.broken
}

// Bequeath follows Stop, and gives the destination notes for the VM's next move. They must be in order.
// It calls pace before it sends so many bytes. Only that next move's speed depends on it.
func (f *Fill) Bequeath(notes []Note, pace func(bytes int) error) {
	conn, err := f.connect()
	send := func(m message) {
		text := m.append(nil)
		if err == nil {
			err = pace(len(text))
		}
		if err == nil {
			_, err = conn.Write(text)
		}
		if err == nil {
			err = conn.Flush()
			f.wire.Add(int64(len(text)))
		}
	}
	if f.orders == nil {
		send(message{kind: stopping})
	} else {
		f.orders.close()
	}
	for some := range slices.Chunk(notes, notesPerMessage) {
		send(message{kind: inheriting, body: encodeNotes(some)})
	}
	if send(message{kind: inheriting}); err == nil {
		defer time.AfterFunc(longestHangUp, f.cancel).Stop()
		_, _ = io.Copy(io.Discard, io.LimitReader(conn, longestBody)) // the destination hangs up once it has them
	}
}

// Close hangs up, and returns once landed will not be called again.
func (f *Fill) Close() {
	f.cancel()
	f.working.Wait()
	if f.orders != nil {
		f.orders.close()
	}
	f.left.Store(0)
}
