package replica

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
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
		if err := daemon.ServeTLS(ctx, listener, id, config, r.checkSeats(etcdhttp.NewPeerHandler(r.Logger(), r.EtcdServer))); err != nil {
			r.HardStop() // the member notices, and takes a new seat
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// checkSeats refuses a peer that speaks under the id of another seat. An etcd that joins takes
// its id from whoever answers at a peer's address, and does that before dialAs has been called.
func (r *Replica) checkSeats(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		id, _ := types.IDFromString(req.Header.Get("X-Server-From")) // only Raft's own requests have one
		if seated := r.EtcdServer.Cluster().Member(id); seated != nil && !slices.Contains(seated.PeerURLs, req.Header.Get("X-PeerURLs")) {
			http.Error(w, "that id is another seat's", http.StatusForbidden)
			return
		}
		handler.ServeHTTP(w, req)
	})
}
