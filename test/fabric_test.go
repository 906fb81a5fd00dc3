package test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/fabricbench"
)

// The benchmark fails by itself if a table misses a move or goes back. Its times
// are not judged here.
func TestEveryTableGetsEveryMove(t *testing.T) {
	for suite, trials := range map[string]string{"faults": "kill,reboot,outage", "pairs": "freeze,stick,burst", "frr": "burst"} {
		t.Run(suite, func(t *testing.T) {
			l := newLab(t, smallFabric) // only for its room and its directory
			out := l.ferry("bench", "fabric", suite, "--trials", trials, "--endpoints", "100", "--routes", "200", "--rate", "50", "--runs", "1", "--json")
			var result fabricbench.Result
			if err := json.Unmarshal([]byte(out), &result); err != nil || len(result.Trials) != strings.Count(trials, ",")+1 {
				t.Errorf("%v: %s", err, out)
			}
		})
	}
}
