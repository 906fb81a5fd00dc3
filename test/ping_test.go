package test

import (
	"bufio"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// pingReplies is what a running ping has heard.
type pingReplies struct {
	t *testing.T

	mu      sync.Mutex
	counts  map[int]int // by request, from 1
	highest int
}

// watchPing starts the system's ping, for the rest of the test.
func watchPing(t *testing.T, ping *exec.Cmd) *pingReplies {
	t.Helper()
	mark := "WATCHED_PING=" + rand.Text()
	ping.Env = append(ping.Environ(), mark)
	makeRoomForPings(t, mark)
	out, err := ping.StdoutPipe()
	ping.Stderr = ping.Stdout
	if err == nil {
		err = ping.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	r := &pingReplies{t: t, counts: map[int]int{}}
	go func() {
		defer ping.Wait()
		reply := regexp.MustCompile(`bytes from .* icmp_seq=(\d+)`)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if match := reply.FindStringSubmatch(lines.Text()); match != nil {
				n, _ := strconv.Atoi(match[1])
				r.heard(uint16(n))
			}
		}
	}()
	return r
}

// makeRoomForPings enlarges the sockets of any ping with the setting in its
// environment. They hold only about 170 replies, so ping would itself drop some
// of those that a VM sends at once after standing still for 2 s.
func makeRoomForPings(t *testing.T, setting string) {
	go func() {
		for ok := true; ok; ok = wait.For(t.Context(), 250*time.Millisecond) {
			for _, dir := range inheritors(setting) {
				if name, _ := os.ReadFile(filepath.Join(dir, "comm")); string(name) == "ping\n" {
					enlargeSockets(must.Get(strconv.Atoi(filepath.Base(dir))))
				}
			}
		}
	}()
}

func enlargeSockets(pid int) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return // it has ended
	}
	defer unix.Close(process)
	for number := range 16 {
		if fd, err := unix.PidfdGetfd(process, number, 0); err == nil {
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20) // unless it is no socket
			unix.Close(fd)
		}
	}
}

// heard counts a reply. Ping's numbers wrap, so it is taken for the nearest request.
func (r *pingReplies) heard(number uint16) {
	r.mu.Lock()
	defer r.mu.Unlock()
	request := r.highest + int(int16(number-uint16(r.highest)))
	r.counts[request]++
	r.highest = max(r.highest, request)
}

func (r *pingReplies) count(request int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.counts[request]
}

func (r *pingReplies) latest() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.highest
}

// await waits for the reply to a request so many past the latest, and returns its number.
func (r *pingReplies) await(more int) int {
	r.t.Helper()
	want := r.latest() + more
	for deadline := time.Now().Add(time.Minute); r.latest() < want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("ping has heard nothing since reply %d", r.latest())
		}
	}
	return want
}
