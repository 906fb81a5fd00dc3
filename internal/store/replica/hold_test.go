package replica

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v2stats"
	"go.uber.org/zap"

	"github.com/tallowmere/ferry/internal/system/must"
)

// This fails if a new release of etcd rewords the message on which holdDials relies.
func TestEtcdDialsNoPeerWhileItsLogHoldsIt(t *testing.T) {
	t.Parallel()
	dialled, ready := make(chan struct{}), make(chan struct{})
	note := sync.OnceFunc(func() { close(dialled) })
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if strings.HasPrefix(req.URL.Path, rafthttp.RaftStreamPrefix) {
			note()
		}
		http.NotFound(w, req)
	}))
	defer peer.Close()
	log := zap.New(holdDials(ready))
	raft := &rafthttp.Transport{Logger: log, ID: 1, LeaderStats: v2stats.NewLeaderStats(log, "1")}
	must.Do(t, raft.Start())
	defer raft.Stop()
	raft.AddPeer(2, []string{peer.URL})
	select {
	case <-dialled:
		t.Error("etcd did not wait")
	case <-time.After(time.Second):
	}
	close(ready)
	select {
	case <-dialled:
	case <-time.After(time.Minute):
		t.Error("etcd did not go on")
	}
}
