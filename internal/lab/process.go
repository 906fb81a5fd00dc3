package lab

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/topology"
)

// A process is one that the lab started, and that must not end by itself.
type process struct {
	*os.Process
	doomed atomic.Bool
	gone   chan struct{}
}

// spawn starts cmd in ns, with its output in the log of that name.
func (l *lab) spawn(name string, ns *topology.Namespace, cmd *exec.Cmd) (*process, error) {
	log, err := l.openLog(name)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if err := ns.Start(cmd); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	p := &process{Process: cmd.Process, gone: make(chan struct{})}
	go func() {
		defer close(p.gone)
		cmd.Wait()
		if !p.doomed.Load() {
			l.fail(fmt.Errorf("%s ended by itself (%v)%s", name, cmd.ProcessState, l.logTail(name)))
		}
	}()
	return p, nil
}

// end sends a signal that is meant to end p.
func (p *process) end(sig unix.Signal) {
	p.doomed.Store(true)
	p.Signal(sig)
}

// freeze returns once every thread of p has stopped. Sending the signal is not
// enough: until one thread has taken it, the others run on.
func (p *process) freeze() {
	p.Signal(unix.SIGSTOP)
	for unix.Waitid(unix.P_PID, p.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}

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
				unix.Kill(pid, sig)
				signalled[pid], more = true, true
			}
		}
	}
	return signalled, nil
}

// mappedBy names the files of dir that some processes have mapped. One that has
// died has none.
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

func (l *lab) logPath(name string) string { return filepath.Join(LogDir(l.Dir), name+".log") }

func (l *lab) openLog(name string) (*os.File, error) {
	return os.OpenFile(l.logPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// note writes what the lab did to a node between that node's own lines.
func (l *lab) note(name, what string) {
	if log, err := l.openLog(name); err == nil {
		fmt.Fprintf(log, "time=%s lab=%q\n", time.Now().Format(time.RFC3339Nano), what)
		log.Close()
	}
}

// logTail is the end of a log, to follow an error.
func (l *lab) logTail(name string) string {
	if m := l.machines[name]; m != nil && m.away() {
		return fmt.Sprintf("\n  its log is on part %d", m.Part)
	}
	text, _ := os.ReadFile(l.logPath(name))
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return fmt.Sprintf("\n  %s ends:\n    %s", l.logPath(name), strings.Join(lines[max(0, len(lines)-5):], "\n    "))
}
