package hosts

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/install/trial"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/test/rig"
)

const trialCommand = "ferry trial r0h0 r1h0 --client gateway " + emulatedCPU + " " + emulatedPause

func TestATrialMovesAGuestAndLeavesNothingBehind(t *testing.T) {
	c := newCluster(t, "r0h0", "r1h0")
	before := c.leftovers()
	out := c.run(trialCommand + " --json")
	c.logf("%s", out)
	var result trial.Result
	must.Do(t, json.Unmarshal([]byte(out), &result))

	if len(result.Links) != 2 || len(result.Moves) != 2 || result.Accelerator != "kvm" || result.PagesChecked == 0 || result.BlocksChecked == 0 {
		t.Fatal("the trial did not measure both links, and move a guest under KVM there and back")
	}
	for _, move := range result.Moves {
		if move.Silence <= 0 || move.Requests == 0 {
			t.Errorf("the client did not listen to the move to %s", move.To)
		}
	}
	if result.Tracking == nil {
		t.Error("the guest's writes did not show the cost of tracking")
	}
	if after := c.leftovers(); after != before {
		t.Errorf("before the trial there was:\n%s\nand after it:\n%s", before, after)
	}
}

// leftovers lists what a trial could leave behind.
func (c *cluster) leftovers() string {
	c.t.Helper()
	return c.run("ferry vm list --json | grep '\"name\"'") + c.on(rig.Storage, "ls %s", rig.Export)
}

func TestDoctorAndATrialFindEachMistake(t *testing.T) {
	c := newCluster(t, "r0h0", "r1h0")
	host, other := addressOf["r0h0"], addressOf["r1h0"]
	remount := func(what string) { c.on(host, "umount %s; mount %s %[1]s", rig.Guests, what) }
	c.on(host, "systemctl stop var-lib-ferry-guests.automount; mount %s:%s %s", rig.Storage, rig.Export, rig.Guests)
	c.on(rig.Storage, "mkdir %s/other", rig.Export)

	c.expectDoctor(host, `ok +write tracking`, `ok +QEMU`, `ok .*: disks`, `ok .*: mount .*mounted hard`, `ok .*: shared +also seen by r1h0`,
		`ok +agent: MTU to other hosts .*10.0.2.1`, `warn +KVM .*requested feature`) // see rig.GuestCPU

	c.on(host, "chmod 600 /dev/kvm")
	c.expectDoctor(host, `warn +KVM +guests will be emulated`)
	c.on(host, "chmod -x /usr/bin/qemu-system-x86_64")
	c.expectDoctor(host, `warn +QEMU .*install qemu-system-x86`)

	c.run("ip link set %s mtu 1500", rig.Port(other)) // on the switch, where neither host can see it
	c.expectDoctor(host, `FAIL +agent: MTU to other hosts +10.0.2.1: small packets arrive`)
	c.expectTrialToFail("raise the MTU")
	c.run("ip link set %s mtu 1600", rig.Port(other))

	remount("-o nosharecache,soft 10.0.0.1:/srv/shared")
	c.expectDoctor(host, `FAIL .*: mount .*mounted soft`)
	remount("-o vers=3,nolock 10.0.0.1:/srv/shared")
	c.expectDoctor(host, `FAIL .*: mount .*locks that other hosts cannot see`)
	remount("-o nosharecache,ro 10.0.0.1:/srv/shared")
	c.expectDoctor(host, `warn .*: disks .*read-only`)
	remount("10.0.0.1:/srv/shared/other")
	c.expectDoctor(host, `warn .*: shared +no other host`)
	c.expectTrialToFail("do not share their storage")

	c.on(host, "umount %s", rig.Guests)
	c.expectDoctor(host, `warn .*: shared .*this host's own ext4`)
	c.on(host, "rm -r %s", rig.Guests)
	c.expectDoctor(host, `warn .*does not exist`)
	c.expectTrialToFail("mount the guests' shared storage")

	if left := c.on(rig.Storage, "find %s -name 'trial-*' -o -name '.ferry-doctor-*'", rig.Export); left != "" {
		t.Errorf("these were left on the storage:\n%s", left)
	}
}

func (c *cluster) expectTrialToFail(message string) {
	c.t.Helper()
	if _, err := c.try(trialCommand); err == nil || !strings.Contains(err.Error(), message) {
		c.t.Errorf("a trial must fail with %q, and it ended with: %v", message, err)
	}
}

// expectDoctor waits until doctor prints a line that begins with each pattern. It may not at
// once: doctor also reports a machine that is too busy to answer.
func (c *cluster) expectDoctor(address string, patterns ...string) {
	c.t.Helper()
	c.until(func() error {
		out, failure := c.tryOn(address, "ferry doctor")
		if strings.Contains(out, "FAIL") != (failure != nil) {
			c.t.Fatalf("doctor must fail exactly if a check does, and it ended with %v:\n%s", failure, out)
		}
		for _, pattern := range patterns {
			if !regexp.MustCompile("(?m)^" + pattern).MatchString(out) {
				return fmt.Errorf("doctor printed no line like %q:\n%s", pattern, out)
			}
		}
		c.logf("%s", regexp.MustCompile("(?m)^"+patterns[len(patterns)-1]+".*").FindString(out))
		return nil
	})
}
