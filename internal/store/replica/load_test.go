package replica

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

func TestANewIncarnationIsLoadedThoughEtcdTimesOut(t *testing.T) {
	tries, stored := 0, 0
	slow := func(_ context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
		if tries++; tries <= 2 {
			return nil, etcderrors.ErrTimeout
		}
		stored += len(txn.Success)
		return new(pb.TxnResponse), nil
	}
	records := []*ledgerv1.Record{{Key: "a", Value: []byte("1")}, {Key: "b", Value: []byte("2")}}
	if err := putAll(t.Context(), slow, records); err != nil || stored != len(records) {
		t.Errorf("%d of %d records were stored: %v", stored, len(records), err)
	}
}
