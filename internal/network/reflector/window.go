package reflector

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A window is the congestion control that TCP cannot give a reflector. Each of its
// thousands of connections sends one packet at a time, so none of them ever slows down,
// while together they overflow the link. Packets are then lost and sent again, and sessions
// time out.
//
// A window keeps the queue in the network to a few tens of milliseconds. What has to wait does so in
// the log, where it joins later updates in one packet.
type window struct {
	inFlight []write // oldest first
	speed    speedometer
	limit    provenLimit
	trip     roundTrip
	batches  batchMeter
	arrived  []write // within the last targetQueue, by when that was noticed

	inFlightBytes, arrivedBytes fleet.Bytes
	peak, lastPeak              fleet.Bytes // of arrivedBytes, since the window was last empty and in the run before
	backlog                     fleet.Bytes // backlogAt the last write
	lastQueued                  time.Time   // when writes last arrived with a long queue behind them
	lastWrite                   time.Time
	lastProgress                time.Time
	lastLook                    time.Time // at the writes in flight, which takes a system call for each
}

// A write is what one peer was sent at once.
type write struct {
	to    interface{ Delivered() bool }
	bytes fleet.Bytes
	at    time.Time
	took  time.Duration // to make, as far as is known

	isDownload bool // or, in a sum, includes one
}

// A download is a write of the table, and not of a sweep.
type download interface{ isDownload() }

// add takes in a write by when it began. Its worker may have been held up since, and a write
// that was put behind later ones would vouch for all of them as soon as it had arrived.
func (w *window) add(to interface{ Delivered() bool }, bytes fleet.Bytes, began time.Time) {
	if len(w.inFlight) == 0 {
		w.trip.begin(to, began)
		w.peak, w.lastPeak = 0, w.peak
	}
	place := len(w.inFlight)
	for place > 0 && w.inFlight[place-1].at.After(began) {
		place--
	}
	took := min(max(began.Sub(w.lastWrite), 0), maxWriteTime)
	_, isDownload := to.(download)
	w.inFlight = slices.Insert(w.inFlight, place, write{to, bytes, began, took, isDownload})
	w.inFlightBytes += bytes
	w.backlog = min(w.backlogAt(began)+bytes, w.inFlightBytes)
	if began.After(w.lastWrite) {
		w.lastWrite, w.lastProgress = began, began
	}
}

// hasRoom reports whether another write may follow those in flight.
func (w *window) hasRoom(now time.Time) bool {
	w.forgetArrivals(now)
	if w.isFull(now) || now.Sub(w.lastWrite) > targetQueue {
		w.look(now)
	}
	return !w.isFull(now)
}

func (w *window) forgetArrivals(now time.Time) {
	for len(w.arrived) > 0 && now.Sub(w.arrived[0].at) > targetQueue {
		w.arrivedBytes -= w.arrived[0].bytes
		w.arrived = w.arrived[1:]
	}
}

// hasTail reports whether enough is still on its way to say anything about the link.
func (w *window) hasTail(now time.Time) bool {
	w.forgetArrivals(now)
	w.look(now)
	return len(w.inFlight) >= minWindowWrites
}

// isFull lets what the link carries in one round trip be in flight on top of the queue, provided that
// it is sent no faster than the link carries it.
func (w *window) isFull(now time.Time) bool {
	headroom := maxHeadroom
	if speed := w.speed.rate(); speed > 0 {
		headroom = min(speed.In(headroomTime), maxHeadroom)
	}
	if w.backlogAt(now) < headroom {
		headroom += w.seenSpeed().In(w.trip.base)
	}
	return len(w.inFlight) >= minWindowWrites && w.inFlightBytes >= w.arrivedBytes+headroom
}

// seenSpeed is the link's speed, as far as the latest acknowledgements have borne it out.
func (w *window) seenSpeed() fleet.Rate {
	return min(w.speed.rate(), fleet.Rate(float64(max(w.peak, w.lastPeak))/targetQueue.Seconds()))
}

// backlogAt is what would wait in the link's queue, if the link worked at its measured speed.
func (w *window) backlogAt(now time.Time) fleet.Bytes {
	return max(w.backlog-w.speed.rate().In(max(now.Sub(w.lastWrite), 0)), 0)
}

// look takes the writes that have arrived out of the window. If none does for a long while,
// their peers may be gone, or the acknowledgements may be queued on the way back. So only a few
// more writes are tried, and the first that is acknowledged vouches for the rest.
func (w *window) look(now time.Time) {
	if now.Sub(w.lastLook) < windowPoll/4 || len(w.inFlight) == 0 {
		return
	}
	looked := w.lastLook
	w.lastLook = now
	arrived := w.countArrived()
	switch {
	case arrived > 0:
		w.trip.end(looked, now.Sub(w.inFlight[arrived-1].at))
		w.measure(w.retire(arrived, now), arrived, now)
		w.peak = max(w.peak, w.arrivedBytes)
	case now.Sub(w.lastProgress) > w.trip.base+windowTimeout:
		w.retire(min(len(w.inFlight), writesPerTimeout), now)
	}
}

// measure takes in writes that have just been found to have arrived.
func (w *window) measure(arrived write, writes int, now time.Time) {
	queued := len(w.inFlight) >= minWindowWrites/2 && now.Sub(w.inFlight[0].at) >= w.trip.base+minQueue
	if queued {
		arrived.took = min(now.Sub(w.inFlight[0].at)-w.trip.base, now.Sub(w.speed.at))
	}
	if queued && now.Sub(w.inFlight[0].at) >= w.trip.base+longQueue {
		w.lastQueued = now
	}
	w.speed.add(arrived.bytes, arrived.took, queued, now)
	if !arrived.isDownload { // which is so large that a far slower link would carry a route in the same time
		w.batches.add(arrived.bytes, writes, w.speed.rate(), now)
	}
	w.limit.add(arrived.bytes, arrived.took, queued, now)
}

// pace is how many moves a second the link can tell so many peers of.
func (w *window) pace(peers int, now time.Time) float64 {
	speed := w.speed.rate()
	if peers >= manyPeers {
		speed = w.batches.rate(speed)
	}
	pace := movesPerSecond(speed, peers)
	if proven := movesPerSecond(w.limit.rate(now), peers); proven > 0 && proven < veryLowPace {
		return min(pace, proven)
	}
	return pace
}

// countArrived is how many of the writes in flight have left the link. The link keeps their
// order, so one acknowledgement vouches for all the writes before it, whatever became of
// their peers.
func (w *window) countArrived() int {
	for i, write := range slices.Backward(w.inFlight) {
		if write.to.Delivered() {
			return i + 1
		}
	}
	return 0
}

// retire takes the oldest writes out of the window, and returns their sum.
func (w *window) retire(writes int, now time.Time) write {
	sum := write{at: now}
	for _, write := range w.inFlight[:writes] {
		sum.bytes += write.bytes
		sum.took += write.took
		sum.isDownload = sum.isDownload || write.isDownload
	}
	w.inFlight = slices.Delete(w.inFlight, 0, writes)
	w.inFlightBytes -= sum.bytes
	w.arrived = append(w.arrived, sum)
	w.arrivedBytes += sum.bytes
	w.lastProgress = now
	return sum
}
