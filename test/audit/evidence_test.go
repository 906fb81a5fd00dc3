package audit

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// keepEvidence saves all that may explain why a guest is silent, and returns it. It stops the
// guest's keeper for a moment, and borrows its monitor.
func keepEvidence(t *testing.T, guest string) string {
	var out strings.Builder
	run := func(args ...string) {
		text, err := exec.Command("timeout", append([]string{"20"}, args...)...).CombinedOutput()
		fmt.Fprintf(&out, "$ %s\n%s(%v)\n\n", strings.Join(args, " "), text, err)
	}
	run(filepath.Join(home, "ferry"), "vm", "show", guest)
	run(filepath.Join(home, "ferry"), "vm", "console", "--log", guest)
	for _, p := range processes() {
		if p.runs() != guest || !p.isQEMU() {
			continue
		}
		keeper := keeperOf(p.pid)
		run("ls", "-l", procPath(keeper, "fd"))
		run("sh", "-c", fmt.Sprintf("grep '' /proc/%d/task/*/wchan /proc/%d/task/*/wchan /proc/%d/net/dev", keeper, p.pid, keeper))
		if err := describeQEMU(&out, keeper, p); err != nil {
			fmt.Fprintf(&out, "cannot ask QEMU: %v\n", err)
		}
	}
	file := filepath.Join(home, fmt.Sprintf("silent-%s-%s.txt", guest, time.Now().Format("150405")))
	must(os.WriteFile(file, []byte(out.String()), 0o644))
	t.Logf("the console, rings, status and descriptors of %s are in %s", guest, file)
	return out.String()
}

// describeQEMU prints QEMU's status, and how far the guest and QEMU have come in each virtio ring.
func describeQEMU(out io.Writer, keeper int, qemu process) error {
	signal(unix.SIGSTOP, keeper)
	defer signal(unix.SIGCONT, keeper)
	time.Sleep(200 * time.Millisecond) // for the answer to any command of the keeper's
	m, err := borrowMonitor(keeper, qemu)
	if err != nil {
		return err
	}
	defer unix.Close(int(m))
	memory, err := os.Open(descriptorOf(keeper, "guest-memory"))
	if err != nil {
		return err
	}
	defer memory.Close()
	word := func(at int64) uint16 {
		var bytes [2]byte
		memory.ReadAt(bytes[:], at)
		return binary.LittleEndian.Uint16(bytes[:])
	}

	var status map[string]any
	var devices []struct{ Name, Path string }
	if err := errors.Join(m.ask("query-status", nil, &status), m.ask("x-query-virtio", nil, &devices)); err != nil {
		return err
	}
	fmt.Fprintln(out, "QEMU's status:", status)
	for _, device := range devices {
		for queue := range 2 {
			var ring struct {
				Size    int64 `json:"vring-num"`
				Offered int64 `json:"vring-avail"`
				Used    int64 `json:"vring-used"`
				Taken   int64 `json:"last-avail-idx"`
			}
			if m.ask("x-query-virtio-queue-status", map[string]any{"path": device.Path, "queue": queue}, &ring) == nil && ring.Offered != 0 {
				fmt.Fprintf(out, "%s queue %d: the guest has offered %d, and QEMU has taken %d and wants a kick at %d; QEMU has finished %d, and the guest wants an interrupt at %d\n",
					device.Name, queue, word(ring.Offered+2), ring.Taken, word(ring.Used+4+8*ring.Size), word(ring.Used+2), word(ring.Offered+4+2*ring.Size))
			}
		}
	}
	return nil
}

// descriptorOf finds the file in /proc/PID/fd whose target has some text. It is empty if there is none.
func descriptorOf(pid int, text string) string {
	files, _ := filepath.Glob(procPath(pid, "fd/*"))
	for _, file := range files {
		if target, _ := os.Readlink(file); strings.Contains(target, text) {
			return file
		}
	}
	return ""
}

// A monitor is a copy of the keeper's descriptor for QEMU's monitor.
type monitor int

func borrowMonitor(keeper int, qemu process) (monitor, error) {
	option := regexp.MustCompile(`id=qmp,fd=(\d+)`).FindStringSubmatch(strings.Join(qemu.args, " "))
	if option == nil {
		return 0, errors.New("its command line names no monitor")
	}
	var far unix.Stat_t
	if err := unix.Stat(procPath(qemu.pid, "fd/"+option[1]), &far); err != nil {
		return 0, err
	}
	near, err := strconv.Atoi(filepath.Base(descriptorOf(keeper, fmt.Sprintf("socket:[%d]", far.Ino-1)))) // the two ends are numbered in turn
	if err != nil {
		return 0, errors.New("the keeper does not hold the other end of the monitor")
	}
	handle, err := unix.PidfdOpen(keeper, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(handle)
	fd, err := unix.PidfdGetfd(handle, near, 0)
	return monitor(fd), err
}

// Read leaves the socket's mode as the keeper has set it.
func (m monitor) Read(into []byte) (int, error) {
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		if n, _, err := unix.Recvfrom(int(m), into, unix.MSG_DONTWAIT); err != unix.EAGAIN && err != unix.EINTR {
			if n <= 0 {
				return 0, errors.Join(err, io.ErrUnexpectedEOF)
			}
			return n, nil
		}
	}
	return 0, errors.New("the monitor does not answer")
}

func (m monitor) ask(command string, arguments map[string]any, result any) error {
	message := map[string]any{"execute": command}
	if arguments != nil {
		message["arguments"] = arguments
	}
	if _, err := unix.Write(int(m), get(json.Marshal(message))); err != nil {
		return err
	}
	for answers := json.NewDecoder(m); ; {
		var answer struct {
			Event  string
			Return json.RawMessage
		}
		if err := answers.Decode(&answer); err != nil {
			return err
		} else if answer.Event == "" {
			return json.Unmarshal(answer.Return, result)
		}
	}
}

// takePulse notes each second in which a guest is behind with its answers, and how its QEMU has spent that
// second. A QEMU that has run throughout has a guest that is too slow, and one that has waited a busy machine.
func (s *shift) takePulse(v *tenantVM) {
	last := map[string][2]float64{} // by thread
	s.repeat(time.Second, func() {
		var ran, waited float64
		for _, p := range processes() {
			if p.runs() != v.name {
				continue
			}
			for _, file := range get(filepath.Glob(procPath(p.pid, "task/*/schedstat"))) {
				var total [2]float64
				if text, err := os.ReadFile(file); err == nil {
					fmt.Sscan(string(text), &total[0], &total[1])
					ran, waited, last[file] = ran+total[0]-last[file][0], waited+total[1]-last[file][1], total
				}
			}
		}
		s.client.mu.Lock()
		counted := time.Since(s.client.heard[v.name])
		s.client.mu.Unlock()
		s.client.caller.mu.Lock()
		echoed := time.Since(s.client.caller.answered[[2]string{v.name, streamsTo(v.name)[0]}])
		s.client.caller.mu.Unlock()
		if counted > time.Second && counted < time.Hour {
			s.note("%s is %.1f s behind with its counter, and %.1f s with its echoes; its QEMU ran for %.2f s, and waited %.2f s for a core", v.name, counted.Seconds(), echoed.Seconds(), ran/1e9, waited/1e9)
		}
	})
}
