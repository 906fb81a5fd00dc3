package jobs

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestWhatHostsSayCannotMakeARecordTooLarge(t *testing.T) {
	reason := strings.Repeat("é", 1024)
	retried := &ferryv1.Task{Vm: "a", Attempts: slices.Repeat([]*ferryv1.Attempt{{Reason: reason}}, 5000)}
	failed := &ferryv1.Job{Moves: slices.Repeat([]*ferryv1.Task{{Vm: "a", Reason: reason}}, 5000)}
	for _, record := range []proto.Message{retried, failed} {
		if value := must.Get(marshalToFit(record)); len(value) > ledger.MaxDocumentBytes {
			t.Errorf("a %T takes %d bytes", record, len(value))
		}
	}
}

func TestAWriteThatCanNeverSucceedHoldsUpNoOther(t *testing.T) {
	store := storetest.Start(t).Client(pki.Controller, "c0")
	putDocuments(t.Context(), store, [][]ledger.Document{{{Key: "huge", Value: make([]byte, 5<<20)}, {Key: "next", Value: []byte("x")}}})
	if len(must.Get(store.Document(t.Context(), "next"))) == 0 {
		t.Error("the next document was not written")
	}
}
