package tap

import "time"

const (
	// queueFrames is how many frames wait for a paused guest, as in the TAP of one of Ferry's own.
	queueFrames = 16384

	// largestUncut is the size from which the kernel cuts a frame into segments before it queues that. So a full
	// queue holds 64 MiB, or as many frames of a larger MTU. Frames of 64 KiB would make that 1 GiB.
	largestUncut = 4 << 10

	// decoysPerQueue makes it all but certain that each of a TAP's queues, which are chosen by a hash, gets
	// one: a queue gets none once in ten million times.
	decoysPerQueue = 16

	// maxFrame holds a frame of 64 KiB that has yet to be cut into segments, with its headers.
	maxFrame = 66 << 10

	// maxHistory must hold all that arrives in a pause: 50 ms at 10 Gb/s. If it does not, one frame may be lost.
	maxHistory = 64 << 20

	// readLogSize holds QEMU's last 2,700 reads of a queue, which is more than fill a guest's ring.
	readLogSize = 256 << 10

	// captureBuffer lets the reader of the capture fall behind by 10 ms at 10 Gb/s.
	captureBuffer = 12 << 20

	// A guest is behind with its frames if a queue is not seen empty within catchUpTime. Both are guesses.
	catchUpTime      = 50 * time.Millisecond
	catchUpLookEvery = 500 * time.Microsecond

	// spillLookEvery lets a spillway save a queue of 1,000 from up to 50,000 frames a second.
	spillLookEvery = 10 * time.Millisecond

	// fillTime is how long a spillway waits for a queue that is neither empty nor half full. The guest may never read it. It is a guess.
	fillTime = 2 * time.Second

	// A spillway outlasts an abort for as long as a redirect outlasts a move.
	shortestRelief, longestRelief = 500 * time.Millisecond, 30 * time.Second

	// feedTimeout is how long a guest that runs on has to take the frames of its pause. It is a guess.
	feedTimeout = 10 * time.Second

	// enqueueTime is how long a frame may take from a packet socket to the TAP's queue. It usually takes microseconds.
	enqueueTime = time.Millisecond

	// twinWait is how much later than its redirected twin a flooded frame may reach the new port. The redirect is the
	// longer way, so this only allows for a switch that stalls. A frame that has no twin is delayed by as much. It is a guess.
	twinWait = 200 * time.Millisecond

	// tallied is how many of a port's latest frames are known by their digests, at least. It is as many as a history has.
	tallied = 2 * queueFrames
)
