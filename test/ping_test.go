package test

import (
	"bufio"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"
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
