package forwarder

import "time"

// A waitMeter works out how long frames wait in a queue, from readings of two counters: the frames
// that the queue was given, and those that were taken from it. It does no I/O and reads no clock.
//
// The second counter may run ahead, since the kernel cuts a large frame into several, and the host
// sends the guest some frames of its own. The meter then understates a wait, and never invents one.
type waitMeter struct {
	excess   int64     // of the frames taken over the frames given, when the queue is empty
	lead     int64     // of the frames taken, at the last reading
	arrivals []arrival // the last reading whose frames have all been taken, and the later ones
	longest  time.Duration
}

// An arrival says that the count of frames given reached a number between two times.
type arrival struct {
	given     int64
	after, by time.Time
}

func newWaitMeter(now time.Time, given, taken, waiting int64) waitMeter {
	return waitMeter{excess: taken - given + waiting, lead: taken - given, arrivals: []arrival{{given: given - waiting}, {given, now, now}}}
}

// observe updates the meter with a reading of both counters, and returns how many of the frames
// given have been taken. The caller read taken first, at the time now, and then latest.
func (m *waitMeter) observe(latest arrival, taken int64, now time.Time) (served int64) {
	given := latest.given
	// A frame is counted as given just after it is queued, so it can be counted as taken first. A
	// lead therefore counts as excess only if two readings in a row show it.
	m.excess, m.lead = max(m.excess, min(m.lead, taken-given)), taken-given
	served = taken - m.excess
	if last := &m.arrivals[len(m.arrivals)-1]; given > last.given && len(m.arrivals) < maxArrivals {
		m.arrivals = append(m.arrivals, latest)
	} else if given > last.given {
		*last = latest
	}
	for len(m.arrivals) > 1 && m.arrivals[1].given <= served {
		m.arrivals = m.arrivals[1:]
	}
	if len(m.arrivals) > 1 {
		before, oldest := m.arrivals[0], m.arrivals[1]
		along := float64(max(served-before.given, 0)+1) / float64(oldest.given-before.given)
		came := oldest.after.Add(time.Duration(along * float64(oldest.by.Sub(oldest.after))))
		m.longest = max(m.longest, now.Sub(came))
	}
	return served
}
