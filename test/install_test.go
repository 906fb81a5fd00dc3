package test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The workstation comes first.
var guideMachines = []string{"10.0.0.100", "10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.1.1", "10.0.1.2", "10.0.2.1", "10.0.2.2", "10.0.3.1"}

// afterGuide looks at what the guide has left. It waits for more pings, so that
// none can have been lost at the very end unseen.
const afterGuide = `
(! ferry vm list --config dana/operator.yaml 2>&1) | grep 'viewer dana has been revoked'
seen=$(wc -l < ping.log)
timeout 30 sh -c "until [ \$(wc -l < ping.log) -gt $((seen + 100)) ]; do sleep 0.1; done"
`

func TestInstallationGuide(t *testing.T) {
	reserve(t, 4, 3*fleet.GiB)
	machines, out := runOnMachines(t, commandsOf(t, "../docs/install.md")+afterGuide, guideMachines)
	if home := regexp.MustCompile(`(?ms)^\+ ferry vm list$.*?^db +r0h0 `); !home.Match(out) {
		t.Error("db did not come home")
	}
	checkPingLog(t, filepath.Join(machines, guideMachines[0], "home", "ping.log"))
}

// runOnMachines makes an empty machine at each address, and runs a shell script on the
// first. It returns the directory of the machines' files, and what the script printed.
func runOnMachines(t *testing.T, script string, addresses []string) (machines string, out []byte) {
	machines, err := os.MkdirTemp(workDir, "machines-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			os.RemoveAll(machines)
		}
	})
	path := filepath.Join(machines, "script.sh")
	if err := os.WriteFile(path, []byte(script), 0o644); err != nil {
		t.Fatal(err)
	}
	tools, _ := filepath.Abs("testdata/machines")

	built := filepath.Dir(binary(t))
	deb := debianPackage(t)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--mount-proc", "--kill-child", filepath.Join(tools, "build"), path)
	cmd.Args = append(cmd.Args, addresses...)
	cmd.Env = []string{"MACHINES=" + machines, "BUILT=" + built, "PACKAGE=" + deb, "PATH=" + tools + ":/usr/sbin:/usr/bin"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	makeRoomForPings(t, "MACHINES="+machines)
	out, err = cmd.CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatalf("%v; the machines' files and logs are in %s", err, machines)
	}
	return machines, out
}

var packaged struct {
	sync.Once
	path string
	out  []byte
	err  error
}

// debianPackage packages the binary that the other tests use.
func debianPackage(t *testing.T) string {
	ferry := binary(t)
	packaged.Do(func() {
		packaged.path = ferry + ".deb"
		cmd := exec.Command("deploy/debian/build", ferry, packaged.path)
		cmd.Dir = ".."
		packaged.out, packaged.err = cmd.CombinedOutput()
	})
	if packaged.err != nil {
		t.Fatalf("build the package: %v\n%s", packaged.err, packaged.out)
	}
	return packaged.path
}

// commandsOf joins the sh blocks of a document.
func commandsOf(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Join(shellBlocks(string(text)), "")
}

func shellBlocks(page string) (blocks []string) {
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(page, -1) {
		blocks = append(blocks, block[1])
	}
	return blocks
}

// checkPingLog fails unless each request has one reply, but for the last few,
// which were in flight.
func checkPingLog(t *testing.T, path string) {
	log, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	replies := &pingReplies{counts: map[int]int{}}
	for _, match := range regexp.MustCompile(`bytes from .* icmp_seq=(\d+) `).FindAllSubmatch(log, -1) {
		n, _ := strconv.Atoi(string(match[1]))
		replies.heard(uint16(n))
	}
	var wrong []string
	for request := 1; request < replies.latest()-50; request++ {
		if n := replies.count(request); n != 1 {
			wrong = append(wrong, strconv.Itoa(request)+"×"+strconv.Itoa(n))
		}
	}
	t.Logf("%d pings", replies.latest())
	if len(wrong) > 0 {
		t.Errorf("%d were lost or duplicated, in %s: %.200s", len(wrong), path, strings.Join(wrong, " "))
	}
}
