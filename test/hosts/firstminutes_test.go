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
	const mount = "umount " + rig.Guests + "; mount "
	c.on(host, "systemctl stop var-lib-ferry-guests.automount; mount %s:%s %s", rig.Storage, rig.Export, rig.Guests)
	c.on(rig.Storage, "mkdir %s/other", rig.Export)

	c.expectDoctor(host, `ok +write tracking`, `ok +QEMU`, `ok .*: disks`, `ok .*: mount .*mounted hard`, `ok .*: shared +also seen by r1h0`,
		`ok +agent: MTU to other hosts .*10.0.2.1`, `warn +KVM .*requested feature`) // see rig.GuestCPU

	for _, mistake := range []struct{ on, make, doctor, trial, undo string }{
		{on: host, make: "chmod 600 /dev/kvm", doctor: `warn +KVM +guests will be emulated`, undo: "chmod 660 /dev/kvm"},
		{on: host, make: "chmod -x /usr/bin/qemu-system-x86_64", doctor: `warn +QEMU .*install qemu-system-x86`, undo: "chmod +x /usr/bin/qemu-system-x86_64"},
		{on: other, make: "ip link set eth0 mtu 1500", doctor: `FAIL +agent: MTU to other hosts +10.0.2.1: small packets arrive`, trial: "raise the MTU", undo: "ip link set eth0 mtu 1600"},
		{on: host, make: mount + "-o soft,nosharecache 10.0.0.1:/srv/shared " + rig.Guests, doctor: `FAIL .*: mount .*mounted soft`},
		{on: host, make: mount + "-o local_lock=all,nosharecache 10.0.0.1:/srv/shared " + rig.Guests, doctor: `FAIL .*: mount .*locks that other hosts cannot see`},
		{on: host, make: mount + "-o ro,nosharecache 10.0.0.1:/srv/shared " + rig.Guests, doctor: `warn .*: disks .*read-only`},
		{on: host, make: mount + "10.0.0.1:/srv/shared/other " + rig.Guests, doctor: `warn .*: shared +no other host`, trial: "do not share their storage"},
		{on: host, make: "umount " + rig.Guests, doctor: `warn .*: shared .*this host's own ext4`},
		{on: host, make: "rm -r " + rig.Guests, doctor: `warn .*does not exist`, trial: "mount the guests' shared storage"},
	} {
		c.on(mistake.on, "%s", mistake.make)
		c.expectDoctor(host, mistake.doctor)
		if mistake.trial != "" {
			if _, err := c.try(trialCommand); err == nil || !strings.Contains(err.Error(), mistake.trial) {
				t.Errorf("after `%s` a trial must fail with %q, and it ended with: %v", mistake.make, mistake.trial, err)
			}
		}
		if mistake.undo != "" {
			c.on(mistake.on, "%s", mistake.undo)
		}
	}
	if left := c.on(rig.Storage, "find %s -name 'trial-*' -o -name '.ferry-doctor-*'", rig.Export); left != "" {
		t.Errorf("these were left on the storage:\n%s", left)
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
