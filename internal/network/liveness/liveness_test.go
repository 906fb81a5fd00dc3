package liveness

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

const probedAddr = "FERRY_TEST_PROBED_ADDR"

// Bug 2009. A full backlog drops the first try. The prober then stands still beyond its window, while
// the kernel sends that try again, and gets a refusal.
func TestAProberThatStandsStillMissesNoKernel(t *testing.T) {
	if addr, err := netip.ParseAddrPort(os.Getenv(probedAddr)); err == nil {
		time.AfterFunc(Window/10, func() { _ = unix.Kill(os.Getpid(), unix.SIGSTOP) })
		fmt.Println(ProbePort(t.Context(), addr.Addr(), []netip.Addr{addr.Addr()}, addr.Port(), 1))
		return
	}
	listener := must.Get(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	must.Do(t, must.Get(listener.SyscallConn()).Control(func(fd uintptr) { must.Do(t, unix.Listen(int(fd), 0)) }))
	defer must.Get(net.Dial("tcp4", listener.Addr().String())).Close()

	var said strings.Builder
	prober := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	prober.Env, prober.Stdout = append(os.Environ(), probedAddr+"="+listener.Addr().String()), &said
	must.Do(t, prober.Start())
	must.Do(t, unix.Waitid(unix.P_PID, prober.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil))
	must.Do(t, listener.Close())
	time.Sleep(2 * Window)
	must.Do(t, prober.Process.Signal(unix.SIGCONT))
	if err := prober.Wait(); err != nil || !strings.HasPrefix(said.String(), "[true] <nil>") {
		t.Errorf("the prober said %q, and ended with %v", said.String(), err)
	}
}
