package jobs

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// No document may keep a new leader from taking over.
func FuzzRestore(f *testing.F) {
	move := &ferryv1.Task{Vm: "a", From: "r0h0", State: ferryv1.Committed, Attempts: []*ferryv1.Attempt{{To: "r1h0"}}}
	whole, _ := proto.Marshal(&ferryv1.Job{Order: &ferryv1.Order{Id: "j", Drain: "r0"}, Moves: []*ferryv1.Task{move}})
	task, _ := proto.Marshal(move)
	f.Add(whole, task)
	f.Fuzz(func(t *testing.T, whole, task []byte) {
		for _, record := range decode([]ledger.Document{{Key: prefix + "j", Value: whole}, {Key: prefix + "j/a", Value: task}}) {
			if j := job.Restore(record, &maintenance.Book{}); j.Describe(time.Time{}).Order.Id != "j" {
				t.Errorf("restored %v under another's key", record)
			}
		}
	})
}

func TestDeadlineOutlivesALeaderWithAnotherClock(t *testing.T) {
	const skew = 7 * time.Minute
	old := job.New(&ferryv1.Order{Id: "j", Drain: "r0"}, "dana", time.Unix(1e9, 0))
	old.Steer(&ferryv1.SteerJobRequest{Paused: new(true)}, "dana", old.Started.Add(time.Second))
	record := old.Describe(time.Time{})

	j := job.Restore(shifted(record, skew), &maintenance.Book{})
	if j.Started.Sub(old.Started) != skew || j.Due.Sub(old.Due) != skew {
		t.Errorf("started %v and due %v; want each %v after %v", j.Started, j.Due, skew, record)
	}
	if !proto.Equal(old.Interventions[0].At, timestamppb.New(old.Started.Add(time.Second))) {
		t.Error("the old leader's own job was changed")
	}
}

func TestNoClockShiftsASchedule(t *testing.T) {
	old := job.New(&ferryv1.Order{Id: "j", Drain: "r0", At: timestamppb.New(time.Unix(2e9, 0))}, "dana", time.Unix(1e9, 0))
	j := job.Restore(shifted(old.Describe(time.Time{}), time.Minute), &maintenance.Book{})
	if !j.Opens.Equal(old.Opens) || !j.Due.Equal(old.Due) || !j.Cutoff().Equal(old.Cutoff()) {
		t.Errorf("the window was %v to %v, and is %v to %v", old.Opens, old.Due, j.Opens, j.Due)
	}
}

func TestAnOrderIsRefusedUnlessItsRecordFits(t *testing.T) {
	draft := job.New(&ferryv1.Order{Id: "j", Drain: "r0"}, "ann", time.Time{})
	for _, vms := range []int{12_000, 100_000} {
		for len(draft.Tasks) < vms {
			draft.Add(fleet.Spec{Name: fmt.Sprint("a-tenants-database-", len(draft.Tasks)), Memory: fleet.GiB}, "r10h10").To = "r20h20"
		}
		record := draft.Describe(time.Time{})
		for _, m := range record.Moves {
			m.Policy = nil // as when it is saved
		}
		if size, err := proto.Size(record), checkFits(draft); (err == nil) != (size <= ledger.MaxDocumentBytes) {
			t.Errorf("the record of %d VMs takes %d bytes, and the verdict is %v", vms, size, err)
		}
	}
}

// A step of the clocks puts the ledger's ahead or behind by as much, and a schedule goes by the wall clock.
func TestASchedulesTimesAreNotShifted(t *testing.T) {
	at := timestamppb.Now()
	var record proto.Message = &ferryv1.Job{Order: &ferryv1.Order{At: at}, Preparation: &ferryv1.Preparation{Begins: at}}
	if got := shifted(record, time.Hour); !proto.Equal(got, record) {
		t.Errorf("%v has become %v", record, got)
	}
}
