package libvirt

import "time"

const (
	// CallTimeout bounds a few calls that wait for no guest. It is a guess, with room for an emulated host.
	CallTimeout = 20 * time.Second

	// dirtyingPeriod is the shortest over which QEMU 7.2 measures. The result comes a little later.
	dirtyingPeriod       = time.Second
	dirtyingPollInterval = 50 * time.Millisecond

	// maxAddresses bounds those that are reported for one interface. A guest can fill the ARP table with its own.
	maxAddresses = 16

	// unlimitedBandwidth, in MiB a second, is a terabyte. Ferry paces the stream itself.
	unlimitedBandwidth = 1 << 20
)

// maxDryRunBytes keeps a domain's Needs within the 64 KiB that a controller takes. The two
// definitions of a domain from virt-install have about 14 KiB. Larger ones are checked only by the move.
const maxDryRunBytes = 40 << 10

// subscribeWait is how long a hang-up waits for the daemon to answer a subscription to its events.
const subscribeWait = 2 * time.Second

// maxUnread is more than a connection holds with the kernel's default buffers.
const maxUnread = 1 << 20
