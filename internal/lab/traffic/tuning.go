package traffic

import "time"

// How often a VM is probed is part of what silence means (docs/scenarios.md).
const (
	// tick is how often a client sends, and so how often a moving VM is probed.
	tick = time.Millisecond

	// Any other VM is probed every maxProbeInterval, or more often if that would give
	// fewer than probesPerMaxSilence probes in its max_silence.
	maxProbeInterval    = 10 * time.Millisecond
	probesPerMaxSilence = 5

	// watchedAfterMove is how long after a move its VM is still probed at every tick: a
	// second, and a little more so that the second's last gap is a true one.
	watchedAfterMove = time.Second + 20*time.Millisecond
)

// These follow from the size of a rack's drain.
const (
	// vmsPerProber keeps a prober's one thread mostly idle. Were all its VMs to
	// move at once, it would send 64,000 requests a second.
	vmsPerProber = 64

	// maxNotices is room for every VM of a rack to begin and end within a tick.
	// Past it, the lab waits.
	maxNotices = 4096

	// socketBuffer holds a second of replies at 20,000 a second, so that a client
	// that is held up loses none, and blames no move for it.
	socketBuffer = 32 << 20
)

// These are guesses.
const (
	// batchSize is the most packets that one system call carries.
	batchSize = 64

	// maxCatchUp bounds what a client that was held up sends at once. Any older
	// requests are never sent.
	maxCatchUp = 50 * time.Millisecond

	// firstAnswerTimeout is how long a client waits for all its VMs to answer once.
	// Linux may be booting in them, under emulation.
	firstAnswerTimeout      = 3 * time.Minute
	firstAnswerPollInterval = 10 * time.Millisecond

	// A client that has stopped sending still listens for one lastAnswerPollInterval,
	// and up to lastAnswerTimeout for a VM that is behind with its answers.
	lastAnswerTimeout      = 3 * time.Second
	lastAnswerPollInterval = 250 * time.Millisecond
)
