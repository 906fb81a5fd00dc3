package reflector

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// noHosts is the list with which every session begins.
var noHosts = new(location.HostList)

// A hostLister works out the list of hosts that endpoints are sent, so that none of
// them has to follow the store. An address is listed while any record has it. Unlike
// the registry, the list leaves out hosts that a restored store has forgotten, so
// that all reflectors have the same list at the same revision.
type hostLister struct {
	hosts       ledger.HostAddrs
	incarnation string
	revision    int64
}

// update reports whether u concerns the list.
func (l *hostLister) update(u ledger.Update) bool {
	if !u.Reset && len(u.Hosts)+len(u.RemovedHosts) == 0 {
		return false
	}
	if u.Reset {
		l.hosts = ledger.HostAddrs{}
	}
	l.hosts.Apply(u, true)
	l.incarnation, l.revision = u.Incarnation, u.Revision
	return true
}

func (l *hostLister) list() location.HostList {
	return location.HostList{}.Apply(location.HostChanges{Incarnation: l.incarnation, Revision: l.revision, Added: slices.Collect(maps.Values(l.hosts))})
}

// spreadHosts has the peers told of each change to the hosts or the rights, until ctx ends. It rests
// after each round, so that thousands of hosts that register together take few rounds.
func (r *Reflector) spreadHosts(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.hostsChanged:
		}
		r.mu.Lock()
		list, rights := r.lister.list(), r.rights.list()
		r.hostsListed.Tell()
		r.mu.Unlock()
		r.hostList.Store(&list)
		r.rightList.Store(rights)

		r.wakeSendWorkers()
		wait.For(ctx, time.Duration(len(r.allPeers()))*hostsRestPerPeer)
	}
}

func (p *peer) lacksHosts() bool {
	return p.hostList.Load() != p.r.hostList.Load() && p.Speaker.Ferry && p.Peer.Role != pki.Reflector
}

// sendHosts brings the peer's list of hosts up to date, and reports whether send took
// the change. The caller holds sending.
func (p *peer) sendHosts(send sendFunc) bool {
	if !p.lacksHosts() {
		return true
	}
	list := p.r.hostList.Load()
	var messages []byte
	if p.hostList.Load().Incarnation != list.Incarnation && p.r.outlived.Load() {
		messages = evpn.AppendOutlived(nil)
	}
	if !send(evpn.AppendHosts(messages, p.hostList.Load().ChangesTo(*list))) {
		return false
	}
	p.hostList.Store(list)
	return true
}
