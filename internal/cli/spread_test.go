package cli

import (
	"strings"
	"testing"
)

func TestANamedHostThatBreaksSpreadGetsAWarning(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, step := range []struct{ line, warning string }{
		{"vm create pair --count 2 --spread --at r1h0", "pair-0 and pair-1 share r1h0"},
		{"vm create plain --count 2 --memory 16MiB --at r1h0", ""},
		{"vm create a --group db --spread --at r0h0", ""},
		{"vm create b --group db --spread --at r0h1", ""},
		{"vm stop b", ""},
		{"vm start b --at r0h0", "a and b share r0h0"},
		{"vm create c --group db --spread-racks --at r0h1", "share r0,"},
	} {
		got := ferry(t, step.line+" --config "+r.config)
		if got.code != 0 || strings.Contains(got.stderr, "spread policy") != (step.warning != "") || !strings.Contains(got.stderr, step.warning) {
			t.Errorf("%s: want the warning %q; got %+v", step.line, step.warning, got)
		}
	}
}
