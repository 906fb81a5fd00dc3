package destination

import (
	"sync"

	"golang.org/x/time/rate"
)

// Any host may connect to any other, and may have been broken into. This file bounds what
// one can cost this host before the ledger has shown it to be the source of a move.

// callers is safe for concurrent use, and its zero value has heard from no host.
type callers struct {
	mu     sync.Mutex
	byName map[string]*caller // bounded by the certificates that were issued
}

// A caller is what one other host has left of its quota.
type caller struct {
	links        chan struct{} // a slot for each link that has staged no copy
	failedOffers *rate.Limiter // each has cost this host a call to the store
}

func (c *callers) named(host string) *caller {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byName == nil {
		c.byName = map[string]*caller{}
	}
	if c.byName[host] == nil {
		c.byName[host] = &caller{make(chan struct{}, maxUnstagedLinks), rate.NewLimiter(failedOffersPerSecond, failedOfferBurst)}
	}
	return c.byName[host]
}

// takeSlot reports false if the caller has too many links. giveBack may be called more than once.
func (c *caller) takeSlot() (giveBack func(), ok bool) {
	select {
	case c.links <- struct{}{}:
		return sync.OnceFunc(func() { <-c.links }), true
	default:
		return nil, false
	}
}

func (c *caller) mayOffer() bool { return c.failedOffers.Tokens() >= 1 }

// noteFailedOffer may leave the caller in debt, if it made many offers at once.
func (c *caller) noteFailedOffer() { c.failedOffers.Reserve() }
