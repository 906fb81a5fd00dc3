package leader

import "time"

const (
	// MaxParallelVMs bounds the VMs that one call boots or stops at a time. It is a guess.
	MaxParallelVMs = 32

	// A command waits ReportsTimeout for hosts that have yet to report, and looks every ReportsInterval.
	// Both are guesses. A few hosts need about a second.
	ReportsTimeout  = 5 * time.Second
	ReportsInterval = 200 * time.Millisecond

	// FollowRestartTimeout bounds one try at taking back a domain that libvirt has started again. It is a
	// guess, with room for an emulated host.
	FollowRestartTimeout = 30 * time.Second

	// ReassertTimeout bounds the wait for an agent to read a record again. It is a
	// guess, and outlasts an election in the store.
	ReassertTimeout = 5 * time.Second

	// HostsAskedAtOnce keeps an audit of a large fleet from slowing the controller
	// so much that hosts seem silent. It is what one tick of polling asks.
	HostsAskedAtOnce = 100
)
