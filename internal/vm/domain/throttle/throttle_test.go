package throttle

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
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
