package machine

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

// A process is a node's daemon, which must not end by itself.
type process struct {
	*os.Process
	mayEnd atomic.Bool // the lab is killing it
	gone   chan struct{}
}

// startDaemon starts the node's daemon, with its output in the node's log.
func (n *node) startDaemon() (*process, error) {
	log, err := n.machine.OpenLog(n.Name)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := sandbox.Self(n.machine.layout.CommandLine(n.Node)...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := n.start(cmd); err != nil {
		return nil, fmt.Errorf("start %s: %w", n.Name, err)
	}
	p := &process{Process: cmd.Process, gone: make(chan struct{})}
	go func() {
		defer close(p.gone)
		_ = cmd.Wait() // ProcessState says how it ended
		if !p.mayEnd.Load() {
			n.machine.fail(fmt.Errorf("%s ended by itself (%v)%s", n.Name, cmd.ProcessState, n.LogTail()))
		}
	}()
	return p, nil
}

// start runs a command on the node, through its rack's launcher if there is one.
func (n *node) start(cmd *exec.Cmd) error {
	if launcher := n.machine.layout.Launchers[n.Rack]; launcher != "" {
		sandbox.RunThrough(launcher, cmd)
	}
	n.withLocalDisks(cmd)
	return n.ns.Start(cmd)
}

// signal ignores its one possible error, which is that p has ended.
func (p *process) signal(sig unix.Signal) { _ = p.Signal(sig) }

// kill returns once p has ended.
func (p *process) kill() {
	p.mayEnd.Store(true)
	p.signal(unix.SIGKILL)
	<-p.gone
}

// freeze returns once every thread of p has stopped. Sending the signal is not
// enough: until one thread has taken it, the others run on.
func (p *process) freeze() {
	p.signal(unix.SIGSTOP)
	for unix.Waitid(unix.P_PID, p.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}

// signal does the same for a process that the lab did not start.
func signal(pid int, sig unix.Signal) { _ = unix.Kill(pid, sig) }

// signalAll signals every process in ns, and returns them. It looks again until
// it finds no more, in case one of them was just starting another.
func signalAll(ns *topology.Namespace, sig unix.Signal) (map[int]bool, error) {
	signalled := map[int]bool{}
	for more := true; more; {
		pids, err := ns.Pids()
		if err != nil {
			return nil, err
		}
		more = false
		for _, pid := range pids {
			if !signalled[pid] {
				signal(pid, sig)
				signalled[pid], more = true, true
			}
		}
	}
	return signalled, nil
}

// mappedBy names the files of dir that some processes have mapped. A process that
// has died has none.
func mappedBy(pids map[int]bool, dir string) (files []string) {
	for pid := range pids {
		mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		for line := range strings.Lines(string(mappings)) {
			if _, file, ok := strings.Cut(line, dir+"/"); ok {
				files = append(files, strings.TrimSpace(file))
			}
		}
	}
	return files
}

// OpenLog opens the log of that name, to append to it.
func (m *Local) OpenLog(name string) (*os.File, error) {
	return os.OpenFile(m.layout.LogFile(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// noteInLog writes what the lab did to the node between its daemon's own lines.
func (n *node) noteInLog(what string) {
	if log, err := n.machine.OpenLog(n.Name); err == nil {
		fmt.Fprintf(log, "time=%s lab=%q\n", time.Now().Format(time.RFC3339Nano), what)
		log.Close()
	}
}

func (n *node) LogTail() string { return n.machine.logTail(n.Name) }

func (m *Local) logTail(name string) string {
	path := m.layout.LogFile(name)
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return fmt.Sprintf("\n  %s ends:\n    %s", path, strings.Join(lines[max(0, len(lines)-logTailLines):], "\n    "))
}
