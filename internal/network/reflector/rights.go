package reflector

import (
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
)

// noRights is the list with which every session begins.
var noRights = new(location.RightList)

// A rightLister works out the list of rights that endpoints are sent. It keeps those that a store
// which has begun again lacks, since their VMs and third parties go on as they were.
type rightLister struct {
	byRecord    map[recordName][]location.Right // only of the records that give any
	gateways    map[uint32][]location.Right     // by VNI
	incarnation string
	revision    int64
	listed      *location.RightList // nil after a change
}

type recordName struct{ host, vm string }

func newRightLister() rightLister {
	return rightLister{byRecord: map[recordName][]location.Right{}, gateways: map[uint32][]location.Right{}, listed: noRights}
}

// update reports whether u changes the list.
func (l *rightLister) update(u ledger.Update) (changed bool) {
	if changed = u.Reset; u.Reset && u.Incarnation == l.incarnation {
		clear(l.byRecord)
		clear(l.gateways)
	}
	set := func(name recordName, rights []location.Right) {
		changed = changed || !slices.Equal(l.byRecord[name], rights)
		if l.byRecord[name] = rights; len(rights) == 0 {
			delete(l.byRecord, name)
		}
	}
	for _, name := range u.RemovedHosts {
		set(recordName{host: name}, nil)
	}
	for _, name := range u.DeletedVMs {
		set(recordName{vm: name}, nil)
	}
	for _, host := range u.Hosts {
		var rights []location.Right
		if host.ThirdParty {
			rights = append(rights, location.Right{Addr: host.Addr})
		}
		set(recordName{host: host.Name}, rights)
	}
	for _, vm := range u.VMs {
		set(recordName{vm: vm.Name}, location.RightsOf(vm.Spec))
		for seen := range vm.PerNIC() {
			if reserved := location.ReserveGateways(seen.VNI, seen.Network); !slices.Equal(l.gateways[seen.VNI], reserved) {
				l.gateways[seen.VNI], changed = reserved, true
			}
		}
	}
	if changed {
		l.incarnation, l.revision, l.listed = u.Incarnation, u.Revision, nil
	}
	return changed
}

// list returns the same list until there has been a change.
func (l *rightLister) list() *location.RightList {
	if l.listed == nil {
		var all []location.Right
		for _, rights := range l.byRecord {
			all = append(all, rights...)
		}
		// Without a third party, no gateway stands behind one, or else the store has forgotten which hosts may claim it.
		if slices.ContainsFunc(all, location.Right.IsThirdParty) {
			for _, rights := range l.gateways {
				all = append(all, rights...)
			}
		}
		l.listed = &location.RightList{Incarnation: l.incarnation, Revision: l.revision, Rights: location.SortRights(all)}
	}
	return l.listed
}

// rightChanges works out each change once for all peers. Comparing two lists of 20,000 rights for each
// of 4,000 peers would hold up routes for most of a second.
type rightChanges struct {
	mu       sync.Mutex
	to       *location.RightList
	messages map[*location.RightList][]byte // by the list that they change
}

// between returns messages that the caller must not change.
func (c *rightChanges) between(from, to *location.RightList) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.to != to {
		c.to, c.messages = to, map[*location.RightList][]byte{}
	}
	if c.messages[from] == nil {
		c.messages[from] = evpn.AppendRights(nil, from.ChangesTo(*to))
	}
	return c.messages[from]
}

func (p *peer) lacksRights() bool {
	return p.rightList.Load() != p.r.rightList.Load() && p.Speaker.Ferry && p.Peer.Role != pki.Reflector
}

// sendRights is sendHosts for the list of rights.
func (p *peer) sendRights(send sendFunc) bool {
	if !p.lacksRights() {
		return true
	}
	list := p.r.rightList.Load()
	if !send(p.r.rightChanges.between(p.rightList.Load(), list)) {
		return false
	}
	p.rightList.Store(list)
	return true
}
