package endpoint

import "time"

// No promise about safety depends on these numbers, and all are guesses that have
// held up in the lab.
const (
	// The time between attempts to connect doubles from firstRetry to lastRetry. Half
	// of it is random, because thousands of endpoints lose a reflector at one moment.
	firstRetry = 50 * time.Millisecond
	lastRetry  = 300 * time.Millisecond

	// An attempt that reaches the reflector costs it a handshake. If such attempts keep
	// failing, the time between them doubles up to lastUnservedRetry.
	lastUnservedRetry = 5 * time.Second

	// firstChoiceWait is how long an empty table waits for its first choice of reflector,
	// if that one accepts connections and does not serve yet. Two reflectors that started
	// together were ready 0.4s apart, and took 4s more to shake hands with 4,000 hosts.
	firstChoiceWait = 5 * time.Second

	// FillTime is how long an empty table may take to fill before something must be wrong.
	FillTime = 2 * firstChoiceWait

	// plainHold is BGP's usual hold time. Reflectors that are not Ferry's need it when
	// they are busy.
	plainHold = 180 * time.Second

	// maxBucketsListed bounds an answer to an audit at about 150kB. An endpoint that
	// differs in more buckets than this is still repaired in all of them.
	maxBucketsListed = 32
)
