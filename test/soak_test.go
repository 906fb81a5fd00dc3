package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/soak"
)

func TestASoakRoundCanBeReplayed(t *testing.T) {
	l := newLab(t, soak.Round(2000))
	if out := l.ferry("lab", "soak", "--replay", "2000"); !strings.Contains(out, "in 1 round from seed 2000: 0 failed") {
		t.Error(out)
	}
}

// Each of these is a round that failed, cut down to what mattered.
func TestWhatSoaksHaveFound(t *testing.T) {
	t.Parallel()
	const small = `
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 1GiB, endpoints: 10}
vms: [{group: db, at: r0h0, memory: 16MiB, dirty: {rate: 1MB/s}}]
traffic: [{to: db, from: r2h0, rate: 1000}]
`
	for name, story := range map[string]string{
		"a client's host and the whole store restart together": `
steps: [{wait: 12s}]
faults:
  - {when: {at: 100ms}, do: crash, target: r2h0, for: 1s}
  - {when: {at: 100ms}, do: rewind, target: store, for: 200ms}`,

		"a client's host and the whole store forget it together": `
steps: [{wait: 12s}]
faults:
  - {when: {at: 100ms}, do: crash, target: r2h0, for: 1s}
  - {when: {at: 100ms}, do: wipe, target: store, for: 200ms}`,

		"the store forgets the endpoints, and then the reflectors do": `
steps: [{wait: 5s}, {move: db, to: r1h0}]
faults:
  - {when: {at: 100ms}, do: wipe, target: store, for: 200ms}
  - {when: {at: 3s}, do: kill, target: reflectors, for: 200ms}`,
	} {
		t.Run(name, func(t *testing.T) { newLab(t, small+story).run() })
	}
}
