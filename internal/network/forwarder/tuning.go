package forwarder

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// tapFrames is how many frames wait for a paused VM: the default max_silence at 650,000 a
	// second, and the most that Linux 7.3 allows. More are dropped and counted.
	// A port cannot grow for a move, since the kernel drops
	// frames while it changes a queue's length. A port with a larger MTU than usualMTU holds as
	// many bytes, but at least leastTAPFrames.
	tapFrames      = 32767
	usualMTU       = 1500
	leastTAPFrames = 16384

	// After a redirect, the old TAP is checked for late frames at intervals that double
	// from firstSweep to lastSweep. Frames have been seen to land there 44µs late.
	firstSweep = 100 * time.Microsecond
	lastSweep  = time.Second

	// watchInterval is how often the counters of watched ports are read, and so by how much a wait may be
	// understated. A wait is followed through maxArrivals readings with new frames, which is 20 s or more.
	watchInterval = 5 * time.Millisecond
	maxArrivals   = 4096

	// maxMembers is the most routes that a tenant may have here and still use broadcast and multicast.
	// It has room for deleted VMs whose tombstones come after their successors' routes.
	maxMembers = fleet.MaxBroadcastVMs + 512

	// A guest may make requestBurst DHCP requests and router solicitations at once, and
	// then one in each requestInterval. A boot with IPv6 makes about six.
	requestBurst    = 16
	requestInterval = 200 * time.Millisecond

	// tendInterval is how long a rule or a device that somebody has removed may stay away. It is a guess.
	tendInterval = 2 * time.Second

	// routesForMTU is how many other hosts' routes show the MTU of this host's links. It is a guess.
	routesForMTU = 4

	// maxDumps is how often a listing of devices is begun, if others keep changing them. It is a guess.
	maxDumps = 100

	// For lastHostTrust after a move, the frames of the VM's last host are not checked again. Handing
	// over takes microseconds, and third parties follow a move within seconds.
	lastHostTrust = 30 * time.Second

	// probeTimeout is how long a probe of the kernel waits for a frame, which comes at once if at all.
	probeTimeout = 5 * time.Second

	// routesPerLookup is how many routes one system call reads back. It is a guess.
	routesPerLookup = 4096
)
