package endpoint

import (
	"net/netip"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A ClaimFilter decides which claims to addresses this host takes from others.
type ClaimFilter interface {
	// SetRights replaces all rights, those that an earlier process has set too.
	SetRights([]location.Right) error

	// AddRights puts some VMs' rights into effect beside those, until the next SetRights.
	AddRights([]location.Right) error
}

// grantedRights keeps a filter in step with the newest list that any reflector has sent. Lists of
// different incarnations cannot be compared, so while the reflectors differ in that, both count.
type grantedRights struct {
	filter ClaimFilter

	mu       sync.Mutex
	latest   map[netip.Addr]location.RightList // by reflector
	inEffect []location.Right
	isSet    bool
}

func (g *grantedRights) take(reflector netip.Addr, list location.RightList) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.latest[reflector] = list
	newest := map[string]int64{}
	for _, list := range g.latest {
		newest[list.Incarnation] = max(newest[list.Incarnation], list.Revision)
	}
	var rights []location.Right
	for _, list := range g.latest {
		if list.Revision == newest[list.Incarnation] {
			rights = append(rights, list.Rights...)
		}
	}
	if rights = location.SortRights(rights); g.isSet && slices.Equal(rights, g.inEffect) {
		return nil
	}
	err := g.filter.SetRights(rights)
	g.inEffect, g.isSet = rights, err == nil
	return err
}

// LearnRights puts some of the ledger's rights into effect until a reflector's next list. It passes over them
// if a reflector's list may be newer, since that may have revoked them.
func (e *Endpoint) LearnRights(some location.RightList) error {
	g := e.granted
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, list := range g.latest {
		if list.Incarnation != some.Incarnation || list.Revision >= some.Revision {
			return nil
		}
	}
	if g.filter == nil || len(some.Rights) == 0 {
		return nil
	}
	g.isSet = false
	return g.filter.AddRights(some.Rights)
}

// hearRights follows the reflector's list of rights.
func (l *link) hearRights(body []byte) error {
	changes, last, err := evpn.DecodeRights(body)
	if err != nil || l.granted.filter == nil {
		return err
	}
	changes.Added = append(l.rightChanges.Added, changes.Added...)
	changes.Removed = append(l.rightChanges.Removed, changes.Removed...)
	if l.rightChanges = changes; !last {
		return nil
	}
	l.rightList = l.rightList.Apply(changes)
	l.rightChanges = location.RightChanges{}
	return l.granted.take(l.reflector, l.rightList)
}
