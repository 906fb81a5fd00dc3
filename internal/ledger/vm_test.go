package ledger

import (
	"bytes"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestARecordWithAnUnknownFieldIsTooNew(t *testing.T) {
	ours := encode(fleet.VM{Spec: fleet.Spec{Name: "db", Guest: fleet.DefaultGuest}})
	later := bytes.Replace(ours, []byte(`"guest":{`), []byte(`"guest":{"gpus":1,`), 1)
	for value, want := range map[string]bool{"": false, string(ours): false, string(later): true} {
		entry := must.Get(entryOf(&ledgerv1.ReadResponse{Records: []*ledgerv1.Record{{Value: []byte(value)}}}))
		if entry.VM.TooNew != want {
			t.Errorf("%s: TooNew is %v", value, entry.VM.TooNew)
		}
	}
}
