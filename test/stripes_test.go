package test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestARolloutInStripes(t *testing.T) {
	l, script := newLab(t, `
fleet: {modelled: true, racks: 3, hosts_per_rack: 6, host_memory: 1GiB, store_members: 1, reflectors: 1}
vms: [{group: web, count: 72, at: all, memory: 64MiB}]`).up(), patchScript(t.TempDir())
	for order, complaint := range map[string]string{
		"--stripe 0": "1 or more", "--stripe 1000": "from 1 to 64", "--max-fill 90": "such as 90%", "--max-fill 101%": "such as 90%", "--stripe 2 --bandwidth 2Mbit": "1Mbit or more",
	} {
		l.expect(2, "rollout --all "+order, complaint)
	}
	l.expect(2, "host check r0h0+typo", `no host is named "typo"`)
	l.expect(3, "rollout --all --stripe 2 --max-fill 25% --dry-run", "raise --max-fill")
	l.expect(0, "rollout --all --stripe 2 --dry-run", "9 parts of racks would take 4 waves", "whole racks, with --at-once 1, would take 3 waves", "are faster")
	l.expect(0, "rollout --all --dry-run", "stripes, with --stripe 2 --at-once 3, would take 4 waves")
	l.ferry("drain", "r1", "--at", "48h", "--id", "later", "--detach")

	out := l.ferry("rollout", "--all", "--stripe", "2", "--max-fill", "50%", "--hard-reset", "--run", script.command(t))
	if !strings.Contains(out, "9 of 9 parts of racks done") || !strings.Contains(out, "every host has rebooted") {
		t.Error(out)
	}
	if commands := strings.Split(script.log(), ", "); len(commands) != 9 || commands[0] != "r0h0+r0h1:r0h0 r0h1" || !slices.Contains(commands, "r2h4+r2h5:r2h4 r2h5") {
		t.Error("the commands:", commands)
	}
	l.expect(0, "status", "later", "scheduled")

	var vms []struct{ Host string }
	must.Do(t, json.Unmarshal([]byte(l.ferry("vm", "list", "--json")), &vms))
	count := map[string]int{}
	for _, vm := range vms {
		count[vm.Host]++
		count[vm.Host[:len("r0")]]++
	}
	for place, n := range count {
		if isRack := len(place) == len("r0"); isRack && (n < 20 || n > 28) || !isRack && n > 8 {
			t.Errorf("%s has %d VMs, but each rack had 24, and 8 fill half of a host", place, n)
		}
	}

	l.ferry("rollout", "r1", "--hard-reset", "--run", script.command(t))
	l.expect(0, "status", "later", "scheduled")
}

func TestStripesGoOnWithNoOperatorAfterThePowerOfTheControlPlaneIsCut(t *testing.T) {
	newLab(t, `
fleet: {modelled: true, racks: 3, hosts_per_rack: 4, host_memory: 1GiB}
vms: [{group: web, count: 24, at: all, memory: 64MiB}]
steps: [{rollout: all, stripe: 2, reboot: 1s, deadline: 10m}]
faults:
  - {when: {phase: committed, nth: 10}, do: crash, target: controllers, for: 2s}
  - {when: {phase: committed, nth: 10}, do: crash, target: store, for: 2s}`).run()
}
