package agent

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// The controller's deadline reaches the agent, whose answer can then still be the first to arrive.
func TestAHostThatRunsOutOfTimeNamesNoObstacle(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "libvirt")) // the path of a socket must be short
	defer os.RemoveAll(dir)
	daemon := must.Get(net.Listen("unix", filepath.Join(dir, "sock")))
	defer daemon.Close()
	ctx, runOut := context.WithCancel(t.Context())
	defer runOut()
	go func() {
		if conn, err := daemon.Accept(); err == nil {
			defer conn.Close()
			conn.Read(make([]byte, 1))
			runOut()
		}
	}()
	store := &memoryLedger{}
	store.entry.VM.Spec = fleet.Spec{Name: "db", Hypervisor: fleet.Libvirt}
	agent := &api{records: localvm.Records{Ledger: store}, domains: domain.Config{Daemon: libvirt.Daemon(daemon.Addr().String())}}
	answer, err := agent.Admit(ctx, connect.NewRequest(&agentv1.AdmitRequest{Vms: []string{"db"}, Needs: map[string][]byte{"db": []byte("{}")}}))
	if ctx.Err() == nil {
		t.Fatal("the agent has not asked libvirt:", err)
	}
	if err == nil {
		t.Errorf("the agent names the obstacles %q", answer.Msg.Obstacles)
	}
}
