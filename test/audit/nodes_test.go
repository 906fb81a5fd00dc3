package audit

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// A process is one of the lab's, as /proc shows it.
type process struct {
	pid  int
	args []string
	net  string // names its network namespace, or for QEMU, which has one of its own, its host's
}

func processes() (all []process) {
	for _, entry := range get(os.ReadDir("/proc")) {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		line, _ := os.ReadFile(procPath(pid, "cmdline"))
		space, _ := os.Readlink(procPath(pid, "ns/net"))
		if args := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00"); len(args) > 1 && space != "" {
			p := process{pid, args, space}
			if p.isQEMU() && p.domain() == "" {
				p.net = hostNetOf(pid)
			}
			all = append(all, p)
		}
	}
	return all
}

// hostNetOf names the namespace in which a QEMU's console was made. That QEMU may have no keeper.
func hostNetOf(qemu int) string {
	handle, _ := unix.PidfdOpen(qemu, 0)
	defer unix.Close(handle)
	console, _ := unix.PidfdGetfd(handle, unix.Stdin, 0)
	defer unix.Close(console)
	space, err := unix.IoctlRetInt(console, unix.SIOCGSKNS)
	if err != nil {
		return "" // the process has ended
	}
	defer unix.Close(space)
	return get(os.Readlink(fmt.Sprint("/proc/self/fd/", space)))
}

func (p process) isQEMU() bool { return filepath.Base(p.args[0]) == "qemu-system-x86_64" }

// domain names the domain whose QEMU the process is, if it is one. Such a QEMU is in its host's namespace.
func (p process) domain() string {
	for _, arg := range p.args {
		if name, ok := strings.CutPrefix(arg, "guest="); ok && p.isQEMU() {
			return strings.Split(name, ",")[0]
		}
	}
	return ""
}

// runs names the VM whose hypervisor the process is, if it is one.
func (p process) runs() string {
	switch {
	case p.args[0] == "ferry-standin":
		return p.args[1]
	case p.isQEMU() && slices.Contains(p.args, "-kernel"): // without one, it only tries the host out
		return p.args[slices.Index(p.args, "-name")+1]
	}
	return p.domain()
}

// keeps names the VM whose keeper the process is, if it is one.
func (p process) keeps() string {
	if p.args[0] == "ferry-keeper" || p.args[0] == "ferry-domain-keeper" {
		return p.args[1]
	}
	return ""
}

// keeperOf is a hypervisor's parent, or the keeper that has replaced that, whose last argument names the hypervisor.
func keeperOf(hypervisor int) int {
	commandOf := func(pid int) []string {
		line, _ := os.ReadFile(procPath(pid, "cmdline"))
		return strings.Split(string(line), "\x00")
	}
	if parent, _ := procNumber(hypervisor, "status", "PPid"); commandOf(parent)[0] == "ferry-keeper" {
		return parent
	}
	for _, entry := range get(os.ReadDir("/proc")) {
		pid, _ := strconv.Atoi(entry.Name())
		if args := commandOf(pid); len(args) > 2 && args[0] == "ferry-keeper" && args[2] == strconv.Itoa(hypervisor) {
			return pid
		}
	}
	return noProcess
}

// noProcess is above the largest pid_max.
const noProcess = 1 << 30

func procPath(pid int, file string) string { return fmt.Sprintf("/proc/%d/%s", pid, file) }

// procNumber reads a line such as "PPid: 7". It fails once the process is gone.
func procNumber(pid int, file, key string) (n int, ok bool) {
	text, _ := os.ReadFile(procPath(pid, file))
	_, rest, _ := strings.Cut(string(text), key+":")
	_, err := fmt.Sscan(rest, &n)
	return n, err == nil
}

// A node is a machine with one daemon.
type node struct {
	process
	name  string
	space netns.NsHandle
	busy  sync.Mutex // held while a fault has its processes
	older bool       // it is started from the binary of an earlier commit

	anchor     int // if it has files of its own, a process in the namespaces where its daemons run
	hasLibvirt bool

	routes routeTable // of an agent, as a shift reads it
}

func (n *node) role() string { return n.args[1] }

func (n *node) flag(name string) *string { return &n.args[slices.Index(n.args, "--"+name)+1] }

func (n *node) addr() netip.Addr { return netip.MustParseAddr(*n.flag("addr")) }

// inside calls f in a network namespace.
func inside(space netns.NsHandle, f func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own := get(netns.Get())
	defer own.Close()
	must(netns.Set(space))
	f()
	must(netns.Set(own))
}

func (n *node) log() *os.File {
	return get(os.OpenFile(filepath.Join(home, "lab", "logs", n.name+".log"), os.O_WRONLY|os.O_APPEND, 0))
}

func (n *node) start() {
	log := n.log()
	defer log.Close()
	binary := filepath.Join(home, "ferry")
	if n.older {
		binary += ".old"
	}
	cmd := exec.Command(binary, n.args[1:]...)
	if n.anchor != 0 {
		cmd = n.command(cmd.Args...)
	}
	if n.hasLibvirt { // Ferry's own guests need QEMU itself, and not the wrapper that pads domains
		cmd.Env = append(os.Environ(), "PATH=/run/usr/bin:"+os.Getenv("PATH"))
	}
	cmd.Stdout, cmd.Stderr = log, log
	inside(n.space, func() { must(cmd.Start()) })
	n.pid = cmd.Process.Pid
	go cmd.Wait()
}

// fetch returns a page of the daemon's metrics port, and whether the daemon said that all is well.
func (n *node) fetch(path string) (page string, ok bool) {
	patience := time.Second
	if path == "/metrics" {
		patience += time.Second // the leader first waits that long for a dead host
	}
	answer, err := (&http.Client{Timeout: patience}).Get(fmt.Sprintf("http://%s:7409%s", n.addr(), path))
	if err != nil {
		return err.Error(), false
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body)
	return string(body), answer.StatusCode == http.StatusOK
}

func (n *node) healthy() bool {
	_, ok := n.fetch("/healthz")
	return ok
}

// kill returns when the daemon has been reaped.
func (n *node) kill() {
	for unix.Kill(n.pid, unix.SIGKILL) == nil {
		time.Sleep(time.Millisecond)
	}
}

// guests lists the node's keepers and hypervisors.
func (n *node) guests() (pids []int) {
	for _, p := range processes() {
		if p.net == n.net && (strings.HasPrefix(p.args[0], "ferry-") || p.isQEMU() || p.args[0] == "libvirtd") {
			pids = append(pids, p.pid)
		}
	}
	return pids
}

func signal(sig unix.Signal, pids ...int) {
	for _, pid := range pids {
		unix.Kill(pid, sig)
	}
}

// forget clears what a host keeps only for as long as it has power.
func (n *node) forget() {
	links := get(netlink.NewHandleAt(n.space))
	defer links.Close()
	if tunnel, err := links.LinkByName("ferry0"); err == nil {
		must(links.LinkDel(tunnel))
	}
	must(os.RemoveAll(*n.flag("run")))
	for _, file := range get(filepath.Glob(filepath.Join(filepath.Dir(*n.flag("libvirt")), "*"))) {
		must(os.RemoveAll(file))
	}
}

func (n *node) disk() string   { return *n.flag("data") }
func (n *node) backup() string { return n.disk() + ".old" }

func (n *node) backUp() {
	must(os.MkdirAll(n.disk(), 0o700))
	signal(unix.SIGSTOP, n.pid)
	defer signal(unix.SIGCONT, n.pid)
	replace(n.backup(), n.disk())
}

func replace(dir, with string) {
	must(os.RemoveAll(dir))
	must(exec.Command("cp", "-a", "--sparse=always", with, dir).Run())
}

// A site is all the nodes, and the switches between them.
type site struct {
	nodes    map[string]*node
	switches []*netlink.Handle
	cuts     atomic.Int32
}

func survey() *site {
	s := &site{nodes: map[string]*node{}}
	for _, p := range processes() {
		switch p.args[1] {
		case "lab-switch":
			s.switches = append(s.switches, get(netlink.NewHandleAt(get(netns.GetFromPid(p.pid)))))
		case "agent", "store", "controller", "reflector":
			n := &node{process: p, space: get(netns.GetFromPid(p.pid))}
			n.name = *n.flag("name")
			s.nodes[n.name] = n
		}
	}
	return s
}

// all lists the nodes whose names begin so, by name.
func (s *site) all(prefix string) (nodes []*node) {
	for name, n := range s.nodes {
		if strings.HasPrefix(name, prefix) {
			nodes = append(nodes, n)
		}
	}
	slices.SortFunc(nodes, func(a, b *node) int { return strings.Compare(a.name, b.name) })
	return nodes
}

// drop has every switch discard what one node sends to another. Nil is any node.
func (s *site) drop(from, to *node) (heal func()) { return s.dropPorts(from, 0, to, 0) }

// dropPorts is drop for what is sent from one port, or to one. Zero is any port.
func (s *site) dropPorts(from *node, fromPort uint16, to *node, toPort uint16) (heal func()) {
	prefix := func(n *node) *net.IPNet {
		if n == nil {
			return nil
		}
		return &net.IPNet{IP: net.ParseIP(*n.flag("addr")).To4(), Mask: net.CIDRMask(32, 32)}
	}
	rule := netlink.NewRule()
	rule.Priority, rule.Type, rule.Src, rule.Dst = int(s.cuts.Add(1)), unix.FR_ACT_BLACKHOLE, prefix(from), prefix(to)
	if fromPort != 0 {
		rule.Sport = netlink.NewRulePortRange(fromPort, fromPort)
	}
	if toPort != 0 {
		rule.Dport = netlink.NewRulePortRange(toPort, toPort)
	}
	for _, at := range s.switches {
		must(at.RuleAdd(rule))
	}
	return func() {
		for _, at := range s.switches {
			must(at.RuleDel(rule))
		}
	}
}

func (s *site) cut(a, b *node) (heal func()) {
	there, back := s.drop(a, b), s.drop(b, a)
	return func() { there(); back() }
}
