package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	ferrylab "github.com/tallowmere/ferry/internal/lab"
)

// cutRack has more VMs on each source than move at once, so that a cut meets moves
// that are under way and moves that have not begun.
const cutRack = `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 200Mbit}
vms: [{group: web, count: 8, at: r0, memory: 32MiB, dirty: {rate: 1MB/s}, policy: {max_silence: 2s}}]
traffic: [{to: web, from: r1, rate: 200}]
`

// cutsForGood lists faults that begin at a phase of the first move to reach it, and never end.
func cutsForGood(when string, cuts ...string) string {
	var faults strings.Builder
	for _, cut := range cuts {
		trigger := "{vm: any, phase: " + when + "}"
		if when == "start" {
			trigger = "{at: 0s}"
		}
		words := strings.Fields(cut) // such as "source > store", or "source x store" for both ways
		fmt.Fprintf(&faults, "  - {when: %s, do: cut, target: %s, from: %s, one_way: %v}\n", trigger, words[0], words[2], words[1] == ">")
	}
	return faults.String()
}

func TestADrainFinishesThoughACutNeverEnds(t *testing.T) {
	t.Parallel()
	for _, story := range []string{
		"copying: destination x store",
		"transferred: destination > store",
		"transferred: store > destination",
		"transferred: destination x store, destination x controllers",
		"start: r1 x store",
		"copying: source x store",
		"transferred: source > store",
		"start: store > r0",

		"start: controller x r0",
		"copying: controller > source",
		"transferred: source > controller",
		"start: controller x r1",
		"copying: destination > controller",
		"copying: controller x store",
		"copying: controller x reflectors",
		"copying: controller x r0, r0 x store",

		"copying: source x reflector",
		"transferred: reflector > destination",

		"copying: source > destination",
		"transferred: destination > source",
		"transferred: source x destination, destination x store",
	} {
		t.Run(strings.NewReplacer(":", "", ",", " and", " x ", " from ", " > ", " one way to ").Replace(story), func(t *testing.T) {
			when, cuts, _ := strings.Cut(story, ":")
			newLab(t, cutRack+"steps: [{drain: r0, deadline: 90s}, {power_off: r0}]\nfaults:\n"+cutsForGood(when, strings.Split(cuts, ",")...)).run()
		})
	}
}

// The destination gives its copy up while the store is away, and only the ledger can tell the source.
func TestAPauseEndsOnceTheStoreIsBackThoughACutNeverEnds(t *testing.T) {
	newLab(t, `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 200Mbit}
vms: [{group: web, count: 1, at: r0, memory: 32MiB, dirty: {rate: 1MB/s}, policy: {max_silence: 20s}}]
traffic: [{to: web, from: r0, rate: 200}]
steps: [{drain: r0, deadline: 120s}]
faults:
  - {when: {vm: any, phase: paused}, do: kill, target: store, for: 5s}
  - {when: {vm: any, phase: transferred}, do: cut, target: source, from: destination}`).run()
}

func TestNoLeaderYieldsWhenNoControllerReachesTheRack(t *testing.T) {
	l := newLab(t, cutRack+`
steps: [{wait: 3s}, {drain: r0, deadline: 12s, expect: [partial, refused]}]
faults: [{when: {at: 0s}, do: cut, target: controllers, from: r0}]`)
	l.run()
	if yields := l.countInLogs("controller*", "yielding the lead"); yields > 0 {
		t.Errorf("the lead was yielded %d times", yields)
	}
}

// countInLogs counts a text in the logs of the nodes whose names match a pattern.
func (l *lab) countInLogs(nodes, text string) (count int) {
	paths, _ := filepath.Glob(filepath.Join(ferrylab.LogDir(l.dir), nodes+".log"))
	if len(paths) == 0 {
		l.t.Fatalf("no node is named like %s", nodes)
	}
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		count += strings.Count(string(log), text)
	}
	return count
}
