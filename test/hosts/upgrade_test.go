package hosts

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

var upgradeFrom = flag.String("from", "HEAD^", "the commit from whose package a fleet is upgraded")

// buildOldPackage needs the commit in Git's history, which a shallow clone may lack.
func buildOldPackage(t *testing.T) (deb string) {
	tree := t.TempDir()
	script := `set -e; git archive "$1" | tar --extract --directory "$2"; TZ=UTC git log -1 --format=%cd.%h --date=format-local:%Y%m%d%H%M%S "$1"`
	cmd := exec.Command("bash", "-o", "pipefail", "-c", script, "bash", *upgradeFrom, tree)
	cmd.Dir, cmd.Stderr = "../..", os.Stderr
	commit, err := cmd.Output()
	if err != nil {
		t.Fatalf("check out %s: %v (in a shallow clone, run `git fetch --unshallow`)", *upgradeFrom, err)
	}
	dir, err := buildPackage(tree, t.Name(), "COMMIT="+strings.TrimSpace(string(commit)))
	must.Do(t, err)
	return filepath.Join(dir, "ferry.deb")
}

// The old version starts two guests and a stand-in on r0h0. They are then moved by each mix of versions:
// with a new controller alone, from an old agent to a new one, and by a new agent from an old keeper.
func TestAFleetIsUpgradedUnderADrain(t *testing.T) {
	c := newClusterOf(t, buildOldPackage(t), "r0h0", "r1h0")
	source, destination := addressOf["r0h0"], addressOf["r1h0"]
	old, current := c.on(source, "ferry version"), c.run("ferry version")
	c.logf("upgrading from %s to %s", strings.TrimSpace(old), current)
	if old == current {
		t.Fatal("both packages are of one commit")
	}
	db := c.createGuest("db", "r0h0", debianRaw)
	early := c.createGuest("early", "r0h0", smallGuest)
	c.run("ferry vm create standin --at r0h0 --memory 64MiB --dirty-rate 0.1MB/s %s", emulatedPause)
	db.run("echo on disk >/root/note; sync; echo in memory >/dev/note")
	early.run("echo in memory >/dev/note")

	c.upgrade(control)
	c.upgrade(destination)
	c.logf("%s", c.run("ferry move early --to r1h0"))

	// The drain has begun with its copying ahead. Both of its hosts now restart under it.
	c.logf("%s", c.run("ferry drain r0 --prepare"))
	keepers := c.on(source, listKeepers)
	sent := c.bytesSentBy(source)
	for _, machine := range []string{source, gateway, destination, control} {
		c.upgrade(machine)
		c.until(func() error {
			_, err := c.try("ferry drain r0 --prepare")
			return err
		})
	}
	if now := c.on(source, listKeepers); strings.Count(now, "/usr/bin/ferry (deleted)") != 2 || pids(now) != pids(keepers) {
		t.Fatalf("the old keepers must still run. Before the upgrade:\n%safter it:\n%s", keepers, now)
	}

	c.logf("%s", c.run("ferry drain r0; ferry undrain r0"))
	// The stand-in's 64 MiB are random, so one fresh copy of it would send all of them.
	if sent = c.bytesSentBy(source) - sent; sent > 48<<20 {
		t.Errorf("the source sent %d MiB after the preparation, so the prepared copies were not kept", sent>>20)
	}
	c.logf("the source sent %d KiB after the preparation", sent>>10)

	c.logf("%s", c.run("ferry move early --to r0h0"))
	for name, host := range map[string]string{"db": "r1h0", "standin": "r1h0", "early": "r0h0"} {
		if vm := c.vm(name); vm.Host != host || vm.State != "running" {
			t.Errorf("%s is %s on %s, and must run on %s", name, vm.State, vm.Host, host)
		}
	}
	notes := db.run("echo 3 >/proc/sys/vm/drop_caches; cat /root/note /dev/note") + early.run("cat /dev/note")
	if notes != "on disk\nin memory\nin memory\n" {
		t.Errorf("the guests' notes are %q", notes)
	}
	c.run("ferry audit")

	// Removing the package stops the agent, and still no guest.
	c.on(source, "dpkg --remove ferry; test $(systemctl show -P ActiveState ferry-agent) = inactive")
	early.run("true")
}

// The old version adopts a domain, which must run through all that the package does to libvirt's
// socket and hook: an upgrade, restarts of libvirtd, a reboot of its other host, and a removal.
func TestAFleetIsUpgradedUnderADomain(t *testing.T) {
	c := newClusterOf(t, buildOldPackage(t), "r0h0", "r1h0")
	here, there := addressOf["r0h0"], addressOf["r1h0"]
	c.startLibvirt(here, there)
	spec := domainSpec{name: "db", n: 61, bridges: []string{"br0"}, disks: 1}
	c.startDomain(here, spec)
	db := c.adopt("r0h0", spec)
	db.startWorkload()
	checkPings := c.ping("client", db.ip)
	const (
		runs       = "virsh list --state-running --name | grep -x db"
		doorStands = "ferry doctor --wait 2m | grep -E '^ok +door'"
	)
	awaitOn := func(host, script string) {
		c.until(func() error {
			_, err := c.tryOn(host, "%s", script)
			return err
		})
	}

	c.upgrade(control)
	c.install("ferry.deb", here) // the new hook, beside the old agent
	c.on(here, "systemctl restart libvirtd; %s", runs)
	for _, machine := range []string{here, there, gateway} {
		c.upgrade(machine)
	}
	for _, restart := range []string{"true", "systemctl restart libvirtd", "systemctl stop libvirtd 'libvirtd*.socket'; systemctl start libvirtd", "systemctl restart ferry-agent"} {
		c.on(here, "%s; %s", restart, runs)
		awaitOn(here, doorStands)
		c.on(here, "virsh desc db --live --config after a restart")
		c.logf("the door stands after `%s`", restart)
	}
	c.drainAndReturn(db)
	checkPings()
	db.checkWorkload("r0h0", "r1h0")

	// As the host boots, ferry-door.service stands before libvirtd starts the domain.
	c.on(here, `
		printf '[Service]\nExecStartPre=-ip link add br0 up type bridge\n' | install -D /dev/stdin /etc/systemd/system/libvirtd.service.d/bridge.conf
		systemctl enable libvirtd
		virsh autostart db
		sync`)
	c.CutPower(here)
	c.boot(here)
	awaitOn(here, runs+"; systemctl is-active ferry-door; "+doorStands)
	db.awaitShell()
	c.awaitState("db", "running")

	c.on(here, "dpkg --remove ferry")
	awaitOn(here, runs)
	c.on(here, "systemctl restart libvirtd; %s; virsh destroy db; virsh start db", runs)
}

// listKeepers prints the process number and the program of each keeper.
const listKeepers = `for pid in $(pgrep -f '^ferry-keeper'); do echo $pid $(readlink /proc/$pid/exe); done`

func pids(keepers string) string { return strings.ReplaceAll(keepers, " (deleted)", "") }

// upgrade does to one machine what the installation guide says.
func (c *cluster) upgrade(address string) {
	c.t.Helper()
	c.install("ferry.deb", address)
	c.on(address, "systemctl try-restart 'ferry-*.service'; ferry doctor --wait 2m")
	c.until(func() error {
		hosts, err := c.try("ferry host list")
		if strings.Contains(hosts, "unreachable") {
			return fmt.Errorf("a host has not come back:\n%s", hosts)
		}
		return err
	})
	c.logf("upgraded %s", address)
}

// bytesSentBy counts what has left a host's interface, since an agent's own counts restart with it.
func (c *cluster) bytesSentBy(address string) int64 {
	c.t.Helper()
	var links []struct {
		Stats64 struct{ TX struct{ Bytes int64 } }
	}
	must.Do(c.t, json.Unmarshal([]byte(c.on(address, "ip -json -stats link show eth0")), &links))
	return links[0].Stats64.TX.Bytes
}
