package agent

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A slowPath brings each request to a handler after a delay.
type slowPath struct {
	to    http.Handler
	delay time.Duration
	last  http.Header
}

func (p *slowPath) Do(request *http.Request) (*http.Response, error) {
	time.Sleep(p.delay)
	p.last = request.Header
	answer := httptest.NewRecorder()
	p.to.ServeHTTP(answer, request)
	return answer.Result(), nil
}

type noKernel struct{}

func (noKernel) Install(location.Route) error      { return nil }
func (noKernel) Routes() ([]location.Route, error) { return nil, errors.ErrUnsupported }

func TestAnAgentKnowsHowLongARequestWasHeldUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addr := netip.MustParseAddr("10.0.0.1")
		agent := &api{routes: must.Get(endpoint.New(endpoint.Config{Addr: addr}, noKernel{}))}
		_, handler := handlerOf(agent)
		path := &slowPath{to: handler}
		controller := agentv1.NewAgentServiceClient(path, "http://agent", agentv1.StampRequests())
		teaches := func(mac byte) bool {
			route := location.At(fleet.NIC{VNI: 7, MAC: fleet.MAC{2, mac}}, addr, 1)
			_, _ = controller.Learn(t.Context(), connect.NewRequest(agentv1.LearnRequestOf([]location.Route{route}, location.RightList{})))
			_, held := agent.routes.Highest(route.Key)
			return held
		}
		if !teaches(1) || !teaches(2) {
			t.Fatal("the agent has not taken a fresh route")
		}

		sent := time.Now()
		grant := agentv1.GrantOf(control.Grant{Deadline: sent.Add(time.Minute), Turn: &control.Window{Opens: sent, Closes: sent.Add(time.Second)}}, sent)
		path.delay = 10 * time.Minute
		if teaches(3) {
			t.Error("the agent has taken a route whose tombstone may have come and gone since it was sent")
		}
		if got := grant.Control(agent.clock.SentAfter(path.last, time.Now()), time.Now()); got.Deadline.After(sent.Add(time.Minute)) || got.Turn.Closes.After(time.Now()) {
			t.Errorf("a late grant's deadline is in %v, and its turn ends in %v", time.Until(got.Deadline), time.Until(got.Turn.Closes))
		}
	})
}
