package modelled

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/network/location"
)

// FirstSequence is the sequence of each VM's route before any move.
const FirstSequence = 1

// An installLog records when a rack's hosts install routes. It keeps every install of a watched
// host. Among the other hosts it keeps only the slowest install of each route, because ten racks'
// moves make 48 million installs on 4,000 hosts.
type installLog struct {
	out *record.Installs // nil if nothing is recorded

	mu      sync.Mutex
	slowest map[location.Route]record.Install
}

func newInstallLog(dir, rack string) (l *installLog, err error) {
	l = &installLog{slowest: map[location.Route]record.Install{}}
	if dir != "" {
		l.out, err = record.CreateInstalls(dir, rack)
	}
	return l, err
}

func (l *installLog) close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, install := range l.slowest {
		l.out.Add(install)
	}
	return l.out.Close()
}

// hostInstalls is one host's part of an installLog.
type hostInstalls struct {
	*installLog
	addr    netip.Addr
	watched bool

	// disturbed means that the host's agent has been dead or frozen. The judge would excuse its late
	// routes, and they would hide those of the rack's other hosts.
	disturbed atomic.Bool
}

func (l *installLog) of(host HostConfig) *hostInstalls {
	return &hostInstalls{installLog: l, addr: host.Record.Addr, watched: host.Watched}
}

func (h *hostInstalls) add(r location.Route) {
	if h.out == nil || !h.watched && (r.Sequence == FirstSequence || h.disturbed.Load()) || simhosts.IsFiller(r.MAC) {
		return
	}
	install := record.Install{At: time.Now().UnixNano(), Endpoint: h.addr, VNI: r.VNI, MAC: r.MAC, Host: r.Host, Sequence: r.Sequence}
	if h.watched {
		h.out.Add(install)
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.slowest[r] = install
}
