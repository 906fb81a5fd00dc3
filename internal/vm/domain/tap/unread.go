package tap

import "slices"

// Unread is the frames that a stopped guest has not received. Each flow's are in the order of the fields.
type Unread struct {
	Dropped []Frame // QEMU has read them, and thrown them away
	Kept    []Frame // QEMU has read them, and would give them to a guest that ran on
	Waiting []Frame
}

// All returns what a guest lacks on its next host.
func (u Unread) All() []Frame { return slices.Concat(u.Dropped, u.Kept, u.Waiting) }

// IfResumed returns what a guest lacks if it runs on in the same QEMU.
func (u Unread) IfResumed() []Frame { return slices.Concat(u.Dropped, u.Waiting) }

// Take empties the queues of a guest that has stopped. The first time, and after Watch, it also finds the frames
// that are not there. For that the TAP must have been fed decoys since the stop.
func (b *Backlog) Take() Unread {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.takeUnread()
}

// takeUnread needs the lock.
func (b *Backlog) takeUnread() Unread {
	unread := b.takeFromQueues()
	unread.Waiting = append(b.spillway.takeHeld(), unread.Waiting...)
	return unread
}

// takeFromQueues gives a full queue room before its capture ends, so that no frame misses both.
func (b *Backlog) takeFromQueues() Unread {
	if len(b.captures) == 0 {
		return Unread{Waiting: withoutDecoys(slices.Concat(b.readQueues()...))}
	}
	counts := make([]int, len(b.reads))
	for i, watcher := range b.reads {
		counts[i] = max(watcher.readsSinceStop(), 1)
	}
	early := b.readQueues()
	histories := b.endCaptures()
	late := b.readQueues()
	waiting := make([][]Frame, len(early))
	for i := range waiting {
		waiting[i] = slices.Concat(early[i], late[i])
	}
	unread := findUnread(histories, waiting, counts, b.keptByQEMU())
	if !b.isShort() || !slices.ContainsFunc(early, func(queue []Frame) bool { return len(queue) >= b.room/2 }) {
		unread.Waiting = nil // no queue was full, so they are still on their way into one
	}
	unread.Waiting = withoutDecoys(slices.Concat(slices.Concat(early...), unread.Waiting, slices.Concat(late...)))
	return unread
}

// findUnread returns the frames of the histories that the guest has not had, and that do not wait in a queue. A queue
// is read in order, so those that QEMU has swallowed are the last before those that wait. counts says how many,
// in the order of waiting. Its Waiting is the later ones, for which a queue had no room.
func findUnread(histories, waiting [][]Frame, counts []int, kept int) (found Unread) {
	queued, queueOf := map[string]int{}, map[string]int{}
	for queue, frames := range waiting {
		for _, frame := range frames {
			queued[string(frame.contents())]++
			queueOf[string(frame.contents())] = queue
		}
	}
	isQueued := func(frame Frame) bool {
		queued[string(frame.contents())]--
		return queued[string(frame.contents())] >= 0
	}
	for _, history := range histories {
		lastDecoy := lastDecoyIn(history)
		if lastDecoy < 0 {
			continue // the guest does not use the queue, or its history has a gap
		}
		// The kernel numbers the queues in its own way. One of several gets so many decoys that its last still waits.
		count := counts[queueOf[string(history[lastDecoy].contents())]]

		// What came after the decoy was never read, since the decoy came after the stop.
		for _, frame := range history[lastDecoy+1:] {
			if !isQueued(frame) {
				found.Waiting = append(found.Waiting, frame)
			}
		}
		var swallowed []Frame
		for _, frame := range slices.Backward(history[:lastDecoy+1]) {
			if isQueued(frame) {
				continue
			}
			if len(swallowed) == count {
				break
			}
			swallowed = slices.Insert(swallowed, 0, frame)
		}
		dropped := max(len(swallowed)-kept, 0)
		found.Dropped, found.Kept = append(found.Dropped, swallowed[:dropped]...), append(found.Kept, swallowed[dropped:]...)
	}
	found.Dropped, found.Kept = withoutDecoys(found.Dropped), withoutDecoys(found.Kept)
	return found
}
