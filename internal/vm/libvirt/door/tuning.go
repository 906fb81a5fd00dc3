package door

import "time"

// These are guesses.
const (
	// lookInterval is how often the door looks for a way round itself, and for a newer door.
	lookInterval = 500 * time.Millisecond

	// renewalInterval is how often the agent looks whether its door still listens.
	renewalInterval = 250 * time.Millisecond

	// pollInterval paces the waits for a state that shows only in a file.
	pollInterval = 5 * time.Millisecond

	// listenTimeout is for a daemon that has made its socket, and has yet to listen.
	listenTimeout = 200 * time.Millisecond

	// An agent that starts waits startTimeout for its door. A host that shuts down waits stopTimeout for the door's clients.
	startTimeout, stopTimeout = time.Second, 5 * time.Second

	// firstCallTimeout keeps a silent client from holding a descriptor for ever.
	firstCallTimeout = time.Minute

	// A change waits intentTimeout for the ledger, which leaves time for an election, and then storageTimeout for shared storage.
	intentTimeout, storageTimeout = 3 * time.Second, 3 * time.Second

	// startsTimeout is how long a start waits for earlier ones of its domain, before it is left to libvirt.
	startsTimeout = 2 * time.Minute

	// recordsTimeout is how long a start waits for a store that is down.
	recordsTimeout = time.Second

	// agentRestartTimeout is how long a change that nothing else can record waits for an agent to come back.
	agentRestartTimeout = 5 * time.Second

	// answerMargin is for an agent that has given up on the ledger to say so.
	answerMargin = 500 * time.Millisecond

	// handoverTimeout is how long a command waits for a move whose guest has been sent. libvirt waits as long for a job.
	handoverTimeout = 30 * time.Second

	// lastReplyTimeout is how long a connection stays open for guarded calls, after one side has left.
	lastReplyTimeout = 5 * time.Second

	// heirTimeout is how long the change of a held domain waits to hear whose the domain is.
	heirTimeout = time.Second

	// pongInterval is half of the shortest keepalive_interval that libvirtd can be given.
	pongInterval = 500 * time.Millisecond

	// guardedAtOnce is for one connection. libvirt works on five of its calls at a time.
	guardedAtOnce = 32
)

// streamFrameBytes is the most that libvirt puts in one message of a stream.
const streamFrameBytes = 256 << 10

// wholeFrameBytes is a size that the kernel takes whole or not at all. Its limit is half of a socket's buffer, and about 32 KiB at most.
const wholeFrameBytes = 2 << 10
