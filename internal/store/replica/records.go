package replica

import (
	"context"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// A page of a scan ends once it has pageRecords, a megabyte or two of VMs, or pageBytes. etcd bounds a read
// only by its count, so a page is read scanStep records at a time: 64MiB of the largest documents.
const (
	pageRecords = 4096
	pageBytes   = 2 << 20
	scanStep    = 32
)

// AfterAll sorts after every key: keys are UTF-8, in which no byte is 0xff.
const AfterAll = "\xff"

// deletionKey is written whenever a record is deleted, so that its revision can stand in for the
// one that an absent record lacks. A VM leaves a tombstone instead.
const deletionKey = "last-deletion"

// Read is a linearizable read of the records at keys.
func (r *Replica) Read(ctx context.Context, keys []string) (*ledgerv1.ReadResponse, error) {
	if len(keys) == 0 {
		err := r.LinearizableReadNotify(ctx)
		return &ledgerv1.ReadResponse{Incarnation: r.Cluster.Incarnation, Revision: r.KV().Rev()}, err
	}
	resp, err := r.transact(ctx, &pb.TxnRequest{Success: getOps(keys)})
	if err != nil {
		return nil, err
	}
	return r.found(keys, resp), nil
}

// Write makes the changes if all their conditions hold. If not, it returns the
// records that they name. Either takes one entry in the log.
func (r *Replica) Write(ctx context.Context, changes []*ledgerv1.Change) (*ledgerv1.ReadResponse, error) {
	if err := r.checkRoomFor(changes); err != nil {
		return nil, err
	}
	keys := Keys(changes)
	txn := &pb.TxnRequest{Failure: getOps(keys)}
	for _, change := range changes {
		txn.Compare = append(txn.Compare, comparisons(change.Old)...)
		if change.Value != nil {
			txn.Success = append(txn.Success, putOp(change.Old.Key, change.Value))
		}
	}
	if slices.ContainsFunc(changes, deletes) {
		txn.Success = append(txn.Success, putOp(deletionKey, []byte("-")))
	}
	resp, err := r.transact(ctx, txn)
	if err != nil || resp.Succeeded {
		return nil, err
	}
	return r.found(keys, resp), nil
}

// transact is Txn, but keeps the database open for a request that only reads. etcd serves
// that in the caller's goroutine, and may stop between Raft's leave to read and the read.
func (r *Replica) transact(ctx context.Context, req *pb.TxnRequest) (resp *pb.TxnResponse, err error) {
	if !txn.IsTxnReadonly(req) {
		return r.Txn(ctx, req)
	}
	if err := r.LinearizableReadNotify(ctx); err != nil {
		return nil, err
	}
	for _, op := range slices.Concat(req.Success, req.Failure) {
		op.GetRequestRange().Serializable = true // or etcd would ask Raft again
	}
	err = r.withDatabase(func() error {
		resp, err = r.Txn(ctx, req)
		return err
	})
	return resp, err
}

func deletes(change *ledgerv1.Change) bool {
	return change.Value != nil && len(change.Value) == 0 && len(change.Old.Value) > 0 && !strings.HasPrefix(change.Old.Key, ledgerv1.VMPrefix)
}

// Keys lists the keys that changes name.
func Keys(changes []*ledgerv1.Change) []string {
	keys := make([]string, len(changes))
	for i, change := range changes {
		keys[i] = change.Old.Key
	}
	return keys
}

func comparisons(old *ledgerv1.Record) []*pb.Compare {
	key := []byte(old.Key)
	revision := &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: old.Revision}}
	value := &pb.Compare{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: old.Value}}
	switch {
	case len(old.Value) == 0:
		revision.TargetUnion = &pb.Compare_ModRevision{} // that of an absent key
		if old.Revision == 0 {
			return []*pb.Compare{revision}
		}
		return []*pb.Compare{revision, {
			Key: []byte(deletionKey), Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: old.Revision + 1},
		}}
	case old.Revision == 0:
		return []*pb.Compare{value}
	}
	return []*pb.Compare{value, revision}
}

func getOps(keys []string) []*pb.RequestOp {
	ops := make([]*pb.RequestOp, len(keys))
	for i, key := range keys {
		ops[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
	}
	return ops
}

func putOp(key string, value []byte) *pb.RequestOp {
	if len(value) == 0 {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

func (r *Replica) found(keys []string, resp *pb.TxnResponse) *ledgerv1.ReadResponse {
	found := &ledgerv1.ReadResponse{Incarnation: r.Cluster.Incarnation, Revision: resp.Header.Revision}
	for i, op := range resp.Responses {
		record := &ledgerv1.Record{Key: keys[i]}
		if kvs := op.GetResponseRange().Kvs; len(kvs) > 0 {
			record = RecordOf(kvs[0])
		}
		found.Records = append(found.Records, record)
	}
	return found
}

// RecordOf converts etcd's form of a record, or of its deletion.
func RecordOf(kv *mvccpb.KeyValue) *ledgerv1.Record {
	return &ledgerv1.Record{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision}
}

func isInternal(record *ledgerv1.Record) bool { return record.Key == deletionKey }

// Scan passes on the records under a prefix as they were at a revision, in key
// order, a page at a time.
func (r *Replica) Scan(ctx context.Context, prefix string, revision int64, each func([]*ledgerv1.Record) error) error {
	req := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + AfterAll), Revision: revision, Limit: scanStep, Serializable: true}
	var page []*ledgerv1.Record
	for size := 0; ; {
		resp, err := r.readLocally(ctx, req)
		if err != nil {
			return err
		}
		for _, kv := range resp.Kvs {
			if len(page) >= pageRecords || size >= pageBytes {
				if err := each(page); err != nil {
					return err
				}
				page, size = nil, 0
			}
			if record := RecordOf(kv); !isInternal(record) {
				page, size = append(page, record), size+sizeOf(record.Key, record.Value)
			}
		}
		if !resp.More {
			return each(page)
		}
		req.Key = append(slices.Clone(resp.Kvs[len(resp.Kvs)-1].Key), 0)
	}
}

// Peek gives the value at key as far as this replica knows, or nil.
func (r *Replica) Peek(ctx context.Context, key string) []byte {
	resp, _ := r.readLocally(ctx, &pb.RangeRequest{Key: []byte(key), Serializable: true})
	if len(resp.GetKvs()) == 0 {
		return nil
	}
	return resp.Kvs[0].Value
}

func (r *Replica) readLocally(ctx context.Context, req *pb.RangeRequest) (resp *pb.RangeResponse, err error) {
	err = r.withDatabase(func() error {
		// EtcdServer.Range would count all the keys that are left, for every page of a scan.
		resp, _, err = txn.Range(ctx, r.Logger(), r.KV(), req, false)
		return err
	})
	return resp, err
}
