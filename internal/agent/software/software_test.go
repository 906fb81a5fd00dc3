package software

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTheVersionIsFoundWhereverItLies(t *testing.T) {
	const text = "QEMU emulator version %s\x00QEMU emulator version 7.2.19 (Debian 1:7.2)\nCopyright"
	for at := 1<<20 - 600; at < 1<<20+100; at += 7 {
		if got := findVersion(strings.NewReader(strings.Repeat("x", at) + text + strings.Repeat("x", at%500))); got != "7.2.19 (Debian 1:7.2)" {
			t.Fatalf("at %d: %q", at, got)
		}
	}
}

func TestAProcessKeepsItsVersionWhenItsProgramIsReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sleep")
	install := func(version string) {
		program := append(must.Get(os.ReadFile(must.Get(exec.LookPath("sleep")))), "QEMU emulator version "+version+"\n"...)
		must.Do(t, os.WriteFile(path+".new", program, 0o755))
		must.Do(t, os.Rename(path+".new", path))
	}
	install("7.2")
	process := exec.CommandContext(t.Context(), path, "600")
	must.Do(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	if version, replaced := QEMUOf(process.Process.Pid); version != "7.2" || replaced {
		t.Errorf("before the upgrade: %q, %v", version, replaced)
	}
	install("10.0")
	if version, replaced := QEMUOf(process.Process.Pid); version != "7.2" || !replaced || versionOf(path) != "10.0" {
		t.Errorf("after the upgrade to %q: %q, %v", versionOf(path), version, replaced)
	}
}

func TestAProgramCountsAsReplacedIfOneOfItsLibrariesIs(t *testing.T) {
	for _, askedBefore := range []bool{true, false} {
		dir, cat := t.TempDir(), must.Get(exec.LookPath("cat"))
		libc := regexp.MustCompile(`/\S*/libc\.so\.6`).Find(must.Get(exec.Command(cat, "/proc/self/maps").Output()))
		install := func() {
			must.Do(t, os.WriteFile(dir+"/new", must.Get(os.ReadFile(string(libc))), 0o755))
			must.Do(t, os.Rename(dir+"/new", dir+"/libc.so.6"))
		}
		install()
		must.Do(t, os.WriteFile(dir+"/cat", append(must.Get(os.ReadFile(cat)), "QEMU emulator version 7.2\n"...), 0o755))
		process := exec.CommandContext(t.Context(), dir+"/cat")
		process.Env = []string{"LD_LIBRARY_PATH=" + dir}
		in, out := must.Get(process.StdinPipe()), must.Get(process.StdoutPipe())
		must.Do(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() })
		must.Get(in.Write([]byte{0}))
		must.Get(out.Read([]byte{0})) // so it has loaded its libraries
		if askedBefore {
			if _, replaced := QEMUOf(process.Process.Pid); replaced {
				t.Error("the program counts as replaced before the upgrade")
			}
		}
		install()
		if _, replaced := QEMUOf(process.Process.Pid); !replaced {
			t.Errorf("the upgrade is not noticed (asked before it: %v)", askedBefore)
		}
	}
}
