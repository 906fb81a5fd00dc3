package agent

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/durable"
)

// A hostList is the controllers' list of hosts, which the agent keeps for them in case they lose
// their disks with the store's. The agent itself makes no use of it.
type hostList struct {
	path   string
	saving sync.Mutex
	saved  atomic.Pointer[agentv1.HostList] // so that a slow disk holds up no report
}

func openHostList(path string, log *slog.Logger) *hostList {
	l, saved := &hostList{path: path}, new(agentv1.HostList)
	data, err := os.ReadFile(path)
	if err == nil {
		err = proto.Unmarshal(data, saved)
	}
	if err == nil {
		l.saved.Store(saved)
	} else if !os.IsNotExist(err) {
		log.Warn("cannot read the list of hosts; the controller will send another", "error", err)
	}
	return l
}

// edition is never nil, which would mean an agent that keeps no list.
func (l *hostList) edition() *agentv1.Edition {
	return agentv1.EditionOf(l.saved.Load().GetEdition().Fleet())
}

func (l *hostList) keep(list *agentv1.HostList) error {
	l.saving.Lock()
	defer l.saving.Unlock()
	data, err := proto.Marshal(list)
	if err == nil {
		err = durable.WriteFile(l.path, data)
	}
	if err == nil {
		l.saved.Store(list)
	}
	return err
}

func (a *api) KeepHostList(_ context.Context, req *connect.Request[agentv1.KeepHostListRequest]) (*connect.Response[agentv1.KeepHostListResponse], error) {
	return reply(&agentv1.KeepHostListResponse{}, a.hostList.keep(req.Msg.List))
}

func (a *api) ShowHostList(context.Context, *connect.Request[agentv1.ShowHostListRequest]) (*connect.Response[agentv1.ShowHostListResponse], error) {
	return reply(&agentv1.ShowHostListResponse{List: a.hostList.saved.Load()}, nil)
}
