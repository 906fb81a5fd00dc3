package agent

import (
	"log/slog"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTheListOfHostsOutlastsTheAgent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts")
	first := openHostList(path, slog.Default())
	if edition := first.edition(); edition == nil || edition.Number != 0 {
		t.Errorf("a new host reports the edition %v", edition)
	}
	list := &agentv1.HostList{Edition: &agentv1.Edition{Founded: 1, Number: 2}, Body: []byte("hosts"), Signature: []byte("signed")}
	must.Do(t, first.keep(t.Context(), list))
	must.Do(t, first.keep(t.Context(), &agentv1.HostList{Edition: &agentv1.Edition{Founded: 1, Number: 1}})) // which is late
	if kept := openHostList(path, slog.Default()).saved.Load(); !proto.Equal(kept, list) {
		t.Errorf("the next agent has %v", kept)
	}
}
