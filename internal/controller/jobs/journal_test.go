package jobs

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/ledger"
)

// No document may keep a new leader from taking over.
func FuzzRestore(f *testing.F) {
	move := &ferryv1.Move{Vm: "a", From: "r0h0", State: ferryv1.Committed, Attempts: []*ferryv1.Attempt{{To: "r1h0"}}}
	job, _ := proto.Marshal(&ferryv1.Job{Order: &ferryv1.Order{Id: "j", Drain: "r0"}, Moves: []*ferryv1.Move{move}})
	task, _ := proto.Marshal(move)
	f.Add(job, task)
	f.Fuzz(func(t *testing.T, job, task []byte) {
		for _, record := range decode([]ledger.Document{{Key: prefix + "j", Value: job}, {Key: prefix + "j/a", Value: task}}) {
			if j := restore(record); j.describeWhole().Order.Id != "j" {
				t.Errorf("restored %v under another's key", record)
			}
		}
	})
}
