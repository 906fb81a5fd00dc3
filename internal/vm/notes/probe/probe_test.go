package probe

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func TestOnlyAKnownPushIsProbed(t *testing.T) {
	for _, c := range []struct {
		name, code string
		want       int
	}{
		{"Debian's QEMU 7.2", "\x48\x83\xec\x08\x48\x8b\x42\x20\x48\x85\xc0\x78\x1e\x41\x51", 13},
		{"Debian's QEMU 10", "\xf3\x0f\x1e\xfa\x48\x83\xec\x08\x48\x8b\x42\x20\x48\x85\xc0\x0f\x88\x2a\xd9\xad\xff\x41\x51", 21},
		{"frame pointers", "\xf3\x0f\x1e\xfa\x55\x48\x89\xe5", 4},
		{"an operand that looks like a push", "\x48\x83\xec\x50\x53\x90", 4},
		{"an argument is overwritten", "\x48\x89\xc2\x41\x50\x90", -1},
		{"an unknown instruction with a push inside", "\xb8\x55\x55\x55\x55\x55\x90", -1},
		{"cut short", "\x48\x83\xec", -1},
	} {
		if at, ok := firstPush([]byte(c.code)); ok != (c.want >= 0) || ok && at != c.want {
			t.Errorf("%s: found %d, %v; want %d", c.name, at, ok, c.want)
		}
	}
}

// startQEMU starts one with two disks, and returns its pid and its monitor.
func startQEMU(t *testing.T, program string) (int, io.Writer) {
	cmd := exec.Command(program, "-S", "-nodefaults", "-display", "none", "-monitor", "stdio", "-L", "/usr/share/qemu", "-L", "/usr/share/seabios",
		"-blockdev", "null-co,node-name=first", "-device", "virtio-blk,drive=first,id=a",
		"-blockdev", "null-co,node-name=second", "-device", "ide-hd,drive=second,id=b")
	cmd.Stderr, cmd.Env = os.Stderr, []string{"QEMU_MODULE_DIR=/usr/lib/x86_64-linux-gnu/qemu"}
	monitor := must.Get(cmd.StdinPipe())
	must.Do(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return cmd.Process.Pid, monitor
}

func TestTheRequestsOfOneQEMUAreSeenAfterItsProgramIsReplaced(t *testing.T) {
	installed := must.Get(exec.LookPath("qemu-system-x86_64"))
	must.Do(t, Try(installed))
	path := filepath.Join(t.TempDir(), "qemu")
	must.Do(t, exec.Command("cp", installed, path).Run())
	pid, monitor := startQEMU(t, path)
	_, neighbour := startQEMU(t, path)
	must.Do(t, os.Remove(path))
	must.Do(t, os.WriteFile(path, []byte("a newer QEMU"), 0o755))

	program := must.Get(OpenProgram(fmt.Sprintf("/proc/%d/exe", pid), Exported))
	defer program.Close()
	memory := must.Get(os.Open(fmt.Sprintf("/proc/%d/mem", pid)))
	defer memory.Close()
	// The second probe finds QEMU unharmed by the first, even though nobody read that while its ring overflowed.
	for range 2 {
		p := must.Get(Attach(program, pid, fleet.PageSize))
		want, seen := map[string]bool{"first 8192 12288": true, "second 512 4096": true}, map[string]bool{}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		must.Do(t, wait.Until(ctx, func() error {
			fmt.Fprintln(neighbour, `qemu-io -d b "aio_read -q 0 512"`)
			fmt.Fprintln(monitor, `qemu-io -d a/virtio-backend "aio_read -q 8k 4k 8k"`)
			fmt.Fprintln(monitor, `qemu-io -d b "aio_write -q 512 4k"`)
			must.Do(t, p.Read(time.Now().Add(100*time.Millisecond), func(r Transfer) {
				seen[fmt.Sprint(program.NodeName(memory, r.Backend), " ", r.Offset, r.Length)] = true
			}))
			if !maps.Equal(seen, want) {
				return fmt.Errorf("saw %v, want %v", seen, want)
			}
			return nil
		}))
		cancel()
		for range 150 {
			fmt.Fprintln(monitor, `qemu-io -d b "aio_write -q 512 4k"`)
		}
		time.Sleep(200 * time.Millisecond)
		must.Do(t, p.Close())
	}
}
