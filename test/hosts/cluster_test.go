package hosts

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/test/rig"
)

const (
	// control runs the store, the controller and the reflector.
	control = "10.0.0.2"

	// gateway is a host without VMs. Its network namespace "client" is on the default tenant's network.
	gateway = "10.0.9.1"
)

// addressOf gives the address of each host that a cluster can have. Each is in a rack of its own.
var addressOf = map[string]string{"r0h0": "10.0.1.1", "r1h0": "10.0.2.1", "r2h0": "10.0.3.1"}

// What an emulated host can do: its CPU lacks some features, and is some twenty times slower than a real one.
const (
	emulatedCPU   = "--cpu " + rig.GuestCPU
	emulatedPause = "--max-silence 10s"
)

// What `ferry vm create` needs for each of the rig's guests.
const (
	smallGuest  = "--memory 128MiB --kernel " + rig.Guests + "/vmlinuz --initrd " + rig.Guests + "/initrd --cmdline 'console=ttyS0 quiet no_timer_check cryptomgr.notests'"
	debianRaw   = "--memory 128MiB --disk " + rig.Guests + "/debian.img"
	debianQcow2 = "--memory 128MiB --disk " + rig.Guests + "/debian.qcow2"
)

// A cluster is a site with Ferry installed: rig.Storage, control, gateway and some hosts.
type cluster struct {
	*site
	guests int // created so far
}

// newCluster makes t parallel, and returns when the hosts, which are names in addressOf, can take VMs.
func newCluster(t *testing.T, hosts ...string) *cluster {
	t.Helper()
	return newClusterOf(t, "ferry.deb", hosts...)
}

// newClusterOf is newCluster with another package than this tree's.
func newClusterOf(t *testing.T, deb string, hosts ...string) *cluster {
	t.Helper()
	flagsOf := map[string]string{gateway: "--name gateway"}
	for _, host := range hosts {
		// The link is far faster than the host. A lower setting would narrow a move's window, since
		// it takes a busy emulated CPU for a queue in a switch, and moves would be slower still.
		flagsOf[addressOf[host]] = fmt.Sprintf("--name %s --rack %.2[1]s --memory 1GiB --link 10Gbit", host)
	}
	agents := slices.Sorted(maps.Keys(flagsOf))
	c := &cluster{site: newSite(t, append(agents, control, rig.Storage)...)}

	c.install(deb, append(agents, control)...)
	c.run(`
		ferry init cluster --store %s --controllers %[1]s --reflectors %[1]s
		mkdir .config
		cp -r cluster/operator .config/ferry
		scp -r cluster/%[1]s root@%[1]s:/etc/ferry
		ssh root@%[1]s 'systemctl enable --no-reload --now ferry-store ferry-controller ferry-reflector; ferry doctor --wait 2m'`, control)
	c.until(func() error {
		_, err := c.try("ferry host list") // a controller leads
		return err
	})

	token := strings.TrimSpace(c.run("ferry token"))
	must.Do(t, wait.Each(agents, func(address string) error {
		// An operator's machine would have been up for longer than it takes to write its files out.
		_, err := c.tryOn(address, "ferry join %s %s; systemctl enable --no-reload --now ferry-agent; sync; ferry doctor --wait 2m", token, flagsOf[address])
		return err
	}))

	c.on(gateway, `
		ip netns add client
		ip link add client type veth peer eth0 address 02:00:00:00:00:01 netns client
		ip -n client address add 100.64.0.1/10 dev eth0
		ip -n client link set eth0 up`)
	c.run("ferry vm create client --interface client --mac 02:00:00:00:00:01 --ip 100.64.0.1 --at gateway")
	c.logf("installed Ferry")
	return c
}

// A listedVM is an item of `ferry vm list --json`.
type listedVM struct {
	Name, Host, IP, IP6, State string
	Sequence                   uint32
}

func (c *cluster) vm(name string) listedVM {
	c.t.Helper()
	var vms []listedVM
	must.Do(c.t, json.Unmarshal([]byte(c.run("ferry vm list --json %s", name)), &vms))
	return vms[0]
}

// awaitState waits until `ferry vm list` shows a VM in a state.
func (c *cluster) awaitState(name, state string) {
	c.t.Helper()
	c.until(func() error {
		if vm := c.vm(name); vm.State != state {
			return fmt.Errorf("%s is %s, and not %s", name, vm.State, state)
		}
		return nil
	})
}

// A guest is a VM under KVM that has a shell on TCP port 23.
type guest struct {
	cluster  *cluster
	name, ip string
}

// createGuest boots a guest on a host, and waits for its shell. The flags are
// smallGuest, debianRaw or debianQcow2, and any others.
func (c *cluster) createGuest(name, host, flags string) *guest {
	c.t.Helper()
	n := 50 + c.guests // the Debian guest takes its address from its MAC address
	c.guests++
	g := &guest{cluster: c, name: name, ip: fmt.Sprint("100.64.0.", n)}
	c.run("ferry vm create %s --at %s --mac 02:00:00:00:00:%d --ip %s --accelerator kvm %s %s %s", name, host, n, g.ip, emulatedCPU, emulatedPause, flags)
	g.awaitShell()
	return g
}

func (g *guest) awaitShell() {
	g.cluster.t.Helper()
	g.cluster.until(func() error {
		_, err := g.try("true")
		return err
	})
	g.cluster.logf("%s answers", g.name)
}

// run runs a script in the guest, and returns all that it printed.
func (g *guest) run(format string, args ...any) string {
	g.cluster.t.Helper()
	out, err := g.try(format, args...)
	must.Do(g.cluster.t, err)
	return out
}

// try is run for a script that may fail.
func (g *guest) try(format string, args ...any) (string, error) {
	const succeeded = "the script succeeded\n"
	script := fmt.Sprintf(format, args...)
	cmd := g.cluster.Command(g.cluster.context(), "ssh", "root@"+gateway, "ip netns exec client busybox nc", g.ip, "23")
	cmd.Stdin = strings.NewReader(fmt.Sprintf("(set -eu\n%s\nprintf '%s') </dev/null 2>&1; exit\n", script, succeeded))
	printed, _ := cmd.CombinedOutput() // only the last line can tell
	out, ok := strings.CutSuffix(string(printed), succeeded)
	if !ok {
		return out, fmt.Errorf("`%s` failed in %s:\n%s", script, g.name, out)
	}
	return out, nil
}
