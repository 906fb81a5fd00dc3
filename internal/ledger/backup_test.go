//go:build !race

package ledger_test

import (
	"bytes"
	"compress/gzip"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Both gzip and protobuf let files be joined end to end, which makes a large backup out of one record.
func TestABackupOfMoreThan2GiBCanBeRead(t *testing.T) {
	const records = 2100
	record := &ledgerv1.Record{Key: "large", Value: []byte("v")}
	padding := protowire.AppendTag(nil, 1000, protowire.BytesType) // is not kept, so the test needs little memory
	record.ProtoReflect().SetUnknown(protowire.AppendBytes(padding, make([]byte, fleet.MiB)))
	var one bytes.Buffer
	zip := gzip.NewWriter(&one)
	zip.Name = "ferry-ledger-1"
	must.Get(zip.Write(must.Get(proto.Marshal(&ledgerv1.ReadResponse{Incarnation: "first", Revision: 300, Records: []*ledgerv1.Record{record}}))))
	must.Do(t, zip.Close())

	got, err := ledger.ParseBackup(bytes.Repeat(one.Bytes(), records), nil)
	if err != nil || len(got) != records || string(got[records-1].Value) != "v" {
		t.Errorf("it gave %d of %d records, and %v", len(got), records, err)
	}
	for cut := 1; cut <= 8; cut++ { // gzip ends with a checksum and a length
		damaged := bytes.Clone(one.Bytes())
		damaged[len(damaged)-cut]++
		for _, file := range [][]byte{damaged, damaged[:len(damaged)-cut]} {
			if _, err := ledger.ParseBackup(file, nil); err == nil {
				t.Errorf("a backup was taken with a fault %d bytes from its end", cut)
			}
		}
	}
}
