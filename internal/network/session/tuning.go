package session

import "time"

// Forwarding does not depend on sessions, so these numbers decide only how soon a
// session is replaced. Those without a measurement are guesses that have held up
// in the lab.
const (
	// Hold is how long a peer may be silent, or refuse to read, unless the local
	// Speaker says otherwise.
	Hold = 9 * time.Second

	// connectTimeout is short because a SYN that is lost in a partition is repeated
	// ever more slowly, and a new attempt is not.
	connectTimeout = 250 * time.Millisecond

	// A Redialer keeps one attempt going for this long. With a longer round trip no session would last.
	patientConnectTimeout = idleUnacknowledgedTimeout

	// A host whose routes go unacknowledged for this long opens a new session. One that has
	// sent only a keepalive waits longer, so that a queue does not make every host reconnect.
	unacknowledgedTimeout     = 500 * time.Millisecond
	idleUnacknowledgedTimeout = 3 * time.Second

	// notificationTimeout bounds the attempt to tell a peer why its session ends.
	notificationTimeout = 100 * time.Millisecond

	// By default one lost packet holds a route up for 200ms, and a partition for as
	// long again after it has healed. Linux allows no lower maximum than this one.
	minRetransmitTimeout = 50 * time.Millisecond
	maxRetransmitTimeout = time.Second

	// sendBuffer is what the kernel holds for one peer, before it doubles the figure.
	// A fresh route waits behind no more of a table download than this, and a peer
	// that stops reading pins no more. It still fills 1Gb/s at a round trip of 1ms.
	sendBuffer = 128 << 10
)

// With these knocks, missed routes arrived 7 to 305ms after a partition had healed.
// TCP alone can take a second. See journal/catching-up.md.
const (
	// KnockEvery is how often to knock.
	KnockEvery = 100 * time.Millisecond

	// A reflector knocks once TCP has retransmitted so often, and backed off so far.
	retransmitsBeforeKnock = 2
	backoffBeforeKnock     = 2 * KnockEvery

	// An endpoint obeys a knock only if its session has received nothing for this long.
	quietBeforeReconnect = 4 * KnockEvery
)
