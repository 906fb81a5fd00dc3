package jobs

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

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

func TestDeadlineOutlivesALeaderWithAnotherClock(t *testing.T) {
	const skew = 7 * time.Minute
	old := newJob(&ferryv1.Order{Id: "j", Drain: "r0"}, "dana", time.Unix(1e9, 0))
	old.steer(&ferryv1.SteerJobRequest{Paused: new(true)}, "dana", old.started.Add(time.Second))
	record := old.describeWhole()

	j := restore(shifted(record, skew))
	if j.started.Sub(old.started) != skew || j.due.Sub(old.due) != skew || j.stoodUntil.Sub(old.stoodUntil) != skew {
		t.Errorf("started %v, due %v and paused %v; want each %v after %v", j.started, j.due, j.stoodUntil, skew, record)
	}
	if !proto.Equal(old.interventions[0].At, timestamppb.New(old.stoodUntil)) {
		t.Error("the old leader's own job was changed")
	}
}
