package replica

import (
	"io"
	"net/http"
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

// etcd dials each peer, and obeys the Raft messages that come back. Its dialers know nothing of revoked
// certificates, and it has no setting for others. So this file relies on two of etcd's private details,
// which TestAReplicaObeysNoRevokedKeyThatItHasDialled and TestEtcdDialsNoPeerWhileItsLogHoldsIt check.

// dialAs has all of Raft's later requests check for revocations. hangUp closes the idle connections.
func dialAs(id *pki.Identity, server *etcdserver.EtcdServer) (hangUp func()) {
	raft := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("transport").Elem().Elem()
	var checked []*http.Transport
	for _, name := range []string{"streamRt", "pipelineRt"} {
		field := raft.FieldByName(name).Elem()
		if field.Type() != reflect.TypeFor[*http.Transport]() {
			panic("this version of etcd dials its peers in another way")
		}
		own := (*http.Transport)(field.UnsafePointer())
		ours := &http.Transport{
			DialTLSContext:      daemon.DialTLS(own.DialContext, id.ClientTLS(pki.Store, ""), id.AwaitRevocation),
			MaxIdleConnsPerHost: own.MaxIdleConnsPerHost,
		}
		own.RegisterProtocol("https", ours) // the one change that is safe while a transport is in use
		checked = append(checked, ours)
	}
	return func() {
		for _, transport := range checked {
			transport.CloseIdleConnections()
		}
	}
}

// holdDials is a log that keeps a new etcd from dialling its peers until ready is closed. An etcd
// that joins would do so at once, before dialAs can be called.
func holdDials(ready <-chan struct{}) zapcore.Core {
	starting := zap.LevelEnablerFunc(func(level zapcore.Level) bool { return level == zap.InfoLevel && !closed(ready) })
	nowhere := zapcore.NewCore(zapcore.NewJSONEncoder(zapcore.EncoderConfig{}), zapcore.AddSync(io.Discard), starting)
	return zapcore.RegisterHooks(nowhere, func(entry zapcore.Entry) error {
		if entry.Message == "started stream reader with remote peer" {
			<-ready
		}
		return nil
	})
}
