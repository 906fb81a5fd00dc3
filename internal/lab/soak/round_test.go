package soak

import (
	"regexp"
	"strings"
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

func TestAShortSoakHasEveryKindOfMaintenanceAndOfGuest(t *testing.T) {
	var all strings.Builder
	for seed := range uint64(2 * roundsPerLinux) {
		all.WriteString(Round(seed))
	}
	for _, wanted := range []string{`prepare: r2`, `drain: r2.* in: [1-9]`, `return: true`, `power_off`, `hypervisor: qemu, disk: true`, `hypervisor: libvirt`, `vm: linux, phase`} {
		if !regexp.MustCompile(wanted).MatchString(all.String()) {
			t.Errorf("no round has %q", wanted)
		}
	}
}

func TestASickFleetIsAScenarioWhoseDrainMustFinish(t *testing.T) {
	for seed := range uint64(300) {
		text, sick := SickFleet(seed)
		s, err := scenario.Parse([]byte(text))
		if err != nil || len(sick) < 2 || s.Steps[0].Expects(scenario.Partial) {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
	}
}

func TestLocalDisksIsAScenarioWithDrives(t *testing.T) {
	for seed := range uint64(300) {
		text := LocalDisks(seed)
		if s, err := scenario.Parse([]byte(text)); err != nil || !s.Fleet.Drives {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
	}
}
