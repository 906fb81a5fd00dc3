package cli

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAHostThatLostItsSettingsIsNotSafeToPowerOff(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	host := must.Get(r.ledger.Host(t.Context(), "r0h0"))
	host.Rack, host.Memory = "", 0
	r.register(host)
	for _, place := range []string{"r0", "r0h0"} {
		r.expect(3, "host check --wait 0 "+place, "NOT safe", "db runs on r0h0")
		r.expect(0, "drain --dry-run "+place, "1 VM", "db")
	}

	must.Do(t, r.ledger.UpdateHosts(t.Context(), []string{"r0h0"}, func(h *fleet.Host) { h.Rack = "" }))
	r.expect(3, "host check --wait 0 r0", "NOT safe", "r0h0 holds VMs but names no rack")
}

func TestVMsAreCreatedListedAndDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r0 --tenant shop", "web-0", "web-1", "r0h0", "r0h1")
	r.expect(0, "vm create db --at r1 --ip 100.64.0.10 --mac 02:00:00:00:00:01")

	var listed []map[string]any
	must.Do(t, json.Unmarshal([]byte(r.expect(0, "vm list --at r1 --json")), &listed))
	want := map[string]any{"name": "db", "host": "r1h0", "tenant": "default", "ip": "100.64.0.10", "mac": "02:00:00:00:00:01", "sequence": 1.0, "state": "running"}
	for field, value := range want {
		if len(listed) != 1 || listed[0][field] != value {
			t.Fatalf("want one VM with %s = %v, got %v", field, value, listed)
		}
	}
	if out := r.expect(0, "vm list --tenant shop", "web-1"); strings.Contains(out, "r1h0") {
		t.Errorf("another tenant's VM is listed:\n%s", out)
	}

	r.expect(0, "vm policy web --max-silence 20ms", "20ms", "0.9")
	r.expect(0, "vm policy web-1 --max-slowdown 0.5", "20ms", "0.5")
	r.expect(0, "vm delete web", "web-0 and web-1")
	r.expect(2, "vm list web-0")

	r.expect(0, "vm delete db")
	r.expect(0, "vm create db2 --mac 02:00:00:00:00:01")
	if sequence := r.record("db2").Sequence; sequence <= 2 {
		t.Errorf("a reused MAC starts at sequence %d, which its tombstone outranks", sequence)
	}
}

func TestHostsAreCordonedDeclaredDownAndRemoved(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "cordon r0", "cordoned: r0 (2 hosts)")
	r.expect(3, "vm create db --at r0", "cordoned")
	r.expect(0, "vm create db", "r1h0")
	r.expect(3, "host remove r1h0", "db")
	r.expect(0, "host down r1h0", "WARNING: r1h0 has 1 VM")
	r.expect(3, "host check r1 --wait 0", "db runs on r1h0")
	r.expect(0, "host up r1h0")

	r.setDead("r0h1", true)
	r.expect(3, "host check r0 --wait 0", "ferry host down r0h1")
	r.expect(0, "host down r0h1")
	r.expect(0, "host check r0", "r0 is safe to power off")
	r.expect(0, "host list r0h1", "down,cordoned")
	r.expect(0, "host remove r0h1")
	r.expect(2, "host list r0h1")
	r.expect(3, "undrain r0", "ann's cordon of r0", "ferry uncordon r0")
	r.expect(0, "uncordon r0", "uncordoned: r0 (1 host)")

	r.expect(2, "host add frr --addr 10.0.0.1", "r0h0")
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "audit", "3 endpoints")
}

func TestARefusedDrainChangesNothingAndCanBeExplained(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create big --count 2 --memory 768MiB --at r0")
	r.expect(3, "drain r0 --id first", "no room", "nothing was changed")
	if out := r.expect(0, "host list"); strings.Contains(out, "cordoned") {
		t.Errorf("a refused drain has cordoned hosts:\n%s", out)
	}
	r.expect(0, "history", "first", "ann", "drain r0", "refused")
	r.expect(0, "explain r0", "no room")
	r.expect(3, "attach first")
	r.expect(1, "pause first", "already ended")
	r.expect(0, "drain r1", "r1 is safe to power off")
}

func TestMistakesExitWithTwoAndSayWhatToDo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2")
	for line, said := range map[string]string{
		"drain":                             "ferry drain --help",
		"drain r0 --deadline 0s":            "--deadline",
		"drain r0 --bandwidth fast":         "10Gbit",
		"drain r9":                          "did you mean r0 or r1?",
		"move wbe-1":                        "did you mean web-1?",
		"move web-1 --to r1-h0":             "did you mean r1h0?",
		"undrain r0 --dry-run":              "--return",
		"vm create web-0 --memory 1MiB":     "already a different VM",
		"vm create guest --cpus 2":          "--kernel or --disk",
		"vm create db --count 2 --disk /db": "one by one",
		"vm policy web --max-slowdown 50":   "from 0 to 1",
		"recover nobody":                    "ferry vm list",
		"cancel":                            "nothing has been drained",
		"token --role king --name ann":      "not a role",
	} {
		r.expect(2, line, said)
	}
	expect(t, 2, "vm lst", "did you mean list?")
	expect(t, 2, "vm list --config /nonexistent", "ferry join")
	expect(t, 2, "join nonsense", "ferry token")
}

func TestRevokingAMistypedNameFails(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, mistake := range []string{"host r0ho", "host r0", "operator r0h0"} {
		r.expect(2, "revoke "+mistake, "nothing was revoked", "--force")
	}
	r.expect(0, "revoke host r0h0", "revoked: host r0h0")
	r.expect(0, "revoke reflector made-by-init --force", "revoked: reflector made-by-init")
}

func TestAHostThatRunsVMsDoesNotStayDeclaredDown(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	r.expect(0, "cordon r0h0")
	r.expect(0, "host check r0h0", "r0h0 is safe to power off", "WARNING: the ledger still has VMs on r0h0")

	r.setDead("r0h0", false)
	for giveUp := time.Now().Add(time.Minute); must.Get(r.ledger.Host(t.Context(), "r0h0")).Down; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("r0h0 runs db, and is still declared down")
		}
	}
	r.setDead("r0h0", true)
	r.expect(3, "host check r0h0 --wait 0", "NOT safe")
}

func TestAStrayCopyCanBeDiscardedAndTheVMItselfCannot(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	r.expect(0, "vm delete db")
	r.expect(0, "vm create db --at r1h0")
	r.setDead("r0h0", false)
	r.expect(3, "host check r0 --wait 0", "ferry vm discard db r0h0")

	r.expect(3, "vm discard db r1h0", "no stray")
	r.expect(2, "vm discard bd r0h0", "no copy")
	r.setDead("r1h0", true)
	r.expect(3, "vm discard db r0h0", "may be the only one")
	r.setDead("r1h0", false)
	r.expect(0, "vm discard db r0h0", "discarded")
	r.expect(0, "cordon r0")
	r.expect(0, "host check r0", "r0 is safe to power off")
	r.expect(0, "vm list db", "running")
}

func TestAStrayCopyCanBeDiscardedAfterARestore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	r.register(fleet.Host{Name: contradictedHost, Rack: "r2", Addr: netip.MustParseAddr("10.0.0.9"), Memory: fleet.GiB, Link: 10 * fleet.Gbit})
	r.hold(contradictedHost, "db", runningCopy(r.record("db")))
	r.expect(0, "vm discard db "+contradictedHost, "discarded")
}

func TestOnlyAPlaceThatIsHeldIsSafeToPowerOff(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "status", "nothing is scheduled")
	r.expect(3, "host check r0 --wait 0", "NOT safe", "r0h0 is open")
	r.expect(0, "cordon r0h1 --reason DIMM")
	r.expect(3, "host check r0 --wait 0", "r0h0 is open")
	r.expect(0, "drain r0 --id fw --reason firmware", "r0 is safe to power off")
	r.expect(0, "status", "fw", "safe", "ann", "firmware", "r0h1", "DIMM")
	var listed []struct{ Name, Place, Stage, Owner, Reason string }
	must.Do(t, json.Unmarshal([]byte(r.expect(0, "status --json")), &listed))
	if got := fmt.Sprint(listed); got != "[{fw r0 safe ann firmware}]" {
		t.Errorf("the status is %s", got)
	}

	// The store itself refuses a VM, whatever a controller has decided.
	r.expect(0, "vm create db")
	late := r.record("db")
	late.Name = "late"
	late.Host = "r0h0"
	if err := r.ledger.Create(t.Context(), late); err == nil || !strings.Contains(err.Error(), "held by ann's maintenance fw") {
		t.Errorf("creating a VM on a host that is safe to power off: %v", err)
	}
	entry := must.Get(r.ledger.VM(t.Context(), "db"))
	moving := entry.VM
	moving.Move = fleet.Move{ID: "late", From: "r1h0", To: "r0h0", State: fleet.Open}
	if _, _, err := r.ledger.Swap(t.Context(), entry, moving); !ledger.Denied(err) {
		t.Errorf("opening a move to a host that is safe to power off: %v", err)
	}

	// A host stays part of its maintenance, whatever rack it names later.
	renamed := must.Get(r.ledger.Host(t.Context(), "r0h0"))
	renamed.Rack = "r9"
	r.register(renamed)
	r.hold("r0h0", "db", runningCopy(r.record("db")))
	r.expect(3, "host check r0 --wait 0", "runs on r0h0")
	r.hold("r0h0", "db", nil)

	r.expect(1, "uncordon r0h0", "stays cordoned", "ferry undrain r0")
	r.expect(3, "undrain r0h0", "stays cordoned", "ferry undrain r0")
	r.expect(0, "undrain r0", "1 of 2 hosts", "ann's cordon of r0h1 (DIMM) still holds r0h1")
	r.expect(0, "status --json", "[]")
}

func TestAScheduleIsNamedToBeChanged(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "drain r0 --at 8h --detach --id night", "accepted", "the window:")
	r.expect(3, "drain r0", "ann has scheduled r0 to be drained", "--now", "nothing was changed")
	r.expect(2, "drain r0 --id night", "--at")
	r.expect(2, "cancel", "must be named")
	r.expect(0, "drain r0 --at 2090-01-31T02:00:00Z --detach --id night", "2090-01-3")
	r.expect(0, "pause night")
	r.expect(0, "status", "scheduled, AT RISK", "2090-01-3", "paused by ann")
	r.expect(0, "cancel night", "called off")
	r.expect(0, "status", "nothing is scheduled")
}

func TestAReturnOfNoVMsStillReopensItsHosts(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0")
	r.setDead("r0h1", true)
	r.expect(0, "host down r0")
	r.expect(0, "undrain r0 --return", "back in service: r0 (2 hosts)")
	if out := r.expect(0, "host list r0"); strings.Contains(out, "down") || strings.Contains(out, "cordoned") {
		t.Errorf("after the return, the hosts are:\n%s", out)
	}
}

func TestOneRackLeavesAScheduleOfTwo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0 r1 --at 8h --detach --id both")
	r.expect(0, "drain r1 --at 168h --detach --id week")
	r.expect(0, "drain r1 --now", "takes the place of job both for r1", "r1 is safe")
	r.expect(0, "explain both", "drain r0 at")
	r.expect(2, "cancel r1", "must be named by its id", "week")
	r.expect(0, "cancel r0", "called off")
	r.expect(0, "status", "week", "scheduled", "safe")
}
