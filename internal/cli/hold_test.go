package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAHoldShowsInEveryDryRunWithTheWayOn(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --count 2 --tenant bank --at r0h0")
	r.expect(0, "vm create web --tenant shop --at r0h0")
	r.expect(0, "vm hold", "no VM is held")
	r.expect(0, "vm hold --tenant bank --until 48h30m --reason audit", "held: tenant bank (2 VMs)")
	for _, order := range []string{"drain r0", "drain r0 --dry-run", "move db-0", "drain r0 --at 1h"} {
		r.expect(3, order, "ann's hold of tenant bank", "(audit)", "ferry vm hold --lift --tenant bank")
	}
	r.expect(0, "move web --dry-run")
	r.expect(0, "status", "tenant bank", "audit")
	r.expect(3, "rollout r0 --dry-run --deadline 1h", "r0 has VMs under ann's hold", "ferry vm hold --lift --tenant bank")
	r.expect(0, "rollout r0 --dry-run --deadline 50h", "r0 has VMs under ann's hold")
	r.expect(0, "drain r0 --dry-run --at 3d")
	r.expect(0, "drain r0 --dry-run --deadline 49h", "about 48h", "waiting: db-0 and db-1", "(audit)", "ferry vm hold --lift --tenant bank")

	r.expect(0, "vm hold db --until 1h --reason backup", "held: group db", "other holds", "audit")
	r.expect(0, "vm hold --lift --tenant bank", "lifted: ann's hold of tenant bank", "backup")
	r.expect(3, "move db-1", "ferry vm hold --lift db")
	r.expect(0, "vm delete db")
	r.expect(0, "vm hold --json", `"kind": "group"`)
	r.expect(0, "vm hold --lift db", "lifted")
	r.expect(0, "vm hold", "no VM is held")
	r.expect(0, "events bank", "vm.hold", "vm.unhold")
}

func TestBadHoldsAndHistoriesChangeNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --tenant bank")
	for line, said := range map[string]string{
		"vm hold db":                                     "--until",
		"vm hold db --until 1h":                          "--reason",
		"vm hold db --until soon --reason x":             `--until "soon" is not a time`,
		"vm hold db --until -1h --reason x":              "in the past",
		"vm hold --until 1h --reason x":                  "or a tenant",
		"vm hold db --tenant bank --until 1h --reason x": "or a tenant",
		"vm hold db dbb --until 1h --reason x":           "did you mean db?",
		"vm hold --tenant bnak --until 1h --reason x":    "bnak",
		"vm hold db --lift --until 1h":                   "at once",
		"history --tenant bnak":                          "bnak",
		"history dbb --since 1d":                         "dbb",
		"history --since -1h":                            "future",
		"history --since yesterday":                      "--since",
	} {
		r.expect(2, line, said)
	}
	r.expect(0, "vm hold", "no VM is held")
	r.expect(0, "history --tenant bank --since 30d", "no move")
	r.expect(0, "history db --since 2020-01-31 --json", "[]")
}

// Bug 1822.
func TestTheHistoryTakesTheNamesThatOtherCommandsTake(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r1h0")
	r.expect(0, "vm create other --at r1h0")
	r.expect(0, "vm stop web other")
	r.expect(0, "drain r1 --exclude r0h1 --id away")
	r.expect(0, "vm start web other")
	r.setDead("r0h0", true)
	r.expect(0, "host evacuate r0h0 --fenced")
	r.await("the moves are in the history", func() bool { return strings.Contains(r.expect(0, "history --since 1d"), "3 moves") })
	for _, flag := range []string{"", " --since 1d"} {
		r.expectNot(0, "history web"+flag, "other", "web-0", "web-1")
		r.expectNot(0, "history group/web"+flag, "other", "web-0", "web-1")
		r.expectNot(0, "history vm/web-0"+flag, "web-1", "web-0")
		for _, wrong := range []string{"vm/web", "group/web-0", "vm/", "wbe"} {
			r.expect(2, "history "+wrong+flag, "no VM or group is named")
		}
	}
	r.expect(0, "vm delete other")
	for _, name := range []string{"other", "vm/other", "other --since 1d", "vm/other --since 1d"} {
		r.expectNot(0, "history "+name, "web", "other")
	}
}

func TestAHoldOutlastsTheLossOfItsRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db")
	r.expect(0, "vm hold db --until 1d --reason audit")
	r.stopController()
	must.Do(t, r.ledger.PutDocument(t.Context(), "vm-holds", nil))
	r.afterLeaderRestarts()
	r.expect(3, "move db", "audit")
}

func TestAScheduleTellsEachVMOnceOfEachWindow(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	await := func(filter string, want int) {
		t.Helper()
		for until := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			if out := r.expect(0, "events "+filter); strings.Count(out, "\n") == want {
				return
			} else if time.Now().After(until) {
				t.Fatalf("want %d events of %s, and got\n%s", want, filter, out)
			}
		}
	}
	r.expect(0, "vm create db --count 2 --tenant bank --at r0 --memory 64MiB")
	r.expect(0, "vm create far --at r1 --memory 64MiB")
	r.expect(0, "drain r0 --at 7d --id night --detach")
	r.expect(0, "events db-1", "move.scheduled", "tenant=bank", "job=night", "opens=")
	r.stopController()
	r.afterLeaderRestarts()
	r.expect(0, "vm create late --at r0 --memory 64MiB")
	await("move.scheduled", 3)
	r.expect(0, "drain r0 --at 8d --id night --detach")
	await("move.scheduled", 6)
	r.expect(0, "cancel night")
	await("move.unscheduled", 3)

	r.expect(0, "rollout r1 --at 7d --detach")
	await("move.scheduled", 7)
}
