package keeper

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/cgroup"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

const launcherName = "ferry-test-launcher"

// Under that name, the test binary launches a copy and then waits to be killed.
func TestMain(m *testing.M) {
	if os.Args[0] == agentName {
		playAgent(os.Args[1])
	}
	if os.Args[0] != launcherName {
		m.Run()
		return
	}
	syscall.CloseOnExec(3)
	_, err := Launch(context.Background(), Config{Dir: os.Args[1]}, small, nil, os.NewFile(3, "tap"), false)
	fmt.Println(err)
	io.Copy(io.Discard, os.Stdin)
}

func TestAVMSurvivesTheEndOfItsAgentsCgroup(t *testing.T) {
	dir := filepath.Join(must.Get(cgroup.Dir("/")), "ferry-test-"+rand.Text())
	must.Do(t, os.Mkdir(dir, 0o755))
	t.Cleanup(func() { os.Remove(dir) })
	group := must.Get(os.Open(dir))
	defer group.Close()
	r, tap := newRig(t)
	defer tap.Close()

	agent := hypervisor.Self(launcherName, r.config.Dir)
	agent.ExtraFiles = []*os.File{tap}
	agent.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(group.Fd())}
	defer must.Get(agent.StdinPipe()).Close()
	output := bufio.NewReader(must.Get(agent.StdoutPipe()))
	must.Do(t, agent.Start())
	if said, _ := output.ReadString('\n'); said != "<nil>\n" {
		t.Fatalf("the launch gave %q", said)
	}

	must.Do(t, os.WriteFile(filepath.Join(dir, "cgroup.kill"), []byte("1"), 0))
	agent.Wait()
	r.eventually("the agent's cgroup is empty", func() bool {
		return strings.Contains(string(must.Get(os.ReadFile(filepath.Join(dir, "cgroup.events")))), "populated 0")
	})
	r.restartAgent()
	r.wantRunning()
}
