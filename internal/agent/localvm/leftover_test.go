package localvm

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/vm/domain"
)

func TestOnlyACurrentRecordSaysWhoseALeftoverIs(t *testing.T) {
	tests := []struct {
		story  string
		change func(*handover.Record)
		want   domain.Owner
	}{
		{"it is here", func(*handover.Record) {}, domain.ThisHost},
		{"it has left", func(r *handover.Record) { r.VM.Host = "B" }, domain.AnotherHost},
		{"it is leaving", func(r *handover.Record) { *r = opened(*r, "A", "B") }, domain.OwnerUnknown},
		{"it is coming", func(r *handover.Record) { *r = opened(*r, "B", "A") }, domain.OwnerUnknown},
		{"it is moving on", func(r *handover.Record) { *r = opened(*r, "B", "C") }, domain.AnotherHost},
		{"the store was wiped", func(r *handover.Record) { *r = handover.Record{Incarnation: "2"} }, domain.OwnerUnknown},
		{"the store was restored", func(r *handover.Record) { r.Incarnation = "2" }, domain.OwnerUnknown},
		{"another domain has its name", func(r *handover.Record) { r.VM.Domain.UUID = "other" }, domain.OwnerUnknown},
	}
	for _, test := range tests {
		record := handover.Record{Exists: true, Incarnation: "1", VM: fleet.VM{Host: "A", Incarnation: "1"}}
		record.VM.Hypervisor, record.VM.Domain.UUID = fleet.Libvirt, "id"
		test.change(&record)
		if got := ownerOf(record, "id", "A"); got != test.want {
			t.Errorf("%s: the owner is %d, want %d", test.story, got, test.want)
		}
	}
}

func opened(r handover.Record, from, to string) handover.Record {
	r.VM.Host = from
	r.VM = handover.Open(r, fleet.Permit{MoveID: "m", Host: from, To: to})
	return r
}
