package agentv1

import (
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
)

// Bug 2132.
func TestNoCallReachesTheAgentOfAKnownClone(t *testing.T) {
	_, handler := NewAgentServiceHandler(UnimplementedAgentServiceHandler{})
	server := httptest.NewServer(RefuseAsClone("second", handler))
	defer server.Close()
	for clone, want := range map[string]connect.Code{"": connect.CodeUnimplemented, "first": connect.CodeUnimplemented, "second": connect.CodeUnavailable} {
		agent := NewAgentServiceClient(server.Client(), server.URL, NameClone(func() string { return clone }))
		if _, err := agent.ConfirmAbsent(t.Context(), connect.NewRequest(&ConfirmAbsentRequest{})); connect.CodeOf(err) != want {
			t.Errorf("with the clone %q, a call ends with %v", clone, err)
		}
		pulse, err := agent.Pulse(t.Context(), connect.NewRequest(&PulseRequest{}))
		if err != nil || pulse.Receive() || connect.CodeOf(pulse.Err()) != want {
			t.Errorf("with the clone %q, a stream ends with %v, %v", clone, err, pulse.Err())
		}
	}
}
