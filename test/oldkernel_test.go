package test

import (
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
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
	recipe := linux.Recipe{Ferry: binary(t), Modules: forwardersModules, Script: "/bin/ferry doctor; poweroff -f"}
	image := must.Get(recipe.Build(filepath.Join(t.TempDir(), "initrd")))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	console, err := exec.CommandContext(ctx, qemu.Program, "-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot", "-m", "1G",
		"-kernel", image.Kernel, "-initrd", image.Initrd, "-append", "console=ttyS0 quiet no_timer_check panic=-1").CombinedOutput()
	if err != nil || !regexp.MustCompile(`ok +forwarding`).Match(console) {
		t.Errorf("the doctor did not pass the forwarder (%v):\n%s", err, console)
	}
}
