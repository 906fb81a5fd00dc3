package cli

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/network/location"
)

// The rig has no reflectors, and its hosts do not know that.
func TestATenantsHostsKnowOfAVirtualIPOnceItIsAllowed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create lb --at r0h0")
	r.expect(0, "vm create client --at r1h0")
	const allow = "vm virtual-ip lb --allow 100.64.9.9"
	right := location.Right{Key: location.KeyOf(r.record("lb").NIC), Addr: netip.MustParseAddr("100.64.9.9")}

	var asked, knows atomic.Bool
	r.onLearn.Store("r1h0", func(req *agentv1.LearnRequest) error {
		if !asked.Swap(true) {
			return errors.New("the request came too late")
		}
		knows.Store(slices.Contains(req.RightList().Rights, right))
		return nil
	})
	if r.expect(0, allow); !knows.Load() {
		t.Error("the client's host would drop lb's claim to the address")
	}

	r.setDead("r1h0", true)
	r.onLearn.Store("r1h0", func(*agentv1.LearnRequest) error { return errors.New("connection refused") })
	r.expect(0, allow)
}

// Bugs 976 and 977.
func TestAHostThatWasAwayHearsOfARevokedVirtualIP(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create lb --at r0h0 --virtual-ip 100.64.9.9")
	r.setDead("r0h0", true)
	r.await("the host is silent", func() bool { return strings.Contains(r.expect(0, "vm list lb"), "unknown") })
	r.expect(0, "host down r0h0")
	r.expect(0, "vm virtual-ip lb --allow 100.64.9.8")
	r.expect(1, "vm virtual-ip lb --revoke 100.64.9.9", "may still hold the address", "ferry host evacuate r0h0 --fenced")

	var told atomic.Bool
	r.onReassert.Store("r0h0", func() { told.Store(true) })
	r.setDead("r0h0", false)
	r.await("the host has read the record", told.Load)
}
