package soak

import (
	"testing"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

func TestASeedIsAScenario(t *testing.T) {
	harms := map[scenario.FaultKind]bool{}
	for seed := range uint64(300) {
		text := Round(seed)
		s, err := scenario.Parse([]byte(text))
		if err != nil || text != Round(seed) {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
		for _, fault := range s.Faults {
			harms[fault.Do] = true
		}
	}
	if len(harms) != 9 {
		t.Errorf("of the nine harms, only these are drawn: %v", harms)
	}
}
