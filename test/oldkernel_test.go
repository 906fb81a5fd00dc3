package test

import (
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

var forwardersModules = []string{
	"net/ipv4/udp_tunnel", "net/ipv6/ip6_udp_tunnel", "drivers/net/vxlan/vxlan", "net/sched/sch_ingress",
	"net/sched/cls_bpf", "drivers/net/tun", "lib/libcrc32c", "net/netfilter/nfnetlink",
	"net/netfilter/nf_tables", "net/netfilter/nft_fib", "net/ipv4/netfilter/nft_fib_ipv4", "net/ipv6/netfilter/nft_fib_ipv6",
	"net/netfilter/nft_fib_inet",
}

// Bug 1231. Until Linux 6.9, the verifier rounds each eBPF function's stack up to 32 bytes. The lab's
// guest has Debian's kernel, which in Debian 12 is 6.1.
func TestTheForwarderLoadsOnTheGuestsKernel(t *testing.T) {
	reserve(t, 1, fleet.GiB)
	console := runOnGuestsKernel(t, binary(t), "doctor")
	if !regexp.MustCompile(`(?s)ok +retransmission.*ok +forwarding`).MatchString(console) || strings.Contains(console, "FAIL") {
		t.Errorf("the doctor finds this kernel unfit for domains:\n%s", console)
	}
}

func TestFerrySuitsTheGuestsKernel(t *testing.T) {
	reserve(t, 1, fleet.GiB)
	tests := filepath.Join(t.TempDir(), "tests")
	if out, err := exec.Command("go", "test", "-c", "-o", tests, "./testdata/guestkernel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	console := runOnGuestsKernel(t, tests, "-test.v", "-smp", "2,sockets=2", "-accel", "tcg,thread=single",
		"-object", "memory-backend-ram,id=a,size=512M", "-numa", "node,cpus=0,memdev=a",
		"-object", "memory-backend-ram,id=b,size=512M", "-numa", "node,cpus=1,memdev=b")
	if !strings.Contains(console, "\nPASS") {
		t.Errorf("the tests of testdata/guestkernel have failed:\n%s", console)
	}
}

// runOnGuestsKernel returns the console of an emulated machine that runs one program.
func runOnGuestsKernel(t *testing.T, program, arguments string, machine ...string) string {
	recipe := linux.Recipe{Ferry: program, Modules: forwardersModules, Script: "mount -t cgroup2 none /sys/fs/cgroup; /bin/ferry " + arguments + "; poweroff -f"}
	image := must.Get(recipe.Build(filepath.Join(t.TempDir(), "initrd")))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	console, err := exec.CommandContext(ctx, qemu.Program, append(machine, "-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot", "-m", "1G",
		"-kernel", image.Kernel, "-initrd", image.Initrd, "-append", "console=ttyS0 quiet no_timer_check panic=-1")...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, console)
	}
	return string(console)
}
