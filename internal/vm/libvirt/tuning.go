package libvirt

import "time"

const (
	// CallTimeout bounds a few calls that wait for no guest. It is a guess, with room for an emulated host.
	CallTimeout = 20 * time.Second

	// maxAddresses bounds those that are reported for one interface. A guest can fill the ARP table with its own.
	maxAddresses = 16

	// unlimitedBandwidth, in MiB a second, is a terabyte. Ferry paces the stream itself.
	unlimitedBandwidth = 1 << 20
)

// maxNeedsBytes keeps a domain's Needs within the 64 KiB that a controller takes. Those of a domain
// from virt-install have about 20 KiB. maxUnpackedNeeds is twice the largest offer that a move can send.
const maxNeedsBytes, maxUnpackedNeeds = 60 << 10, 4 << 20

// A boot, or a move of local disks, waits lastChangeTimeout for a command that is changing its domain. Both are guesses.
const lastChangeTimeout, lastChangeInterval = 15 * time.Second, 5 * time.Millisecond

// subscribeWait is how long a hang-up waits for the daemon to answer a subscription to its events.
const subscribeWait = 2 * time.Second

// maxUnread is more than a connection holds with the kernel's default buffers.
const maxUnread = 1 << 20

const (
	// threadsOfACore is the largest set of CPUs that is taken for a vCPU's own. A larger set is a
	// pool, which domains may share.
	threadsOfACore = 2

	// maxCPU is the highest number that libvirt takes for a CPU.
	maxCPU = 16383

	// lookupTimeout bounds the lookup of the names that a domain listens on. A job waits 3 s for a host.
	lookupTimeout = time.Second

	// maxLinkListings bounds the tries to list the host's interfaces while they change. It is a guess.
	maxLinkListings = 100
)

// editWait is how long a destination waits for an operator's definition to be written. It is a guess.
const editWait = 5 * time.Second

// recordInterval is how often a running domain's record of images is compared with libvirt's files. A boot
// needs --new-disk if the host loses power within that time of a change. It is a guess, and a look takes two stats.
const recordInterval = 100 * time.Millisecond

// exitTime is how long a QEMU may take from closing its images to its exit. It is a guess.
const exitTime = 500 * time.Millisecond

// guestAgentSeconds is how long a guest's agent has for an answer. It is libvirt's own default.
const guestAgentSeconds = 5

// maxObstaclesText is well within the 4,096 characters that a controller takes.
const maxObstaclesText = 3000

// maxVeths bounds those that are reported for a bridge. An uplink is made before any container's, and so is listed first.
const maxVeths = 8

// recordTries is how often a domain's snapshots and checkpoints are read, while an operator keeps deleting them. It is a guess.
const recordTries = 10
