package client

import (
	"net/http"
	"net/netip"
	"sync"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

type controllerKey struct{}

// leaderTransport sends each request to the controller that its context names. It tells that controller
// when the request was sent, so that a request which is held up cannot undo a later one.
type leaderTransport struct {
	*http.Client
	clocks sync.Map // of a controller's address to its latest reading
}

// A reading is the moment in a leader's answer, which is no sooner than the request was asked.
type reading struct {
	ferryv1.Moment
	asked time.Time
}

func (t *leaderTransport) Do(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if addr, ok := r.Context().Value(controllerKey{}).(netip.Addr); ok {
		r.Host = netip.AddrPortFrom(addr, fleet.ControllerPort).String()
		r.URL.Host = r.Host
	}
	now := time.Now()
	if known, found := t.clocks.Load(r.URL.Host); found {
		last := known.(reading)
		ferryv1.Moment{Term: last.Term, Age: last.Age + now.Sub(last.asked)}.AddTo(r.Header)
	}
	response, err := t.Client.Do(r)
	if err != nil {
		return nil, err
	}
	if moment, found := ferryv1.MomentIn(response.Header); found {
		t.clocks.Store(r.URL.Host, reading{moment, now})
	}
	return response, nil
}
