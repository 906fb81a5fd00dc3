package soak

import (
	"testing"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

func TestASeedIsAScenario(t *testing.T) {
	kinds := map[scenario.FaultKind]bool{}
	for seed := range uint64(300) {
		text := Round(seed)
		s, err := scenario.Parse([]byte(text))
		if err != nil || text != Round(seed) {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
		for _, fault := range s.Faults {
			kinds[fault.Do] = true
		}
	}
	if len(kinds) != 9 {
		t.Errorf("of the nine kinds of fault, only these are drawn: %v", kinds)
	}
}
