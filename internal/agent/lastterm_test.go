package agent

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// Bug 111.
func TestARestartedAgentStillRefusesAFormerLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "term")
		before := newStarts(path)
		before.report(new(registration), &agentv1.Term{Incarnation: "a", Number: 8, Request: 900})
		synctest.Wait()

		after := newStarts(path)
		if _, _, err := after.begin(t.Context(), new(registration), "db", &agentv1.Term{Incarnation: "a", Number: 7}); err == nil {
			t.Error("a former leader may boot a VM")
		}
		if err := after.checkMayStop(new(registration), "db", &agentv1.Term{Incarnation: "a", Number: 8, Request: 1}); err != nil {
			t.Error(err)
		}
	})
}
