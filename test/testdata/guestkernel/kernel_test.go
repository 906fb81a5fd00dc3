// These tests run only in the machine that TestFerrySuitsTheGuestsKernel emulates. It has two NUMA
// nodes with one CPU each, and a kernel from before Linux 6.15.
package guestkernel

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/retransmit"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain/ram"
)

// Bug 1235. A thread of this process stands for a vCPU on node 0, and the writer runs on node 1.
func TestAGuestsPagesLandOnItsOwnNode(t *testing.T) {
	const size, page = 8 << 20, 4096
	confine := func() {
		const dir = "/sys/fs/cgroup/vcpu"
		must.Do(t, os.Mkdir(dir, 0o755))
		must.Do(t, os.WriteFile(dir+"/cgroup.type", []byte("threaded"), 0))
		must.Do(t, os.WriteFile("/sys/fs/cgroup/cgroup.subtree_control", []byte("+cpuset"), 0))
		must.Do(t, os.WriteFile(dir+"/cpuset.mems", []byte("0"), 0))
		must.Do(t, os.WriteFile(dir+"/cgroup.threads", fmt.Append(nil, unix.Gettid()), 0))
	}
	for how, place := range map[string]func(){"pinning": func() { cores.Pin(0, []int{0}) }, "its cgroup": confine} {
		placed, done := make(chan struct{}), make(chan struct{})
		go func() {
			runtime.LockOSThread() // for good, so that the thread ends with this goroutine
			place()
			os.WriteFile("/proc/thread-self/comm", []byte("CPU 0/KVM"), 0)
			close(placed)
			<-done
			os.WriteFile("/proc/thread-self/comm", []byte("ended"), 0)
			done <- struct{}{}
		}()
		<-placed
		memory := must.Get(unix.Mmap(-1, 0, size+2*page, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))[page:][:size]
		must.Do(t, unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE))
		at := ram.Location{Name: "pc.ram", Size: size, Address: uintptr(unsafe.Pointer(&memory[0]))}
		runtime.LockOSThread()
		cores.Pin(0, []int{1})
		must.Get(must.Get(must.Get(ram.Open(os.Getpid())).Block(at)).WriteAt(make([]byte, size), 0))
		cores.Pin(0, []int{0, 1})
		done <- struct{}{}
		<-done

		maps := must.Get(os.ReadFile("/proc/self/numa_maps"))
		if got := regexp.MustCompile(fmt.Sprintf(`%x .*? (N\d.*) kernel`, at.Address)).FindSubmatch(maps)[1]; string(got) != fmt.Sprint("N0=", size/page) {
			t.Errorf("a guest that %s keeps on node 0 has the pages %s", how, got)
		}
	}
}

func init() { runtime.LockOSThread() } // or a test's thread could be the first, which never ends

// Bug 1236.
func TestTheTimeoutForRetransmissionShrinks(t *testing.T) {
	defer must.Get(retransmit.Backport()).Close()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	client := must.Get(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	server := must.Get(listener.Accept())
	raw := must.Get(client.SyscallConn())
	raw.Control(func(fd uintptr) { must.Do(t, retransmit.After(int(fd), 8*time.Millisecond)) })

	const usual = 200 * time.Millisecond
	timeout := usual
	for trips := 0; timeout >= usual; trips++ {
		if trips == 1000 {
			t.Fatal("the timeout is still", timeout)
		}
		for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
			must.Get(ends[0].Write([]byte{0}))
			must.Get(ends[1].Read([]byte{0}))
		}
		raw.Control(func(fd uintptr) {
			timeout = time.Duration(must.Get(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)).Rto) * time.Microsecond
		})
	}
	must.Do(t, client.SetNoDelay(false)) // other options still reach the kernel
	raw.Control(func(fd uintptr) {
		if must.Get(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NODELAY)) != 0 {
			t.Error("TCP_NODELAY has not been cleared")
		}
	})
}
