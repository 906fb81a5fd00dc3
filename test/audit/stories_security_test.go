package audit

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/test/audit/record"
)

// actAsOnARealCluster lets the operator manage certificates, which a lab's configuration does not.
func actAsOnARealCluster() {
	config := filepath.Join(home, "operator.yaml")
	must(os.WriteFile(config, bytes.ReplaceAll(get(os.ReadFile(config)), []byte("lab: true"), nil), 0o644))
}

// token makes one, with the commands' flags for who asks and what for.
func (s *shift) token(flags ...string) string {
	return record.Decode[struct{ Token string }](s.insist(append([]string{"token"}, flags...)...)).Token
}

func (s *shift) join(token string, flags ...string) (c *record.Command, dir string) {
	dir = filepath.Join(home, s.newID("joined"))
	return s.run(append([]string{"join", token, "--dir", dir}, flags...)...), dir
}

// person has somebody join, and returns the flag with which they give commands.
func (s *shift) person(role, name string) string {
	c, dir := s.join(s.token("--role", role, "--name", name))
	if c.Exit != 0 {
		s.t.Fatalf("%v: %s", c, c.Stderr)
	}
	return "--config=" + filepath.Join(dir, "operator.yaml")
}

func (s *shift) joinFails(promise, why, token string, flags ...string) {
	c, _ := s.join(token, flags...)
	s.require(promise, c.Exit != 0, "a token has been accepted %s", why)
}

// actBeyondARole tries a viewer's certificate, none, spent tokens, and the page's address.
func actBeyondARole(s *shift) {
	actAsOnARealCluster()
	viewer := s.person("viewer", "vera")
	s.expect("P116", succeeds, "vm", "list", viewer)
	for _, line := range []string{
		"cordon r0", "drain r0", "move s0", "undrain r0", "vm stop s0", "vm delete s0", "vm create x --memory 8MiB", "vm policy s0 --max-silence 1s",
		"vm virtual-ip s0 --allow 10.1.9.9", "host down r0", "host remove r2h1", "network create x --subnet 10.9.0.0/24", "token", "revoke operator operator0 --force",
	} {
		s.expect("P116", refused, append(strings.Fields(line), viewer)...)
	}

	once := s.token("--role", "operator", "--name", "olga")
	s.joinFails("P124", "under another name", once, "--name", "mallory")
	once = s.token("--role", "operator", "--name", "otto")
	s.join(once)
	s.joinFails("P124", "twice", once)
	brief := s.token("--role", "viewer", "--name", "late", "--expires", "1s")
	sleep(2)
	s.joinFails("P124", "after it expired", brief)
	s.joinFails("P124", "under a host's name", s.token(), "--name", "r0h0", "--rack", "r0", "--memory", "1GiB")

	for n, ports := range map[*node][]int{s.controllers[0]: {7400}, s.hosts[0]: {7401, 7402}, s.stores[0]: {7403, 7404}, s.reflectors[0]: {7405, 7406}} {
		for _, port := range ports {
			address := fmt.Sprint(n.addr(), ":", port)
			s.require("P115", !answersStranger(address, tls.VersionTLS13) && !answersStranger(address, tls.VersionTLS12), "%s serves a caller with no certificate", address)
		}
	}
	s.changeThroughThePage()
}

// answersStranger reports whether a daemon sends anything but an alert to a caller with no certificate.
func answersStranger(address string, version uint16) bool {
	conn := tls.Client(get(net.Dial("tcp", address)), &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(5 * time.Second))
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: ferry\r\n\r\n")
	n, _ := conn.Read(make([]byte, 1))
	return n > 0
}

func (s *shift) changeThroughThePage() {
	ctx, stop := context.WithCancel(s.t.Context())
	defer stop()
	page := exec.CommandContext(ctx, filepath.Join(home, "ferry"), "page")
	lines := bufio.NewScanner(get(page.StdoutPipe()))
	must(page.Start())
	var address string
	for address == "" && lines.Scan() {
		address = regexp.MustCompile(`http://\S+`).FindString(lines.Text())
	}
	shown := get(http.Get(address))
	shown.Body.Close()
	s.require("P126", shown.StatusCode == http.StatusOK, "the page answers %s", shown.Status)
	for _, base := range []string{strings.TrimSuffix(address, "/"), "http://" + shown.Request.URL.Host} {
		order := strings.NewReader(`{"order": {"id": "through-the-page", "drain": "r0"}}`)
		get(http.Post(base+"/ferry.v1.FerryService/SubmitJob", "application/json", order)).Body.Close()
	}
	s.require("P126", !strings.Contains(s.insist("history").Out, "through-the-page"), "an order was given through the page")
}

// outliveARevocation revokes an operator and a host, and then restarts, restores and wipes the store.
func outliveARevocation(s *shift) {
	actAsOnARealCluster()
	thief := s.person("operator", "thief")
	spare := s.token(thief, "--role", "operator", "--name", "accomplice")
	s.backUpStore()
	s.insist("revoke", "operator", "thief")
	isOut := func(when string) {
		s.require("P125", eventually(20, func() bool { return s.run("vm", "list", thief).Exit != 0 }), "a revoked operator is served %s", when)
		s.expect("P125", fails, "renew", thief)
	}
	isOut("at once")
	s.joinFails("P127", "after its maker was revoked", spare)

	v, revoked := s.vms[0], s.nodes["r2h1"]
	s.atNext(v.name, "copying", func(record.Phase) { s.run("revoke", "host", revoked.name, "--force"); sleep(1) })
	s.run("move", v.name, "--to", revoked.name, "--deadline", "15s")
	s.require("P125", s.hostOf(v) != revoked && s.answers(v), "%s was handed to a revoked host, or is deaf", v.name)

	for _, loss := range []string{"store-lose-one", "store-restore", "store-wipe"} {
		s.loseStore(loss)
		sleep(5)
		for _, n := range s.controllers {
			s.inflict(blow{kind: "kill", on: n})()
		}
		s.insist("host", "list")
		isOut("after a " + loss)
	}
}

// rotateTheAuthority follows rotation.md, and moves a VM at each stage.
func rotateTheAuthority(s *shift) {
	actAsOnARealCluster()
	next, forgotten := filepath.Join(home, "next"), s.person("operator", "forgotten")
	oldToken := s.token("--role", "operator", "--name", "sleeper")
	// Each machine's directory is as `ferry join` would have written it.
	dirOf := func(name, role string) string {
		dir := filepath.Join(home, "etc", name)
		must(os.MkdirAll(dir, 0o700))
		os.Symlink(filepath.Join(home, "lab", "nodes", name, "certs"), filepath.Join(dir, role))
		return dir
	}
	own := dirOf("operator0", "operator")
	onEach := func(nodes []*node, args ...string) {
		for _, n := range nodes {
			s.insist(append(args, "--dir", dirOf(n.name, n.role()))...)
			if n.name != clientHost {
				s.inflict(blow{kind: "kill", on: n})()
			} else { // the client's traffic needs no agent
				n.kill()
				n.start()
			}
			s.require("P105", eventually(patience, n.healthy), "%s is unhealthy after %v", n.name, args)
		}
	}
	reach := func(stage string) {
		s.insist("authority", "check", stage, "--wait", "50s")
		s.insist("move", "s0")
	}
	control := slices.Concat(s.stores, s.controllers, s.reflectors)

	s.insist("authority", "new", next)
	s.insist("authority", "trust", next+"/ca.pem", next+"/operator.pass", "--dir", own)
	onEach(slices.Concat(control, s.agents), "authority", "trust", next+"/ca.pem", next+"/store.pass", next+"/reflector.pass", next+"/host.pass")
	reach("trusted")
	onEach(s.controllers, "authority", "switch", next)
	s.insist("renew")
	s.joinFails("P105", "after the switch", oldToken)
	s.expect("P127", fails, "renew", forgotten) // whoever has the old key can make such a certificate (bug 72)
	s.expect("P127", fails, "token", "--role", "operator", "--name", "thief", forgotten)
	onEach(slices.Concat(s.stores, s.reflectors, s.agents), "authority", "trust", next+"/ca.pem") // a daemon that starts renews at once
	reach("renewed")
	s.count("checks of P104")
	onEach(slices.Concat(s.agents, control), "authority", "retire")
	s.insist("authority", "retire", "--dir", own)
	reach("retired")
	s.insist("authority", "trust", next+"/ca.pem", "--dir", filepath.Dir(strings.TrimPrefix(forgotten, "--config=")))
	s.expect("P105", fails, "vm", "list", forgotten)
}

// listenAndInject looks for a VM's memory on the wire, and sends a request into its tenant's network from outside.
func listenAndInject(s *shift) {
	const memory = 8 << 20
	source := s.nodes["r2h0"]
	s.insist("vm", "create", "vault", "--memory", "8MiB", "--at", source.name, "--max-silence", "1s")
	secret := []byte(rand.Text())
	file := get(os.OpenFile(descriptorOf(copyOn(source, "vault", memory).keeper, "guest-memory"), os.O_RDWR, 0))
	defer file.Close()
	for page := range int64(64) {
		noise := make([]byte, 4096) // so that compression leaves the secret as it is
		rand.Read(noise)
		get(file.WriteAt(append(noise[len(secret):], secret...), memory-4096*(page+1)))
	}
	heard := overhear(source)
	s.insist("move", "vault", "--to", "r0h0")
	wire := heard()
	arrived := copyOn(s.nodes["r0h0"], "vault", memory).memory()
	s.require("P123", len(wire) > 64*4096 && bytes.Contains(arrived, secret) && !bytes.Contains(wire, secret), "the secret was on the wire, or not in the %d bytes that were heard", len(wire))

	// The judge notices if the request is carried out, since the counter then runs ahead of its client.
	v := s.vms[0]
	for _, from := range []*node{s.controllers[0], s.nodes["r2h1"], s.nodes[clientHost], s.hostOf(v)} {
		send := exec.Command("bash", "-c", fmt.Sprintf("cat >/dev/udp/%s/4789", s.hostOf(v).addr()))
		send.Stdin, send.SysProcAttr = bytes.NewReader(s.forgedRequest(v)), &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		inside(from.space, func() { send.Run() }) // the kernel may refuse it
		s.answers(v)
		history := s.client.histories()[v.name]
		s.require("P87", oneCounter(history, nil) == nil, "an ordinary user of %s has sent a request to %s", from.name, v.name)
	}
}

// overhear captures all that a node sends and receives, until heard is called.
func overhear(n *node) (heard func() []byte) {
	const everyProtocol = unix.ETH_P_ALL << 8
	var socket int
	inside(n.space, func() {
		socket = get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, everyProtocol))
	})
	must(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 256<<20))
	return func() []byte {
		capture := os.NewFile(uintptr(socket), "capture")
		defer capture.Close()
		capture.SetReadDeadline(time.Now().Add(time.Second))
		var all bytes.Buffer
		io.Copy(struct{ io.Writer }{&all}, struct{ io.Reader }{capture})
		return all.Bytes()
	}
}

// forgedRequest is VXLAN that adds a million to a VM's counter.
func (s *shift) forgedRequest(v *tenantVM) []byte {
	be := binary.BigEndian
	message := [44]byte{'F', 'Q', 2}
	be.PutUint64(message[12:], 1e6)
	ip := slices.Concat([]byte{0x45, 0, 0, 20 + 8 + 44, 0, 0, 0, 0, 64, unix.IPPROTO_UDP, 0, 0, 10, 1, 200, 201}, v.ip.AsSlice())
	sum := 0
	for word := range slices.Chunk(ip, 2) {
		sum += int(be.Uint16(word))
	}
	be.PutUint16(ip[10:], ^uint16(sum+sum>>16))
	vxlan := be.AppendUint32([]byte{8, 0, 0, 0}, s.vni<<8)
	ethernet := append(get(net.ParseMAC(v.mac)), 2, 0xba, 0xd0, 0, 0, 1, 8, 0)
	udp := []byte{0x30, 0x39, 7777 >> 8, 7777 & 0xff, 0, 8 + 44, 0, 0}
	return slices.Concat(vxlan, ethernet, ip, udp, message[:])
}

// tryTenantsNetworks gives two tenants the same subnet, and asks for what each must refuse.
func tryTenantsNetworks(s *shift) {
	v := s.vms[0]
	s.insist("network", "create", "rival", "--subnet", "10.1.0.0/16")
	s.insist("vm", "create", "other", "--tenant", "rival", "--ip", "10.1.77.7", "--memory", "8MiB")
	reaches := func(tenant, ip string) bool {
		return exec.Command(filepath.Join(home, "ferry"), "lab", "exec", "--tenant", tenant, "--host", "r3h1", "--", "ping", "-c1", "-w3", ip).Run() == nil
	}
	s.require("P87", eventually(patience, func() bool { return reaches("rival", "10.1.77.7") }), "a tenant cannot reach its own VM")
	s.require("P87", !reaches("rival", v.ip.String()) && !reaches(shop, "10.1.77.7"), "a tenant reaches another's VM")

	s.expect("P89", refused, "vm", "create", "twin", "--tenant", shop, "--memory", "8MiB", "--ip", v.ip.String())
	s.expect("P89", refused, "vm", "create", "twin", "--tenant", shop, "--memory", "8MiB", "--mac", v.mac)
	s.expect("P44", refused, "vm", "create", v.name, "--tenant", shop, "--memory", "16MiB")
	s.expect("P91", refused, "vm", "virtual-ip", "other", "--allow", "10.2.0.1")
	s.expect("P93", refused, "network", "create", "rival", "--subnet", "10.2.0.0/16")
	s.insist("vm", "stop", "other")
	s.expect("P93", refused, "network", "delete", "rival")
	s.insist("vm", "delete", "other")
	s.insist("network", "delete", "rival")

	// The client is an external VM.
	s.expect("P95", succeeds, "drain", clientHost)
	s.expect("P95", succeeds, "host", "check", clientHost, "--wait", "30s")
	s.require("P95", s.answers(v), "the drain of its host has cut the client off")
}

// pingThroughARouter calls a VM from an address outside its subnet while it moves, and listens for what is not the router's.
func pingThroughARouter(s *shift) {
	const mac, outside = "02:00:00:00:00:02", "192.0.2.9"
	v, host := s.vms[0], s.nodes["r3h1"]
	holder := exec.CommandContext(s.t.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	must(holder.Start())
	router := &node{space: get(netns.GetFromPid(holder.Process.Pid))}
	on := func(n *node, script string) (out []byte, err error) {
		inside(n.space, func() { out, err = exec.Command("sh", "-ec", script).CombinedOutput() })
		return out, err
	}
	get(on(host, fmt.Sprintf("ip link add shop type veth peer inside address %s netns %d", mac, holder.Process.Pid)))
	get(on(router, "ip address add 10.1.0.1/16 dev inside; ip address add "+outside+"/32 dev lo; ip link set lo up; ip link set inside up"))
	s.insist("vm", "create", "router", "--tenant", shop, "--router", "--interface", "shop", "--mac", mac, "--at", host.name)
	ping := func(count int) ([]byte, error) {
		return on(router, fmt.Sprintf("ping -q -i 0.02 -W 3 -c %d -I %s %s", count, outside, v.ip))
	}
	s.require("P94", eventually(patience, func() bool { _, err := ping(1); return err == nil }), "%s cannot be reached through a router", v.name)

	heard := overhear(router)
	var moving sync.WaitGroup
	moving.Go(func() { s.moveEveryVM(); s.moveEveryVM() })
	out, _ := ping(300)
	moving.Wait()
	s.require("P94", bytes.Contains(out, []byte("300 received, 0%")), "moves have lost pings from a router: %s", out)
	wire := heard()
	s.require("P94", len(wire) > 0 && !bytes.Contains(wire, []byte{'F', 'Q', 2}), "the router has heard another's requests")
}
