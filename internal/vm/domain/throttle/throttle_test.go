package throttle

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

var stalledBy = regexp.MustCompile(`(?s)State:\tt.*TracerPid:\t([1-9]\d*)`)

// A vcpu is a process whose only thread has the name of one.
type vcpu int

func startVCPU(t *testing.T) vcpu {
	cmd := exec.Command("sh", "-c", `printf 'CPU 0/KVM' >/proc/$$/comm; while :; do :; done`)
	must.Do(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	v := vcpu(cmd.Process.Pid)
	await(t, "the thread has its name", func() bool { return bytes.Contains(v.status(), []byte("CPU 0/KVM")) })
	return v
}

func (v vcpu) status() []byte { return must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", v))) }

// staller is zero while the vCPU runs.
func (v vcpu) staller() int {
	if found := stalledBy.FindSubmatch(v.status()); found != nil {
		return must.Get(strconv.Atoi(string(found[1])))
	}
	return 0
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for until := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("never:", what)
		}
	}
}

func TestNoFailureOfItsThrottleLeavesADomainStalled(t *testing.T) {
	for name, fail := range map[string]func(*Throttle, int){
		"the agent dies":      func(t *Throttle, _ int) { t.End() },
		"the agent freezes":   func(*Throttle, int) {},
		"the process dies":    func(_ *Throttle, pid int) { unix.Kill(pid, unix.SIGKILL) },
		"the process freezes": func(_ *Throttle, pid int) { unix.Kill(pid, unix.SIGSTOP) },
	} {
		t.Run(name, func(t *testing.T) {
			v := startVCPU(t)
			throttle := &Throttle{QEMU: int(v)}
			defer throttle.End()
			staller := 0
			await(t, "the vCPU is stalled", func() bool {
				must.Do(t, throttle.Set(1))
				staller = v.staller()
				return staller != 0
			})
			defer must.Get(os.FindProcess(staller)).Kill() // if it was frozen between two stalls
			fail(throttle, staller)
			lastStall := time.Now()
			await(t, "the vCPU runs free", func() bool {
				if v.staller() != 0 {
					lastStall = time.Now()
				}
				return time.Since(lastStall) > 2*Lease
			})
		})
	}
}

// TestMain turns the program into a vCPU that prints each of its stalls, if its name says so.
func TestMain(m *testing.M) {
	if os.Args[0] != spinner {
		os.Exit(m.Run())
	}
	runtime.LockOSThread()
	if err := os.WriteFile("/proc/thread-self/comm", []byte("CPU 0/KVM"), 0); err != nil {
		panic(err)
	}
	for last := time.Now(); ; {
		now := time.Now()
		if stall := now.Sub(last); stall > stallLength/4 {
			fmt.Println(stall.Seconds() * 1000)
		}
		last = now
	}
}

const spinner = "spinning-vcpu"

// BenchmarkStalls reports how long a vCPU finds its stalls, and the share of its time that they take.
func BenchmarkStalls(b *testing.B) {
	for _, share := range []float64{0.5, 0.9} {
		b.Run(fmt.Sprint(share), func(b *testing.B) {
			guest := &exec.Cmd{Path: must.Get(os.Executable()), Args: []string{spinner}, Env: []string{"GODEBUG=asyncpreemptoff=1"}}
			said := bufio.NewScanner(must.Get(guest.StdoutPipe()))
			must.Do(b, guest.Start())
			defer func() { _ = guest.Process.Kill(); _ = guest.Wait() }()
			time.Sleep(time.Second) // for its thread to take its name
			throttle := &Throttle{QEMU: guest.Process.Pid}
			defer throttle.End()
			var stalls []float64
			var lost float64
			for b.Loop() {
				if len(stalls)%20 == 0 {
					must.Do(b, throttle.Set(share))
				}
				said.Scan()
				stalls = append(stalls, must.Get(strconv.ParseFloat(said.Text(), 64)))
				lost += stalls[len(stalls)-1]
			}
			slices.Sort(stalls)
			b.ReportMetric(stalls[len(stalls)/2], "median-ms")
			b.ReportMetric(stalls[len(stalls)*99/100], "p99-ms")
			b.ReportMetric(lost/1000/b.Elapsed().Seconds(), "share")
		})
	}
}
