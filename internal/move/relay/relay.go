package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Source is one migration of the source's QEMU. Closing its stream ends every wait of its Relay.
type Source struct {
	Stream io.ReadWriteCloser

	// SetBuffer sets how many bytes QEMU can write before it has to wait for a read.
	SetBuffer func(size int) error

	// Leave is permission to pause, which the relay gives with the message switchover-ack.
	// TakesLeave means that QEMU understands that message, and NeedsLeave means that QEMU does not
	// pause without it.
	TakesLeave, NeedsLeave bool

	// ReadRate is the highest rate at which the caller will read the stream once QEMU may pause.
	ReadRate fleet.Rate

	// NoteOwnStop is called once the stream shows that the migration has stopped the guest, before it may complete.
	NoteOwnStop func() error

	// Stopped is as in a StopWitness.
	Stopped string
}

// A Destination is what the destination's QEMU has been given. It outlasts the source's migrations.
type Destination struct {
	memory   []Block
	preamble *Preamble
	hasher   *keyed.Hasher
	others   map[int]uint64 // the hash of each page that is not the guest's memory, by its place in a pass
}

// NewDestination takes the blocks of the guest's memory, in the order in which their pages are to be numbered.
func NewDestination(memory []Block, key keyed.Key) *Destination {
	return &Destination{memory: memory, hasher: key.Hasher(), others: map[int]uint64{}}
}

// A Relay reads one migration's stream, as far as it is asked to. It is safe for concurrent use.
//
// QEMU starts to log writes to a page before it sends the page. So a caller that reads a page after
// Take has named it misses no write: either the read sees the write, or Take names the page again.
//
// The relay holds QEMU just short of the end of its first pass until Advance is called. QEMU does
// not pause a running guest before AllowPause. After AllowPause, it pauses only during Advance or a
// moment later.
type Relay struct {
	source      Source
	destination *Destination
	parser      *parser
	blocks      []blockState
	total       int // pages in all blocks

	// The goroutine that parses holds mu, except while it waits.
	mu      sync.Mutex
	changed *sync.Cond
	waiting bool // it may not read on, and has read all that it may

	place       int  // in its pass, of the page after the latest
	firstPass   bool // has yet to end
	inPass      int  // pages so far
	shortPasses bool // so QEMU must not run many of them ahead
	braked      int  // bytes read since the brake began
	buffer      int  // of QEMU's socket

	inFirstPhase bool        // the relay reads without being asked
	credit       int         // pages that Advance has yet to read
	advanced     fleet.Bytes // of the stream, during that Advance
	passes       int         // that have ended, likewise
	allowed      bool
	draining     bool

	takenAt int // the place at the last Take
	written []memory.Span
	others  []byte         // records
	untaken map[int]uint64 // their hashes
	paused  bool           // QEMU has begun its last section
	logged  bool           // and has ended it
	saved   []byte         // the start of the device state, and at first only room for that
	devices []byte
	err     error
}

type blockState struct {
	place int // of its first page, in a pass
	first int // the number of that page in the guest's memory, or -1
	named int // how many of its pages the first pass has come past
}

// New returns a relay that has read nothing yet.
func New(source Source, to *Destination) *Relay {
	r := &Relay{source: source, destination: to, untaken: map[int]uint64{}, firstPass: true, inFirstPhase: true}
	r.saved = make([]byte, usualDevices)
	clear(r.saved[:usualDevices/2]) // its page faults must not come in the pause
	r.saved = r.saved[:0]
	r.changed, r.parser = sync.NewCond(&r.mu), newParser(readerFunc(r.read))
	return r
}

// Open reads the stream's preamble, and begins to read its first pass.
func (r *Relay) Open() (Preamble, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.open(); err != nil {
		r.err = cmp.Or(r.err, err)
		return Preamble{}, r.err
	}
	go r.run()
	return r.parser.Preamble, nil
}

func (r *Relay) open() error {
	if err := r.parser.readPreamble(); err != nil {
		return err
	}
	to := r.destination
	if to.preamble = cmp.Or(to.preamble, new(r.parser.Preamble)); !to.preamble.Equal(r.parser.Preamble) {
		return errors.New("the domain's blocks of memory have changed since its destination's QEMU was started")
	}
	for _, block := range r.parser.Blocks {
		r.blocks = append(r.blocks, blockState{place: r.total, first: -1})
		r.total += block.Pages()
	}
	first := 0
	for _, block := range to.memory {
		i := slices.Index(r.parser.Blocks, block)
		if i < 0 {
			return fmt.Errorf("%w: it lacks the block %q of %v", ErrUnknown, block.Name, block.Size)
		}
		r.blocks[i].first = first
		first += block.Pages()
	}
	return nil
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(into []byte) (int, error) { return f(into) }

func (r *Relay) run() {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.changed.Broadcast()
	for p := r.parser; !r.paused && p.err == nil; {
		if r.paused = p.beginSection(); r.paused && r.source.NeedsLeave && !r.allowed {
			r.paused, p.err = false, fmt.Errorf("%w: something else has stopped the guest", ErrBroken) // and QEMU then needs no leave
		}
		empty := true
		p.readRecords(func(block, index int, data []byte) {
			empty = false
			r.notePage(block, index, data)
		})
		if !r.paused {
			p.readFooter()
		}
		if p.err == nil && (r.paused || empty && !r.inFirstPhase) {
			r.endPass()
		}
	}
	r.logged = r.parser.err == nil
	r.changed.Broadcast()
	r.parser.readFooter() // which QEMU sends only with its first devices
	devices := r.parser.readDevices(r.saved, func(sure []byte) {
		r.saved = sure
		r.changed.Broadcast()
	})
	if r.err = cmp.Or(r.err, r.parser.err); r.err == nil {
		r.err = r.complete(devices)
	}
	r.devices = devices
}

// complete checks that the migration has stopped the guest itself, and tells QEMU that the
// migration has succeeded. Call it only with the whole device state, because QEMU closes its stream
// when it is told.
func (r *Relay) complete(devices []byte) error {
	witness := StopWitness{Stopped: r.source.Stopped}
	witness.See(devices)
	if err := witness.Vouch(r.source.NoteOwnStop); err != nil || !r.parser.returnPath {
		return err
	}
	return r.answer(loadedWell)
}

func (r *Relay) answer(message string) error {
	if _, err := io.WriteString(r.source.Stream, message); err != nil {
		return fmt.Errorf("%w: %w", ErrBroken, err)
	}
	return nil
}

func (r *Relay) notePage(block, index int, data []byte) {
	b := &r.blocks[block]
	if b.place+index < r.place {
		r.endPass()
	}
	r.place, r.credit = b.place+index+1, r.credit-1
	r.inPass++
	r.shortPasses = r.shortPasses && r.inPass < longPass
	switch {
	case b.first < 0:
		r.keepPage(block, index, data)
	case r.firstPass: // which leaves out the pages that a balloon has called free
		r.noteWritten(memory.Span{First: b.first + b.named, End: b.first + index + 1})
		b.named = index + 1
	default:
		r.noteWritten(memory.Span{First: b.first + index, End: b.first + index + 1})
	}
	if r.place == r.total {
		r.endPass()
		r.place = 0
	}
}

func (r *Relay) noteWritten(span memory.Span) {
	if last := len(r.written) - 1; last >= 0 && r.written[last].End == span.First {
		r.written[last].End = span.End
	} else if span.Len() > 0 {
		r.written = append(r.written, span)
	}
}

// noteUnnamed marks as written all the pages that the first pass has not reached.
func (r *Relay) noteUnnamed() {
	for i, b := range r.blocks {
		if b.first >= 0 && r.firstPass {
			r.noteWritten(memory.Span{First: b.first + b.named, End: b.first + r.parser.Blocks[i].Pages()})
		}
	}
}

// keepPage queues a page that is not the guest's memory for the destination, unless the destination
// already has it. It queues pages of zeros too, because a new QEMU has filled its ROMs.
func (r *Relay) keepPage(block, index int, data []byte) {
	place, hash := r.blocks[block].place+index, uint64(0)
	if data != nil {
		hash = r.destination.hasher.Hash(uint64(place), data)
	}
	held, known := r.untaken[place]
	if !known {
		held, known = r.destination.others[place]
	}
	if !known || held != hash {
		r.untaken[place] = hash
		r.others = AppendPage(r.others, r.parser.Blocks[block].Name, index, data)
	}
}

func (r *Relay) endPass() {
	r.noteUnnamed()
	r.firstPass, r.inFirstPhase, r.credit = false, false, 0
	r.passes++
	r.shortPasses, r.inPass = r.shortPasses || r.inPass < shortPass, 0
}

// read gives the parser more of the stream, and is where the relay holds QEMU back. The parser
// calls it after dealing with every whole record that it has.
func (r *Relay) read(into []byte) (n int, err error) {
	buffer, rests := lastBuffer, false
	if r.inFirstPhase && !r.paused && !r.draining {
		buffer, rests = r.approachHold()
	} else if r.shortPasses {
		buffer = shortPassBuffer
	}
	if rests {
		if !r.source.NeedsLeave && r.source.ReadRate < nearMemorysRate {
			r.unlocked(func() { time.Sleep(rateWindow) })
		}
		if r.braked > 0 {
			r.inFirstPhase, buffer = false, lastBuffer
			r.noteUnnamed() // so that they cross the link before the move's turn
		}
	}
	for !r.mayRead() {
		r.waiting = true
		r.changed.Broadcast()
		r.changed.Wait()
	}
	if r.waiting = false; r.err != nil {
		return 0, r.err
	}
	if r.paused || r.draining {
		buffer = widestBuffer
	}
	if buffer != r.buffer && r.total > 0 { // before the preamble, QEMU may not have its socket yet
		if err := r.source.SetBuffer(buffer); err != nil {
			return 0, err
		}
		r.buffer = buffer
	}
	if r.isWorthTaking() {
		r.changed.Broadcast()
	}
	r.unlocked(func() { n, err = r.source.Stream.Read(into[:min(len(into), buffer)]) })
	if r.err != nil { // another relay may have the destination by now
		return 0, r.err
	}
	if r.advanced += fleet.Bytes(n); rests || r.braked > 0 {
		r.braked += n
	}
	return n, err
}

func (r *Relay) isWorthTaking() bool {
	return r.place-r.takenAt >= takenAtOnce || len(r.others) >= maxUntaken
}

func (r *Relay) mayRead() bool {
	return r.err != nil || r.paused || r.draining || (r.inFirstPhase || r.credit > 0) && len(r.others) < maxUntaken
}

// approachHold returns the size for the next read and for QEMU's socket buffer. The size shrinks
// near the point at which the relay holds QEMU, so that QEMU cannot get past that point even if all
// its next pages are zeros.
//
// QEMU decides when to pause from its stream's measured rate, which must therefore be below the
// speed of memory. So the relay rests once, lets QEMU measure the lower rate, and rests again
// before it holds.
func (r *Relay) approachHold() (buffer int, rests bool) {
	const buffersAhead = 4 // the brake reads two, and a socket takes up to half more than its size
	narrowest := min(max(r.total/heldShare*smallestRecord/buffersAhead, narrowestBuffer), widestHeldBuffer)
	room := r.total - r.place - heldPages
	left := room - buffersAhead*narrowest/smallestRecord
	for buffer = widestBuffer; buffer > narrowest && buffersAhead*buffer/smallestRecord > room; {
		buffer = max(buffer*3/4, narrowest)
	}
	beginsBrake := r.total > 0 && r.braked == 0 && left <= brakePages
	if beginsBrake || r.braked > 0 && (left <= 0 || r.braked >= brakeBytes) {
		rests = true
	}
	return buffer, rests
}

func (r *Relay) unlocked(wait func()) {
	r.mu.Unlock()
	defer r.mu.Lock()
	wait()
}

// await returns the stream's error, unless a condition holds first. The caller holds the lock.
func (r *Relay) await(met func() bool) error {
	r.changed.Broadcast()
	for r.err == nil && !met() {
		r.changed.Wait()
	}
	return r.err
}

// AwaitFirstPass waits until there is something to Take. done reports that the relay will read no
// more of the first pass until Advance is called.
func (r *Relay) AwaitFirstPass() (done bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	err = r.await(func() bool { return !r.inFirstPhase || r.isWorthTaking() })
	return !r.inFirstPhase, err
}

// AllowPause lets QEMU pause the guest once the rest fits in its downtime.
func (r *Relay) AllowPause() (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.source.TakesLeave && !r.allowed && !r.paused {
		err = r.answer(switchoverAck)
	}
	r.allowed = true
	return err
}

// MayPause reports whether an Advance could end in a pause.
func (r *Relay) MayPause() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.allowed || !r.source.NeedsLeave
}

// Advance reads about the given number of pages, and stops early at the end of a pass. Zero means
// no limit. Before AllowPause, it reads nothing from a QEMU that could pause without leave.
func (r *Relay) Advance(pages int) (read fleet.Bytes, passesEnded int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.allowed && !r.source.NeedsLeave {
		return 0, 0, r.err
	}
	if r.firstPass && pages > 0 { // whose rest has crossed the link already
		pages = max(pages, takenAtOnce)
	}
	r.credit, r.advanced, r.passes, r.waiting = cmp.Or(pages, math.MaxInt), 0, 0, false
	err = r.await(func() bool { return r.waiting || r.paused || r.draining })
	return r.advanced, r.passes, err
}

// HasYetToPass reports whether the relay is still reading the first pass by itself, and has not yet
// reached the given page.
func (r *Relay) HasYetToPass(pages int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err == nil && r.inFirstPhase && !r.waiting && r.place < pages
}

// MayHaveSynced reports whether QEMU may have cleared its dirty log a second time before it sent
// the latest page.
func (r *Relay) MayHaveSynced() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.firstPass || r.total-r.place <= heldPages
}

// Drain reads the rest of the stream, because the guest is known to be paused.
func (r *Relay) Drain() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.draining = true
	r.changed.Broadcast()
}

// Paused reports whether the stream shows that the guest is paused, or Drain has been called.
func (r *Relay) Paused() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.paused || r.draining
}

// AwaitLastPage waits until the stream has named the paused guest's last page. The next Take then
// covers every remaining write.
func (r *Relay) AwaitLastPage() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.await(func() bool { return r.logged })
}

// Devices waits for the device state, which ends the destination's stream, and returns it.
func (r *Relay) Devices() ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.await(func() bool { return r.devices != nil })
	return r.devices, err
}

// DevicesSoFar waits until QEMU has saved at least so much of the device state, and returns all that it has.
// No QEMU can finish its load with that alone. It returns nil once Devices need not wait.
func (r *Relay) DevicesSoFar(least int) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.await(func() bool { return r.devices != nil || len(r.saved) >= least }) != nil || r.devices != nil {
		return nil
	}
	return r.saved
}

// Take returns the pages of the guest's memory that the stream has named since the last call, in order. It
// also returns more of the destination's stream, which must be delivered even if this migration fails.
func (r *Relay) Take() (written []memory.Span, stream []byte) {
	r.mu.Lock()
	named, others := r.written, r.others
	r.written, r.others, r.takenAt = nil, nil, r.place
	maps.Copy(r.destination.others, r.untaken)
	clear(r.untaken)
	r.changed.Broadcast()
	r.mu.Unlock()

	slices.SortFunc(named, func(a, b memory.Span) int { return cmp.Compare(a.First, b.First) })
	written = named[:0]
	for _, span := range named {
		if last := len(written) - 1; last >= 0 && span.First <= written[last].End {
			written[last].End = max(written[last].End, span.End)
		} else {
			written = append(written, span)
		}
	}
	if len(others) > 0 {
		stream = r.parser.Wrap(others)
	}
	return written, stream
}

// Fail ends the relay and closes its stream. Every wait then returns the first error.
func (r *Relay) Fail(err error) {
	r.mu.Lock()
	r.err = cmp.Or(r.err, err)
	r.changed.Broadcast()
	r.mu.Unlock()
	r.source.Stream.Close()
}
