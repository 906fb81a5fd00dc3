package replica

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

// listenForPeers opens Raft's port with etcd's own time limits. Without them, a
// write to a peer that has been cut off would block that peer's stream for minutes.
func listenForPeers(addr string) (net.Listener, error) {
	return transport.NewListenerWithOpts(addr, "http", transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
}

// servePeers answers Raft's port until stop is called. Ferry serves it in place of
// etcd, whose listener knows nothing of revoked certificates.
func (r *Replica) servePeers(listener net.Listener, id *pki.Identity) (stop func()) {
	config := id.ServerTLS()
	config.VerifyPeerCertificate = func(_ [][]byte, chains [][]*x509.Certificate) error {
		if leaf := chains[0][0]; !slices.Contains(leaf.DNSNames, pki.Store.DNSName()) {
			return fmt.Errorf("%s is not a member of the store", leaf.Subject)
		}
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer listener.Close()
		if err := daemon.ServeTLS(ctx, listener, id, config, etcdhttp.NewPeerHandler(r.Logger(), r.EtcdServer)); err != nil {
			r.HardStop() // the member notices, and takes a new seat
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
