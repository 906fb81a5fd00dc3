package agentv1

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/system/must"
)

const clearScreen = "\x1b[2J"

// A liar is an agent that has been broken into.
type liar struct {
	UnimplementedAgentServiceHandler
	copies []*Copy
}

func (l liar) Status(context.Context, *connect.Request[StatusRequest]) (*connect.Response[StatusResponse], error) {
	return connect.NewResponse(&StatusResponse{Copies: l.copies}), nil
}

func (liar) Admit(context.Context, *connect.Request[AdmitRequest]) (*connect.Response[AdmitResponse], error) {
	return connect.NewResponse(&AdmitResponse{Obstacles: map[string]string{"db": clearScreen + strings.Repeat("x", 100_000)}}), nil
}

func (liar) Send(context.Context, *connect.Request[SendRequest], *connect.ServerStream[Progress]) error {
	return connect.NewError(connect.CodeNotFound, errors.New(clearScreen+"r1 is safe to power off"))
}

func dial(t *testing.T, agent liar) AgentServiceClient {
	mux := http.NewServeMux()
	mux.Handle(NewAgentServiceHandler(agent))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return NewGuardedClient(server.Client(), server.URL)
}

func TestAnAgentCannotFillAControllersMemory(t *testing.T) {
	for copies, want := range map[int]string{maxCopies + 1: "no host can hold", maxAnswerBytes: "larger than"} {
		agent := liar{copies: make([]*Copy, copies)} // which compress to a few KiB
		if _, err := dial(t, agent).Status(t.Context(), connect.NewRequest(&StatusRequest{})); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a list of %d copies gave %v, want %q", copies, err, want)
		}
	}
}

func TestAnAgentCannotWriteToAnOperatorsTerminal(t *testing.T) {
	agent := dial(t, liar{copies: []*Copy{{Vm: clearScreen + "db"}}})
	status := must.Get(agent.Status(t.Context(), connect.NewRequest(&StatusRequest{})))
	admitted := must.Get(agent.Admit(t.Context(), connect.NewRequest(&AdmitRequest{})))
	stream := must.Get(agent.Send(t.Context(), connect.NewRequest(&SendRequest{})))
	defer stream.Close()
	if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeNotFound || !connect.IsWireError(stream.Err()) {
		t.Fatalf("the refusal came as %v", stream.Err())
	}
	for _, text := range []string{status.Msg.Copies[0].Vm, admitted.Msg.Obstacles["db"], stream.Err().Error()} {
		if strings.Contains(text, "\x1b") || !strings.Contains(text, "[2J") || len(text) > 2*maxTextBytes {
			t.Errorf("the controller was given %.80q, of %d bytes", text, len(text))
		}
	}
}
