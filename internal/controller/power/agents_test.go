package power_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"path"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

const domainUUID = "00000000-0000-4000-8000-000000000001"

// A host models an agent. It boots by the real rule, keeps labels by the real rules, and has no files.
// Its methods run under the rig's lock.
type host struct {
	agentv1.UnimplementedAgentServiceHandler
	rig  *rig
	name string

	away     bool   // its agent does not answer
	obstacle string // why it can boot nothing

	copy          *agentv1.Copy
	defined       bool // libvirt has the domain
	runsUnmanaged bool
	version       uint64 // of the domain, which rises as it starts or ends
	hasFiles      bool   // those of a local disk
	label         handover.DiskLabel
}

// A call is one request of the controller to an agent.
type call struct{ host, method string }

var errAway = errors.New("connection refused")

func (h *host) client() agentv1.AgentServiceClient {
	return agentv1.NewAgentServiceClient(h, "http://"+h.name)
}

// Do serves one call, and records it.
func (h *host) Do(request *http.Request) (*http.Response, error) {
	r, c := h.rig, call{h.name, path.Base(request.URL.Path)}
	if c.method == "Pulse" || c.method == "Moves" {
		return nil, errors.ErrUnsupported
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if h.away {
		return nil, errAway
	}
	if r.calls = append(r.calls, c); r.fault != nil {
		if err := r.fault(c); err != nil {
			return nil, err
		}
	}
	_, handler := agentv1.NewAgentServiceHandler(h)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	if here, there := r.hosts["r0h0"], r.hosts["r1h0"]; here.copy != nil && there.copy != nil || here.label.MayBoot() && there.label.MayBoot() {
		r.Errorf("after %v, both hosts run db or have its live disk", c)
	}
	return response.Result(), nil
}

func reply[T any](answer *T, refusal error) (*connect.Response[T], error) {
	if refusal != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, refusal)
	}
	return connect.NewResponse(answer), nil
}

func (h *host) Status(ctx context.Context, _ *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	incarnation, err := h.rig.ledger.Incarnation(ctx)
	status := &agentv1.StatusResponse{Incarnation: incarnation, Software: &agentv1.Software{}}
	if h.copy != nil {
		status.Copies = []*agentv1.Copy{h.copy}
	}
	if h.runsUnmanaged {
		status.Unmanaged = []*agentv1.UnmanagedDomain{{Name: "db", Uuid: domainUUID}}
	}
	return reply(status, err)
}

func (h *host) Start(ctx context.Context, req *connect.Request[agentv1.StartRequest]) (*connect.Response[agentv1.StartResponse], error) {
	entry, err := h.rig.ledger.VM(ctx, "db")
	switch {
	case err != nil, h.copy != nil:
	case h.obstacle != "":
		err = errors.New(h.obstacle)
	case !handover.MayBoot(handover.Record(entry), entry.VM.Spec, h.name):
		err = errors.New("the ledger does not allow this boot")
	case !h.seesDisk():
		err = errors.New("the disk is missing")
	case h.rig.kind.isDomain && !h.defined && req.Msg.Definition.GetPacked() == nil:
		err = errors.New("there is no definition")
	default:
		h.copy = &agentv1.Copy{Vm: "db", Gate: string(fleet.Running), Sequence: entry.VM.Sequence, Memory: int64(entry.VM.Memory)}
		h.defined, h.runsUnmanaged = h.rig.kind.isDomain, false
		h.version++
	}
	return reply(&agentv1.StartResponse{}, err)
}

func (h *host) ShutDown(ctx context.Context, _ *connect.Request[agentv1.ShutDownRequest]) (*connect.Response[agentv1.ShutDownResponse], error) {
	entry, err := h.rig.ledger.VM(ctx, "db")
	if stopped := entry.VM; err == nil && h.copy != nil {
		h.copy, stopped.Stopped = nil, true
		h.version++
		_, _, err = h.rig.ledger.Swap(ctx, entry, stopped)
	}
	return reply(&agentv1.ShutDownResponse{}, err)
}

func (h *host) ConfirmAbsent(context.Context, *connect.Request[agentv1.ConfirmAbsentRequest]) (*connect.Response[agentv1.ConfirmAbsentResponse], error) {
	if h.copy != nil {
		return reply[agentv1.ConfirmAbsentResponse](nil, errors.New("db runs here"))
	}
	return reply(&agentv1.ConfirmAbsentResponse{}, nil)
}

func (h *host) Admit(context.Context, *connect.Request[agentv1.AdmitRequest]) (*connect.Response[agentv1.AdmitResponse], error) {
	return reply(&agentv1.AdmitResponse{Obstacles: map[string]string{"db": h.obstacle}, BootsDomains: true, ReadsImageLogs: true}, nil)
}

func (h *host) Needs(_ context.Context, req *connect.Request[agentv1.NeedsRequest]) (*connect.Response[agentv1.NeedsResponse], error) {
	answer := &agentv1.NeedsResponse{}
	if len(req.Msg.Vms) > 0 {
		answer.Obstacles = map[string]string{"db": "a device is passed through"}
	} else if h.rig.kind.hasLocalDisk {
		answer.Disks = map[string]*agentv1.LocalDisks{"db": {Size: int64(fleet.MiB)}}
	}
	return reply(answer, nil)
}

func (h *host) Profile(context.Context, *connect.Request[agentv1.ProfileRequest]) (*connect.Response[agentv1.ProfileResponse], error) {
	idle := agentv1.ProfileOf(precopy.Profile{Memory: fleet.MiB, NonZero: fleet.MiB})
	return reply(&agentv1.ProfileResponse{Profiles: map[string]*agentv1.Profile{"db": idle}}, nil)
}

func describeDomain() *agentv1.Domain {
	return &agentv1.Domain{Name: "db", Uuid: domainUUID, Memory: int64(64 * fleet.MiB), Cpus: 1}
}

func (h *host) DescribeDomains(context.Context, *connect.Request[agentv1.DescribeDomainsRequest]) (*connect.Response[agentv1.DescribeDomainsResponse], error) {
	answer := &agentv1.DescribeDomainsResponse{}
	if h.defined {
		answer.Domains = append(answer.Domains, describeDomain())
	}
	return reply(answer, nil)
}

func (h *host) ShowDefinition(_ context.Context, req *connect.Request[agentv1.ShowDefinitionRequest]) (*connect.Response[agentv1.ShowDefinitionResponse], error) {
	answer := &agentv1.ShowDefinitionResponse{Version: h.version}
	if req.Msg.HoldBack && h.copy != nil {
		return reply(answer, errors.New("db runs here"))
	}
	if h.defined {
		answer.Definition = &agentv1.Definition{Domain: describeDomain(), Packed: libvirt.Portable{}.Pack(), LocalDisks: h.rig.kind.hasLocalDisk}
	}
	if req.Msg.Stays {
		answer.ObstacleToRestart = h.obstacle
	}
	return reply(answer, nil)
}

func (h *host) seesDisk() bool { return h.hasFiles || !h.rig.kind.hasLocalDisk }

func (h *host) IdentifyDisk(context.Context, *connect.Request[agentv1.IdentifyDiskRequest]) (*connect.Response[agentv1.IdentifyDiskResponse], error) {
	return reply(&agentv1.IdentifyDiskResponse{Id: "the-disk"}, nil)
}

func (h *host) ShowDisks(_ context.Context, req *connect.Request[agentv1.ShowDisksRequest]) (*connect.Response[agentv1.ShowDisksResponse], error) {
	answer := &agentv1.ShowDisksResponse{Label: agentv1.DiskLabelOf(h.label)}
	if req.Msg.Inspect {
		answer.Visible, answer.Local = h.seesDisk() && !h.rig.kind.isDomain, h.hasFiles && h.rig.kind.hasLocalDisk
	}
	if answer.Local {
		answer.LocalBytes, answer.Set = int64(fleet.MiB), []byte("{}")
	}
	return reply(answer, nil)
}

func (h *host) OfferDisks(_ context.Context, req *connect.Request[agentv1.OfferDisksRequest]) (_ *connect.Response[agentv1.OfferDisksResponse], err error) {
	if h.label.State == "" {
		h.label = handover.DiskLabel{State: handover.DiskLive, Epoch: 1}
	}
	h.label, err = h.label.Offer(req.Msg.Move, req.Msg.To)
	return reply(&agentv1.OfferDisksResponse{Label: agentv1.DiskLabelOf(h.label)}, err)
}

func (h *host) AcceptDisks(_ context.Context, req *connect.Request[agentv1.AcceptDisksRequest]) (_ *connect.Response[agentv1.AcceptDisksResponse], err error) {
	h.label, err = h.label.Accept(req.Msg.Label.Handover(), req.Msg.From)
	return reply(&agentv1.AcceptDisksResponse{}, err)
}

func (h *host) SendDisks(_ context.Context, req *connect.Request[agentv1.SendDisksRequest]) (_ *connect.Response[agentv1.SendDisksResponse], err error) {
	h.label, err = h.label.Leave(req.Msg.Move)
	return reply(&agentv1.SendDisksResponse{}, err)
}

func (h *host) SettleDisks(_ context.Context, req *connect.Request[agentv1.SettleDisksRequest]) (_ *connect.Response[agentv1.SettleDisksResponse], err error) {
	switch theirs := req.Msg.Label.Handover(); {
	case h.label.State != handover.DiskIncoming:
		h.label = h.label.Settle(theirs)
	case theirs.State == handover.DiskLeaving && theirs.Move == h.label.Move:
		h.label, err = h.label.Arrive(h.label.Move)
	default:
		h.label = h.label.Drop()
	}
	h.hasFiles = h.label.MayBeTrue()
	h.defined = h.hasFiles && h.rig.kind.isDomain
	return reply(&agentv1.SettleDisksResponse{Label: agentv1.DiskLabelOf(h.label)}, err)
}

// The rest only say yes.

func (*host) InspectDisk(context.Context, *connect.Request[agentv1.InspectDiskRequest]) (*connect.Response[agentv1.InspectDiskResponse], error) {
	return reply(&agentv1.InspectDiskResponse{}, nil)
}

func (*host) ListDisks(context.Context, *connect.Request[agentv1.ListDisksRequest]) (*connect.Response[agentv1.ListDisksResponse], error) {
	return reply(&agentv1.ListDisksResponse{}, nil)
}

func (*host) NoteDefinitionSaved(context.Context, *connect.Request[agentv1.NoteDefinitionSavedRequest]) (*connect.Response[agentv1.NoteDefinitionSavedResponse], error) {
	return reply(&agentv1.NoteDefinitionSavedResponse{}, nil)
}

func (*host) Reassert(context.Context, *connect.Request[agentv1.ReassertRequest]) (*connect.Response[agentv1.ReassertResponse], error) {
	return reply(&agentv1.ReassertResponse{}, nil)
}

func (*host) Learn(context.Context, *connect.Request[agentv1.LearnRequest]) (*connect.Response[agentv1.LearnResponse], error) {
	return reply(&agentv1.LearnResponse{}, nil)
}

func (*host) KeepHostList(context.Context, *connect.Request[agentv1.KeepHostListRequest]) (*connect.Response[agentv1.KeepHostListResponse], error) {
	return reply(&agentv1.KeepHostListResponse{}, nil)
}

func (*host) NextHops(context.Context, *connect.Request[agentv1.NextHopsRequest]) (*connect.Response[agentv1.NextHopsResponse], error) {
	return reply(&agentv1.NextHopsResponse{}, nil)
}

func (*host) TryPaths(context.Context, *connect.Request[agentv1.TryPathsRequest]) (*connect.Response[agentv1.TryPathsResponse], error) {
	return reply(&agentv1.TryPathsResponse{}, nil)
}
