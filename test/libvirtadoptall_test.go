package test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// In these tests a manager creates and deletes domains with virsh, and nobody tells Ferry.

func newFollowingLab(t *testing.T) (l *libvirtLab, here, there *libvirtHost) {
	l, here, there = newLibvirtLab(t)
	for _, h := range l.hosts {
		h.agent = append(h.agent, "--adopt-all", "--adopt-max-silence", "10s")
		h.kill(h.pids(h.bin + "\x00agent")...)
		h.startAgent()
	}
	return l, here, there
}

// managed returns a domain as Nova would describe it, with a disk of its own.
func (l *libvirtLab) managed(name string) string {
	const metadata = `<metadata><nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'><nova:owner><nova:project uuid='1234'>acme</nova:project></nova:owner></nova:instance></metadata>`
	text := domainXML(name, diskXML(l.image(name+".raw", 'A'), "raw", "vda", ""))
	return strings.NewReplacer("<os>", metadata+"<os>", "<mac address='"+domainMAC+"'/>", "").Replace(text)
}

func (h *libvirtHost) create(text string, transient bool) {
	script := "virsh define $f; virsh start $(sed -n 's#.*<name>\\(.*\\)</name>.*#\\1#p' $f)"
	if transient {
		script = "virsh create $f"
	}
	h.sh("f=$(mktemp -p /run); cat >$f <<'END'\n%s\nEND\n%s; rm $f", text, script)
}

type followedVM struct{ Name, Host, Tenant, State string }

// followed is safe in any goroutine. It is nil if the command has failed.
func (l *libvirtLab) followed() map[string]followedVM {
	var list []followedVM
	if json.Unmarshal([]byte(l.try("vm", "list", "--json").stdout), &list) != nil {
		return nil
	}
	byName := map[string]followedVM{}
	for _, vm := range list {
		byName[vm.Name] = vm
	}
	return byName
}

// awaitRecords waits until the records are just those, each as NAME HOST STATE.
func (l *libvirtLab) awaitRecords(want ...string) {
	l.t.Helper()
	var got []string
	want = slices.Sorted(slices.Values(want))
	if !soon(func() bool {
		vms := l.followed()
		got = nil
		for _, vm := range vms {
			got = append(got, strings.Join([]string{vm.Name, vm.Host, vm.State}, " "))
		}
		slices.Sort(got)
		return vms != nil && slices.Equal(got, want)
	}) {
		l.t.Fatalf("the records are %q, want %q", got, want)
	}
}

func TestOnlyADomainThatItsManagerHasDeletedIsReleased(t *testing.T) {
	l, here, there := newFollowingLab(t)
	transient := []string{"ended", "parked", "crashed"}
	var running []string
	for _, name := range slices.Concat(transient, strings.Fields("deleted off unloaded migrated released reborn")) {
		here.create(l.managed(name), slices.Contains(transient, name))
		running = append(running, name+" r0h0 running")
	}
	l.awaitRecords(running...)
	l.expect(0, "vm list --tenant acme", "parked", "deleted")
	l.expect(0, "vm show off", "10s")

	l.ferry("vm", "stop", "parked", "--force")
	l.ferry("vm", "release", "released")
	l.ferry("vm", "policy", "migrated", "--max-silence", "7s")
	here.sh(`kill -9 $(cat /run/libvirt/qemu/crashed.pid); for d in ended deleted off unloaded reborn; do virsh destroy $d; done; virsh undefine deleted; virsh undefine reborn
		virsh migrate --live --persistent --undefinesource migrated '%s' --migrateuri tcp://%s`, libvirtd.Daemon(there.name).URI(), there.address())
	here.create(regexp.MustCompile(`<uuid>.*</uuid>`).ReplaceAllString(l.managed("reborn"), ""), false)

	// Neither a daemon that is down nor one that fails to load a definition has deleted anything.
	l.eventually("migrated has been followed", func() bool { return l.followed()["migrated"].Host == there.name })
	here.kill(here.pids("libvirtd")...)
	here.sh("cp /etc/libvirt/qemu/unloaded.xml /run/unloaded.xml; sed -i 's/<vcpu /<vcpu current=\"x\" /' /etc/libvirt/qemu/unloaded.xml")
	time.Sleep(12 * time.Second) // longer than a deleted domain keeps its record
	here.startLibvirt()
	if here.state("unloaded") != "" {
		t.Fatal("libvirt has loaded the spoilt definition")
	}
	kept := []string{"parked r0h0 stopped", "crashed r0h0 lost", "off r0h0 stopped", "unloaded r0h0 stopped", "migrated r1h0 running", "reborn r0h0 running"}
	l.awaitRecords(kept...)
	l.ferry("vm", "stop", "crashed") // bug 2162
	kept[1] = "crashed r0h0 stopped"
	here.sh("virsh destroy reborn; virsh undefine reborn") // whose release shows that the others have had their time
	l.awaitRecords(kept[:5]...)
	l.expect(0, "vm show migrated", "7s")
	l.expect(0, "events", "vm.adopt", "vm.release")

	here.sh("virsh destroy released; virsh start released")
	l.ferry("vm", "start", "parked")
	l.awaitRecords(slices.Concat(kept[1:5], []string{"parked r0h0 running", "released r0h0 running"})...)
}

// The destination has had a copy, has the record, and has no domain. But nobody has deleted that.
func TestADomainThatAnEvacuationCannotBootIsNotReleased(t *testing.T) {
	l, here, there := newFollowingLab(t)
	here.create(l.managed("db"), false)
	there.create(l.managed("witness"), false)
	l.awaitRecords("db r0h0 running", "witness r1h0 running")
	struck := make(chan struct{})
	l.at(trace.Copying, func() { here.powerOff(); close(struck) })
	l.moveUntil(struck)
	there.sh("printf '#!/bin/sh\\n[ $1/$2 != db/prepare ]\\n' | install /dev/stdin /etc/libvirt/hooks/qemu.d/refuse")
	l.eventuallySays("host list", "unreachable")
	t.Log(l.try("host", "evacuate", here.name, "--fenced"))

	there.sh("virsh destroy witness; virsh undefine witness") // whose release shows that db has had its time
	l.eventually("witness has been released", func() bool { vms := l.followed(); return vms != nil && vms["witness"].Name == "" })
	there.sh("rm /etc/libvirt/hooks/qemu.d/refuse")
	l.ferry("vm", "start", "db", "--fenced")
	there.awaitTicks("db")
}

// A churn is a manager that creates domains on a host which is being drained, and deletes them wherever they are.
type churn struct {
	*libvirtLab
	mu      sync.Mutex
	deleted map[string]bool // once virsh has confirmed that no host has the domain
}

// delete goes on until neither host has the domain, as a manager would that is told to repeat a command elsewhere.
func (c *churn) delete(name string, undefineFirst bool) {
	commands := []string{"destroy", "undefine"}
	if undefineFirst {
		slices.Reverse(commands)
	}
	for _, command := range commands {
		if !soon(func() bool {
			for _, h := range c.hosts {
				if state := h.state(name); strings.HasPrefix(state, "running") || command == "undefine" && strings.HasPrefix(state, "shut off") && !undefineFirst {
					said, err := h.attempt("virsh %s %s", command, name)
					if err == nil || strings.Contains(said, "transient") {
						return true
					}
				}
			}
			return command == "undefine" && !undefineFirst && c.hostsWith(name) == 0
		}) {
			c.t.Errorf("virsh cannot %s %s", command, name)
		}
	}
	if !soon(func() bool { return c.hostsWith(name) == 0 }) {
		c.t.Errorf("%s was deleted, and a host still has it: %v", name, c.try("vm", "show", name))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deleted[name] = true
}

func (c *churn) hostsWith(name string) (n int) {
	for _, h := range c.hosts {
		if h.state(name) != "" {
			n++
		}
	}
	return n
}

// watch fails the test if a deleted domain is back, or if a guest ticks on a host that it has left. Domains only ever go from r0h0 to r1h0.
func (c *churn) watch(leftAt map[string]int) {
	c.mu.Lock()
	deleted := fmt.Sprint(" ", c.deleted)
	c.mu.Unlock()
	for _, h := range c.hosts {
		for _, name := range strings.Fields(h.sh("virsh list --all --name")) {
			if strings.Contains(deleted, name+":true") {
				c.t.Errorf("%s was deleted, and %s has it again", name, h.name)
			}
		}
	}
	consoles, _ := filepath.Glob(filepath.Join(c.hosts["r1h0"].disk, "log", "*.console")) // the pattern is well formed
	for _, path := range consoles {
		name := strings.TrimSuffix(filepath.Base(path), ".console")
		if must.Get(os.Stat(path)).Size() == 0 {
			continue
		}
		ticks := len(c.hosts["r0h0"].console(name))
		if before, seen := leftAt[name]; seen && ticks != before {
			c.t.Errorf("%s has run on r0h0 after it ran on r1h0", name)
		}
		leftAt[name] = ticks
	}
}

// playChurn keeps every tenth domain. It deletes the others before their adoption, at it, during their move, at its end or after it.
func playChurn(t *testing.T, domains int) {
	const managers = 4
	l, here, there := newFollowingLab(t)
	c := &churn{libvirtLab: l, deleted: map[string]bool{}}
	var managing, background sync.WaitGroup
	var next atomic.Int32
	var over atomic.Bool
	background.Go(func() {
		for leftAt := map[string]int{}; !over.Load(); time.Sleep(200 * time.Millisecond) {
			c.watch(leftAt)
		}
	})
	background.Go(func() { // a drain ends whenever the host is empty for a moment
		for !over.Load() {
			l.try("drain", here.name, "--deadline", "5m")
			time.Sleep(200 * time.Millisecond)
		}
	})
	nameOf := func(i int) string { return fmt.Sprintf("vm%03d", i) }
	for range managers {
		managing.Go(func() {
			for i := int(next.Add(1)) - 1; i < domains; i = int(next.Add(1)) - 1 {
				name := nameOf(i)
				here.create(l.managed(name), i%3 == 1)
				if i%5 != 4 && !soon(func() bool { return l.followed()[name].Tenant == "acme" }) {
					t.Errorf("%s has not been adopted", name)
				}
				switch i % 5 {
				case 1:
					time.Sleep(rand.N(4 * time.Second))
				case 2: // as the guest is handed over, or just after
					soon(func() bool { return strings.HasPrefix(here.state(name), "paused") || there.console(name) != "" })
				case 3:
					soon(func() bool { return l.followed()[name].Host == there.name })
				}
				if i%10 != 0 {
					c.delete(name, i%3 == 2)
				}
			}
		})
	}
	managing.Wait()
	var kept []string
	for i := 0; i < domains; i += 10 {
		kept = append(kept, nameOf(i)+" r1h0 running")
	}
	defer func() { over.Store(true); background.Wait() }()
	l.awaitRecords(kept...)
	l.eventually("r0h0 is safe to power off", func() bool { return l.try("host", "check", here.name).code == 0 })
	if left, arrived := here.sh("virsh list --all --name"), strings.Fields(there.sh("virsh list --all --name")); left != "" || len(arrived) != len(kept) {
		t.Errorf("r0h0 has %q, and r1h0 has %q", left, arrived)
	}
	for i := 0; i < domains; i += 10 {
		there.awaitTicks(nameOf(i))
	}
	events := l.ferry("events", "--json", "--last", "100000")
	t.Logf("%d domains: %d moves ended, %d committed, %d releases", domains,
		strings.Count(events, `"move.outcome"`), strings.Count(events, `"committed"`), strings.Count(events, `"vm.release"`))
}

func TestADrainKeepsUpWithAManager(t *testing.T)                    { playChurn(t, 12) }
func TestADrainKeepsUpWithAManagerOfTwoHundredDomains(t *testing.T) { playChurn(t, 200) }
