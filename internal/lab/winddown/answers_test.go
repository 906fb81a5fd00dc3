package winddown

import (
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

func TestWhichSilentVMsAreWaitedFor(t *testing.T) {
	type hosts = map[string][]*agentv1.Copy
	held, inDoubt := []*agentv1.Copy{{Vm: "db"}}, []*agentv1.Copy{{Vm: "db", InDoubt: true}}
	tests := []struct { // of a VM whose move from A to B has committed
		name           string
		copies         hosts
		revealed, want bool
	}{
		{"its host holds it", hosts{"A": nil, "B": held}, false, true},
		{"its host's agent is dead", hosts{"A": nil}, false, true},
		{"it died with its host", hosts{"A": nil, "B": nil}, false, false},
		{"its source has yet to call it in doubt", hosts{"A": held, "B": nil}, false, true},
		{"it is in doubt", hosts{"A": inDoubt}, false, false},
		{"it is in doubt, and its host has just thawed", hosts{"A": inDoubt, "B": held}, true, true},
		{"it is in doubt, and that host has no copy", hosts{"A": inDoubt, "B": nil}, true, false},
	}
	for _, tt := range tests {
		if got := mayYetAnswer("db", tt.copies, "B", tt.revealed); got != tt.want {
			t.Errorf("%s: got %v, want %v", tt.name, got, tt.want)
		}
	}
}
