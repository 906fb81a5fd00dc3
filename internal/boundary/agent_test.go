package boundary

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/must"
)

const clearScreen = "\x1b[2J"

// A liar is an agent that has been broken into.
type liar struct {
	agentv1.UnimplementedAgentServiceHandler
	copies []*agentv1.Copy
}

func (l liar) Status(context.Context, *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	return connect.NewResponse(&agentv1.StatusResponse{Copies: l.copies}), nil
}

func (liar) Admit(context.Context, *connect.Request[agentv1.AdmitRequest]) (*connect.Response[agentv1.AdmitResponse], error) {
	return connect.NewResponse(&agentv1.AdmitResponse{Obstacles: map[string]string{"db": clearScreen + strings.Repeat("x", 100_000)}}), nil
}

func (liar) Pulse(context.Context, *connect.Request[agentv1.PulseRequest], *connect.ServerStream[agentv1.PulseResponse]) error {
	return connect.NewError(connect.CodeNotFound, errors.New(clearScreen+"r1 is safe to power off"))
}

func dial(t *testing.T, agent liar) agentv1.AgentServiceClient {
	mux := http.NewServeMux()
	mux.Handle(agentv1.NewAgentServiceHandler(agent))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return Agent("liar", server.Client(), server.URL)
}

func TestAnAgentCannotFillAControllersMemory(t *testing.T) {
	for copies, want := range map[int]string{4097: "no more than 4096", maxAnswerBytes: "larger than"} {
		agent := liar{copies: make([]*agentv1.Copy, copies)} // which compress to a few KiB
		if _, err := dial(t, agent).Status(t.Context(), connect.NewRequest(&agentv1.StatusRequest{})); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a list of %d copies gave %v, want %q", copies, err, want)
		}
	}
}

func TestAnAgentCannotWriteToAnOperatorsTerminal(t *testing.T) {
	agent := dial(t, liar{copies: []*agentv1.Copy{{Vm: clearScreen + "db", Gate: "running"}}})
	if _, err := agent.Status(t.Context(), connect.NewRequest(&agentv1.StatusRequest{})); err == nil || strings.Contains(err.Error(), "\x1b") {
		t.Errorf("a copy with such a name gave %q", err)
	}
	admitted := must.Get(agent.Admit(t.Context(), connect.NewRequest(&agentv1.AdmitRequest{Vms: []string{"db"}})))
	stream := must.Get(agent.Pulse(t.Context(), connect.NewRequest(&agentv1.PulseRequest{})))
	defer stream.Close()
	if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeNotFound || !connect.IsWireError(stream.Err()) {
		t.Fatalf("the refusal came as %v", stream.Err())
	}
	for _, text := range []string{admitted.Msg.Obstacles["db"], stream.Err().Error()} {
		if strings.Contains(text, "\x1b") || !strings.Contains(text, "[2J") || len(text) > 2*maxTextBytes {
			t.Errorf("the controller was given %.80q, of %d bytes", text, len(text))
		}
	}
}
