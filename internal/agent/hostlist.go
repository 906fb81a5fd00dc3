package agent

import (
	"context"
	"log/slog"
	"os"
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
	saving chan struct{}                    // holds a token meanwhile
	saved  atomic.Pointer[agentv1.HostList] // so that a slow disk holds up no report
}

func openHostList(path string, log *slog.Logger) *hostList {
	l, saved := &hostList{path: path, saving: make(chan struct{}, 1)}, new(agentv1.HostList)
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

// keep passes over a list that a later one of its series has overtaken on the way.
func (l *hostList) keep(ctx context.Context, list *agentv1.HostList) error {
	select {
	case l.saving <- struct{}{}:
		defer func() { <-l.saving }()
	case <-ctx.Done(): // or calls would pile up behind a frozen disk
		return ctx.Err()
	}
	if has, given := l.edition().Fleet(), list.GetEdition().Fleet(); has.Founded == given.Founded && has.Number > given.Number {
		return nil
	}
	data, err := proto.Marshal(list)
	if err == nil {
		err = durable.WriteFile(l.path, data)
	}
	if err == nil {
		l.saved.Store(list)
	}
	return err
}

func (a *api) KeepHostList(ctx context.Context, req *connect.Request[agentv1.KeepHostListRequest]) (*connect.Response[agentv1.KeepHostListResponse], error) {
	return reply(&agentv1.KeepHostListResponse{}, a.hostList.keep(ctx, req.Msg.List))
}

func (a *api) ShowHostList(context.Context, *connect.Request[agentv1.ShowHostListRequest]) (*connect.Response[agentv1.ShowHostListResponse], error) {
	return reply(&agentv1.ShowHostListResponse{List: a.hostList.saved.Load()}, nil)
}
