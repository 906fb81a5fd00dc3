package test

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/must"
)

const smallFabric = `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, endpoints: 20, routes: 300}
vms: [{group: db, at: r0h0, memory: 16MiB, tenant: acme, dirty: {rate: 1MB/s}, policy: {max_silence: 1s}}]
`

// A bystander is a machine on a lab's spine that runs none of Ferry: the lab's
// own namespace, at 10.0.0.1.
type bystander struct {
	*lab
	ns  *topology.Namespace
	dir string
}

func (l *lab) bystander() *bystander {
	config, err := client.ReadConfig(filepath.Join(l.dir, client.ConfigFile))
	must.Do(l.t, err)
	b := &bystander{lab: l, dir: filepath.Join(filepath.Dir(l.file), "frr")}
	b.ns, err = topology.OpenNamespace(config.Netns)
	must.Do(l.t, err)
	l.t.Cleanup(func() { b.ns.Close() })
	must.Do(l.t, os.Mkdir(b.dir, 0o777))
	must.Do(l.t, os.Chmod(b.dir, 0o777)) // FRR runs as a user of its own
	must.Do(l.t, os.Chmod(filepath.Dir(b.dir), 0o755))
	return b
}

func (l *lab) until(what string, done func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatal("gave up waiting until", what)
		}
	}
}

func (b *bystander) in(ns *topology.Namespace, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(b.t.Context(), "nsenter", append([]string{"--net=" + ns.Path()}, args...)...)
	cmd.Dir, cmd.WaitDelay = b.dir, 5*time.Second
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

func (b *bystander) sh(ns *topology.Namespace, script string) string {
	b.t.Helper()
	out, err := b.in(ns, "sh", "-ec", script).CombinedOutput()
	if err != nil {
		b.t.Fatalf("%s\n%v: %s", script, err, out)
	}
	return string(out)
}

// daemon runs a program for the rest of the test.
func (b *bystander) daemon(args ...string) *exec.Cmd {
	log, err := os.Create(filepath.Join(b.dir, filepath.Base(args[0])+".out"))
	must.Do(b.t, err)
	defer log.Close()
	cmd := b.in(b.ns, args...)
	cmd.Stdout, cmd.Stderr = log, log
	must.Do(b.t, cmd.Start())
	b.t.Cleanup(func() { cmd.Wait() })
	return cmd
}

// documented returns the block of docs/evpn.md in that language, for vni.
func (b *bystander) documented(language string, vni uint32) string {
	page, err := os.ReadFile("../docs/evpn.md")
	must.Do(b.t, err)
	block := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(page)
	return strings.NewReplacer("4242", fmt.Sprint(vni), "SECRET", "lab").Replace(string(block[1]))
}

// startFRR follows docs/evpn.md, with some pairs of old and new text replaced.
func (b *bystander) startFRR(vni uint32, changes ...string) {
	for _, name := range []string{"zebra", "bgpd"} {
		own := filepath.Join(b.dir, name)
		b.daemon("/usr/lib/frr/"+name, "--config_file", os.DevNull, "--pid_file", own+".pid", "--log", "stdout",
			"--socket", filepath.Join(b.dir, "zserv"), "--vty_socket", b.dir, "--vty_port", "0")
		b.until(name+" listens", func() bool { _, err := os.Stat(own + ".vty"); return err == nil })
	}
	must.Do(b.t, os.WriteFile(filepath.Join(b.dir, "frr.conf"), []byte(strings.NewReplacer(changes...).Replace(b.documented("frr", vni))), 0o644))
	b.sh(b.ns, "vtysh --vty_socket . -f frr.conf")
}

// captureBGP records what the reflectors send to the bystander, for tshark.
func (b *bystander) captureBGP() *exec.Cmd {
	capture := b.daemon("dumpcap", "-q", "-i", "any", "-f", "tcp src port 179", "-w", "bgp.pcap")
	b.until("dumpcap captures", func() bool { _, err := os.Stat(filepath.Join(b.dir, "bgp.pcap")); return err == nil })
	return capture
}

// hostAddresses gives each host's address, by its name.
func (l *lab) hostAddresses() map[string]string {
	var hosts []struct{ Name, Addr string }
	must.Do(l.t, json.Unmarshal([]byte(l.ferry("host", "list", "--json")), &hosts))
	addrs := map[string]string{}
	for _, h := range hosts {
		addrs[h.Name] = h.Addr
	}
	return addrs
}

// An unmodified FRR joins as docs/evpn.md says, and tshark reads what it is sent.
func TestFRRFollowsAVM(t *testing.T) {
	const moves = 30
	l := newLab(t, smallFabric).up()
	b, db := l.bystander(), l.vm("db-0")
	addrs := l.hostAddresses()

	nic := fleet.NIC{MAC: fleet.MAC{2, 0, 0, 0, 0xf, 0xf}, IP: netip.MustParseAddr("100.100.0.1")}
	l.ferry("host", "add", "frr", "--addr", "10.0.0.1")
	l.ferry("vm", "create", "server", "--at", "frr", "--interface", "server", "--tenant", "acme", "--mac", nic.MAC.String(), "--ip", nic.IP.String())
	server, err := topology.Plug(b.ns, "server", nic)
	must.Do(l.t, err)
	defer server.Close()
	b.sh(b.ns, b.documented("sh", db.VNI))

	capture := b.captureBGP()
	b.startFRR(db.VNI)
	defer func() {
		if t.Failed() {
			t.Log(b.sh(b.ns, "vtysh --vty_socket . -c 'show bgp summary' -c 'show bgp nexthop' -c 'show evpn mac vni all'"))
		}
	}()
	kernelFollows := func(host string) {
		l.until("FRR's kernel sends db-0's packets to "+host, func() bool {
			return strings.Contains(b.sh(b.ns, "bridge fdb show"), fmt.Sprintf("%s dev vxlan%d dst %s ", db.MAC, db.VNI, addrs[host]))
		})
	}
	kernelFollows("r0h0")
	l.until("FRR answers ARP for db-0", func() bool { return strings.Contains(b.sh(b.ns, "ip neigh show "+db.IP), db.MAC) })

	// A gap of microseconds would seldom cost a ping, so watch for the gap itself.
	b.daemon("bridge", "monitor", "fdb")
	replies := watchPing(t, b.in(server, "ping", "-n", "-i", "0.002", db.IP))
	replies.await(10)
	sequences := []uint32{db.Sequence}
	for i := range moves {
		to := []string{"r1h0", "r0h1", "r0h0"}[i%3]
		l.ferry("move", "db-0", "--to", to)
		kernelFollows(to)
		sequences = append(sequences, l.vm("db-0").Sequence)
	}
	l.ferry("cordon", "r1")
	l.ferry("host", "check", "r1") // which FRR too must confirm
	last := replies.await(300)
	for request := 1; request <= last-100; request++ {
		if n := replies.count(request); n != 1 {
			t.Errorf("ping %d of %d was answered %d times", request, last, n)
		}
	}
	if changes, _ := os.ReadFile(filepath.Join(b.dir, "bridge.out")); strings.Contains(string(changes), "Deleted "+db.MAC) {
		t.Errorf("FRR's kernel was left without an entry for db-0:\n%s", changes)
	}

	l.ferry("vm", "delete", "db-0")
	l.until("FRR forgets db-0", func() bool { return !strings.Contains(b.sh(b.ns, "bridge fdb show"), db.MAC) })
	l.ferry("vm", "delete", "server")
	l.ferry("host", "remove", "frr")
	l.until("the capture has the end of the session", func() bool { return b.tshark("bgp.type == 3", "frame.number") != "" })
	capture.Cancel()
	b.checkCapture(db, sequences)
}

// FRR is in an AS of four bytes, and speaks BGP from another address than its VTEP's. It gains the
// tenant only after its sessions are up, and asks for the routes that it had filtered out.
func TestASwitchOfAPairFollowsADrain(t *testing.T) {
	const vtep = "10.0.0.9"
	l := newLab(t, smallFabric).up()
	b, db := l.bystander(), l.vm("db-0")
	l.ferry("host", "add", "switch", "--addr", "10.0.0.1")
	l.ferry("host", "add", "vtep", "--addr", vtep)
	l.ferry("vm", "create", "server", "--at", "vtep", "--interface", "server", "--tenant", "acme", "--mac", "02:00:00:00:0f:0f", "--ip", "100.100.0.1")
	b.sh(b.ns, "ip address add "+vtep+"/32 dev lo; ip link add server type veth peer peer\n"+strings.ReplaceAll(b.documented("sh", db.VNI), "10.0.0.1", vtep))
	b.startFRR(db.VNI, "64512", "4200000001", "ip nht", "route-map tenants deny 1\nip nht", "  advertise-all-vni", "  neighbor ferry route-map tenants in\n  advertise-all-vni")
	vtysh := func(commands string) string { return b.sh(b.ns, "vtysh --vty_socket . "+commands) }
	l.until("FRR has had both tables", func() bool {
		return strings.Count(vtysh("-c 'show bgp neighbors'"), "End-of-RIB received: L2VPN EVPN") == 2
	})
	vtysh("-c configure -c 'route-map tenants permit 1' -c end -c 'clear bgp l2vpn evpn * soft in'")
	kernelFollows := func() {
		host := l.hostAddresses()[l.vm("db-0").Host]
		for _, mac := range []string{db.MAC, "00:00:00:00:00:00"} { // the second is for floods
			l.until("FRR's kernel sends "+mac+" to "+host, func() bool {
				return strings.Contains(b.sh(b.ns, "bridge fdb show"), fmt.Sprintf("%s dev vxlan%d dst %s ", mac, db.VNI, host))
			})
		}
	}
	kernelFollows()
	l.ferry("drain", "r0") // which fails unless r0 is safe to power off
	kernelFollows()
	if summary := vtysh("-c 'show bgp neighbors'"); strings.Count(summary, "Connections established 1; dropped 0") != 2 {
		t.Errorf("a session was reset:\n%s", summary)
	}
}

func (b *bystander) tshark(filter, field string) string {
	out, _ := b.in(b.ns, "tshark", "-r", "bgp.pcap", "-Y", filter, "-T", "fields", "-e", field).Output() // its end may be cut short
	return strings.TrimSpace(string(out))
}

func (b *bystander) checkCapture(vm listedVM, sequences []uint32) {
	if bad := b.tshark(`_ws.malformed || bgp && _ws.expert.severity >= "Error"`, "_ws.expert.message"); bad != "" {
		b.t.Errorf("tshark finds fault:\n%s", bad)
	}
	filter := fmt.Sprintf("bgp.evpn.nlri.rt == 2 && bgp.evpn.nlri.mac_addr == %s && bgp.evpn.nlri.ip.addr == %s && bgp.ext_com.tunnel_type == 8", vm.MAC, vm.IP)
	seen := strings.Fields(strings.ReplaceAll(b.tshark(filter, "bgp.ext_com_evpn.mmac.seq"), ",", " "))
	for _, sequence := range sequences {
		if !slices.Contains(seen, fmt.Sprint(sequence)) {
			b.t.Errorf("tshark sees no type-2 route of %s with sequence %d", vm.Name, sequence)
		}
	}
}
