// Package replica runs one member's etcd, and keeps its disk.
//
// A replica is one seat in one Raft cluster, in a directory of its own, and is
// never restarted: what it leaves on disk is only ever read, to found a new
// cluster. Its client port is not opened. When to start and stop one is left to
// package roster.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/roster"
)

const (
	// A dead leader is replaced in one to two election timeouts. A needless
	// election costs little, since pre-vote keeps a lone slow member from one.
	heartbeat       = 30 * time.Millisecond
	electionTimeout = 300 * time.Millisecond
)

// A Replica is a running etcd.
type Replica struct {
	*etcdserver.EtcdServer
	Cluster     roster.Cluster
	etcd        *embed.Etcd
	caughtUp    <-chan struct{}
	stopServing func()
	hangUp      func()
	inUse       sync.RWMutex // see withDatabase

	mark mark
}

// Found starts a cluster of one seat that holds the records.
func (d Disk) Found(ctx context.Context, cluster roster.Cluster, self roster.Seat, records []*ledgerv1.Record) (*Replica, error) {
	config := d.config(cluster, self, []roster.Seat{self})
	r, err := d.start(config, cluster)
	if err != nil {
		return nil, err
	}
	if err := r.load(ctx, records); err != nil {
		r.Stop()
		return nil, fmt.Errorf("load %d records: %w", len(records), err)
	}
	return r, nil
}

// Join takes a seat, with an empty log. It fails if the seats have changed since
// the leader's report.
func (d Disk) Join(self roster.Seat, leader roster.Report) (*Replica, error) {
	config := d.config(leader.Cluster, self, leader.Seats)
	config.ClusterState = embed.ClusterStateFlagExisting
	r, err := d.start(config, leader.Cluster)
	if err == nil {
		// Not AppliedIndex, which stays at zero when all comes in one snapshot.
		r.caughtUp = r.ApplyWait(leader.Committed)
	}
	return r, err
}

func (d Disk) config(cluster roster.Cluster, self roster.Seat, seats []roster.Seat) *embed.Config {
	config := tuned()
	config.Dir = filepath.Join(d.Dir, replicaPrefix+self.Ticket)
	config.Name = self.Addr.String()
	config.AdvertisePeerUrls = []url.URL{peerURL(self)}
	config.InitialClusterToken = cluster.Incarnation
	peers := make([]string, len(seats))
	for i, seat := range seats {
		peer := peerURL(seat)
		peers[i] = seat.Addr.String() + "=" + peer.String()
	}
	config.InitialCluster = strings.Join(peers, ",")
	config.ListenPeerUrls = nil // see servePeers
	config.TlsMinVersion = "TLS1.3"
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile:         filepath.Join(d.Certs, pki.IdentityFile),
		KeyFile:          filepath.Join(d.Certs, pki.IdentityFile),
		TrustedCAFile:    filepath.Join(d.Certs, pki.AuthorityFile),
		ServerName:       pki.Store.DNSName(),
		AllowedHostnames: []string{pki.Store.DNSName()},
	}
	return config
}

// tuned has the settings that are the same for every replica.
func tuned() *embed.Config {
	config := embed.NewConfig()
	config.ListenClientUrls, config.AdvertiseClientUrls = nil, nil
	config.TickMs, config.ElectionMs = uint(heartbeat.Milliseconds()), uint(electionTimeout.Milliseconds())
	config.StrictReconfigCheck = false // roster has its own, which need not wait 5 s
	config.MaxLearners = 4
	config.MaxRequestBytes = 2 * ledgerv1.MaxWriteBytes
	config.QuotaBackendBytes = -1 // see checkRoomFor
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "1h"
	return config
}

// lastWords is etcd's log. It warns of each failed try to reach a peer, which does not matter.
func lastWords() zapcore.Core {
	encoder := zap.NewProductionEncoderConfig()
	encoder.TimeKey, encoder.EncodeTime, encoder.EncodeLevel = "time", zapcore.RFC3339NanoTimeEncoder, zapcore.CapitalLevelEncoder
	return zapcore.NewCore(zapcore.NewJSONEncoder(encoder), os.Stderr, zap.DPanicLevel)
}

// peerURL carries the seat's ticket. A joining etcd finds its id by its URL, so
// it cannot be given the id of an earlier seat at the same address.
func peerURL(seat roster.Seat) url.URL {
	return url.URL{Scheme: "https", User: url.User(seat.Ticket), Host: netip.AddrPortFrom(seat.Addr, fleet.StorePeerPort).String()}
}

func seatOf(member *membership.Member) roster.Seat {
	peer, err := url.Parse(member.PeerURLs[0])
	if err != nil {
		return roster.Seat{}
	}
	addr, _ := netip.ParseAddr(peer.Hostname())
	return roster.Seat{Addr: addr, Ticket: peer.User.Username(), Voter: !member.IsLearner}
}

func (d Disk) start(config *embed.Config, cluster roster.Cluster) (*Replica, error) {
	listener, err := listenForPeers(config.AdvertisePeerUrls[0].Host)
	if err != nil {
		return nil, fmt.Errorf("open Raft's port: %w", err)
	}
	ready := make(chan struct{})
	defer close(ready)
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(zapcore.NewTee(lastWords(), holdDials(ready))).Named("etcd"))
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		listener.Close()
		return nil, fmt.Errorf("start etcd in %s: %w", config.Dir, err)
	}
	r := &Replica{EtcdServer: etcd.Server, Cluster: cluster, etcd: etcd, hangUp: dialAs(d.Identity, etcd.Server)}
	r.GoAttach(func() { // etcd waits for this before it closes its database
		<-r.StoppingNotify()
		r.inUse.Lock()
		defer r.inUse.Unlock()
	})
	r.stopServing = r.servePeers(listener, d.Identity)
	return r, nil
}

// withDatabase calls use unless the replica has stopped, and keeps the database open meanwhile.
// etcd panics if a closed one is used, and it can stop by itself at any moment.
func (r *Replica) withDatabase(use func() error) error {
	r.inUse.RLock()
	defer r.inUse.RUnlock()
	if r.Stopped() {
		return etcderrors.ErrStopped
	}
	return use()
}

// Stop returns once the replica can no longer vote or answer.
func (r *Replica) Stop() {
	r.HardStop()
	r.Close()
}

// Close is Stop after handing over the lead, which spares an election.
func (r *Replica) Close() {
	r.etcd.Close()
	r.stopServing()
	r.hangUp()
}

// CaughtUp reports whether the replica has applied all that was written before
// it was given its seat.
func (r *Replica) CaughtUp() bool { return closed(r.caughtUp) }

// Stopped reports whether etcd has ended, as it does when its seat is retired.
func (r *Replica) Stopped() bool { return closed(r.StoppingNotify()) }

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Leads reports whether the replica takes itself for the leader.
func (r *Replica) Leads() bool { return r.Leader() == r.MemberID() }

// HasLeader reports whether the replica has heard from a leader of late.
func (r *Replica) HasLeader() bool { return r.Lead() != 0 }

// Seats lists the cluster's seats, as far as this replica has applied the log.
func (r *Replica) Seats() (seats []roster.Seat) {
	for _, member := range r.EtcdServer.Cluster().Members() {
		seats = append(seats, seatOf(member))
	}
	slices.SortFunc(seats, func(a, b roster.Seat) int { return cmp.Compare(a.Addr.String(), b.Addr.String()) })
	return seats
}

// Reseat changes one seat of the cluster.
func (r *Replica) Reseat(ctx context.Context, change roster.Change) (err error) {
	if change.Edit == roster.Add {
		member := membership.NewMember("", []url.URL{peerURL(change.Seat)}, r.Cluster.Incarnation, new(time.Now()))
		member.IsLearner = !change.Seat.Voter
		_, err = r.AddMember(ctx, *member)
		return err
	}
	members := r.EtcdServer.Cluster().Members()
	i := slices.IndexFunc(members, func(m *membership.Member) bool { return seatOf(m) == change.Seat })
	switch {
	case i < 0:
		err = errors.New("the seat has changed meanwhile")
	case change.Edit == roster.Promote:
		_, err = r.PromoteMember(ctx, uint64(members[i].ID))
	default:
		_, err = r.RemoveMember(ctx, uint64(members[i].ID))
	}
	return err
}

func (r *Replica) load(ctx context.Context, records []*ledgerv1.Record) error {
	select {
	case <-r.ReadyNotify():
	case <-r.StoppingNotify():
		return errors.New("etcd stopped")
	case <-ctx.Done():
		return ctx.Err()
	}
	return putAll(ctx, r.Txn, records)
}

func putAll(ctx context.Context, commit func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error), records []*ledgerv1.Record) error {
	txn, size := new(pb.TxnRequest), 0
	for i, record := range records {
		txn.Success = append(txn.Success, putOp(record.Key, record.Value))
		if size += len(record.Key) + len(record.Value); size < ledgerv1.MaxWriteBytes/4 && i < len(records)-1 {
			continue
		}
		_, err := commit(ctx, txn)
		for errors.Is(err, etcderrors.ErrTimeout) && ctx.Err() == nil {
			_, err = commit(ctx, txn) // the machine is slow, and to put the same records twice does no harm
		}
		if err != nil {
			return err
		}
		txn, size = new(pb.TxnRequest), 0
	}
	return nil
}
