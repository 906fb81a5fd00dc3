package reflector

import "time"

// A roundTrip is how long an acknowledgement takes when nothing waits on the reflector's own link.
// Distance, busy hosts and queues on the way back all add to it, and sending less would not shorten it.
type roundTrip struct {
	base time.Duration

	// The latest write that entered an empty window, until something arrives.
	first interface{ Delivered() bool }
	began time.Time
}

func (r *roundTrip) begin(first interface{ Delivered() bool }, at time.Time) {
	r.first, r.began = first, at
}

// end takes in writes that had not arrived at the look before. The newest of them is age old.
// Only the write that entered an empty window can raise the base, since any other may have queued.
func (r *roundTrip) end(lookedBefore time.Time, age time.Duration) {
	if r.first != nil && r.first.Delivered() {
		r.base = max(r.base, lookedBefore.Sub(r.began))
	}
	r.first = nil
	r.base = min(r.base, age)
}
