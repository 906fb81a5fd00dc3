package jobs_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/push"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These open bugs are in the runner's neighbours. They need the stage, whose store and agents run on a test's clock.

// watchThrough starts a second inventory, whose calls to the agents go through wrap.
func (s *stage) watchThrough(wrap func(host string, agent agentv1.AgentServiceClient) agentv1.AgentServiceClient) *inventory.Inventory {
	return s.watchWithKeys(func(string) [16]byte { return [16]byte{1} }, wrap)
}

func (s *stage) watchWithKeys(pushKey func(string) [16]byte, wrap func(host string, agent agentv1.AgentServiceClient) agentv1.AgentServiceClient) *inventory.Inventory {
	hosts := inventory.New(s.ledger, func(h fleet.Host) agentv1.AgentServiceClient {
		return wrap(h.Name, agentv1.NewAgentServiceClient(s.agents[h.Name], daemon.URL(h.Addr, fleet.AgentPort)))
	})
	hosts.Poller.PushKey = pushKey
	go hosts.Run(s.t.Context())
	go hosts.Poller.Poll(s.t.Context(), func(context.Context, fleet.VM) {})
	time.Sleep(5 * time.Second) // for the first polls
	return hosts
}

// A prober is an agent that probes other hosts, and takes part in pushes unless it is old.
type prober struct {
	agentv1.AgentServiceClient
	stage *stage
	old   bool
}

func (p prober) Status(ctx context.Context, req *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	status, err := p.AgentServiceClient.Status(ctx, req)
	if err == nil {
		status.Msg.TakesPushes = !p.old
	}
	return status, err
}

func (p prober) Probe(_ context.Context, req *connect.Request[agentv1.ProbeRequest]) (*connect.Response[agentv1.ProbeResponse], error) {
	var found agentv1.ProbeResponse
	for _, addr := range req.Msg.Addrs {
		found.Answered = append(found.Answered, slices.ContainsFunc(hostNames, func(h string) bool { return addrOf(h).String() == addr && !p.stage.isDead(h) }))
	}
	return connect.NewResponse(&found), nil
}

func (prober) Push(context.Context, *connect.Request[agentv1.PushRequest]) (*connect.Response[agentv1.PushResponse], error) {
	return connect.NewResponse(&agentv1.PushResponse{}), nil
}

// A laggard stands for reflectors whose routes every host but that one has installed.
type laggard string

func (laggard) Vouch(context.Context, string, []location.Route) {}

func (l laggard) Unconfirmed(context.Context, []location.Route, []fleet.Host) []string {
	return []string{string(l)}
}

func TestADeadHostKeepsNoDrainedPlaceUnsafe(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0", "b": "r1h1"}, func(t *testing.T, s *stage) {
		tracker := confirm.New(laggard("r1h1"), s.watchThrough(func(_ string, agent agentv1.AgentServiceClient) agentv1.AgentServiceClient {
			return prober{AgentServiceClient: agent, stage: s}
		}))
		tracker.BeginTerm()
		go tracker.Watch(t.Context())
		s.with(func() { s.dead["r1h1"] = true })
		s.run(&ferryv1.Order{Id: "j", Drain: "r0h0", Exclude: []string{"r1h1"}}, ferryv1.Drained)
		time.Sleep(3 * confirm.UnheardFor)
		if got := must.Get(tracker.Check(t.Context(), "r0h0")); len(got.Blockers) > 0 || len(got.PassedOver) != 1 {
			t.Errorf("the check passes over %v, and is blocked by %v", got.PassedOver, got.Blockers)
		}
	})
}

// A carrier notes what it is asked to push.
type carrier struct {
	prober
	pushed *sync.Map
}

func (c carrier) Push(ctx context.Context, req *connect.Request[agentv1.PushRequest]) (*connect.Response[agentv1.PushResponse], error) {
	for _, payload := range req.Msg.Payloads {
		c.pushed.Store(string(payload), true)
	}
	return c.prober.Push(ctx, req)
}

// Bugs 777 and 903. Each leader has the authority of that number, and knows the earlier ones. The host dies before the last term.
func TestASilentHostGetsRoutesUnderTheKeyThatItLastTook(t *testing.T) {
	for name, leaders := range map[string][]byte{"a rotation": {1, 2}, "a leader that has yet to switch": {1, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0", "b": "r1h1"}, func(t *testing.T, s *stage) {
				var tracker *confirm.Tracker
				var hosts *inventory.Inventory
				var pushed sync.Map
				keysBy := func(authority byte) func(string) [16]byte {
					return func(string) [16]byte { return [16]byte{authority} }
				}
				last := len(leaders) - 1
				for i, authority := range leaders {
					s.with(func() { s.dead["r1h1"] = i == last })
					hosts = s.watchWithKeys(keysBy(authority), func(_ string, agent agentv1.AgentServiceClient) agentv1.AgentServiceClient {
						return carrier{prober{agent, s, false}, &pushed}
					})
					tracker = confirm.New(laggard("r1h1"), hosts)
					tracker.FormerPushKeys = append(tracker.FormerPushKeys, keysBy(authority-1))
					tracker.BeginTerm()
					term, end := context.WithTimeout(t.Context(), 10*time.Second)
					tracker.KeepListingKeyedHosts(term, s.ledger)
					end()
				}
				go tracker.Watch(t.Context())
				s.run(&ferryv1.Order{Id: "j", Drain: "r0h0", Exclude: []string{"r1h1"}}, ferryv1.Drained)
				time.Sleep(3 * confirm.UnheardFor)
				got := must.Get(tracker.Check(t.Context(), "r0h0"))
				_, hasRoute := pushed.Load(string(push.Encode(push.Key{leaders[last-1]}, hosts.Routes.MovedRoutes())[0]))
				if want := leaders[last] > leaders[last-1]; hasRoute != want || (len(got.Blockers) == 0) != want {
					t.Errorf("the host has its route: %v; the check is blocked by %v", hasRoute, got.Blockers)
				}
			})
		})
	}
}

// Bug 904. No agent can claim the record of the VM that has moved.
func TestASilentHostGetsTheRouteOfAVMWhoseHostHasBeenSilentSinceARestart(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0", "b": "r1h1"}, func(t *testing.T, s *stage) {
		var pushed sync.Map
		hosts := s.watchThrough(func(_ string, agent agentv1.AgentServiceClient) agentv1.AgentServiceClient {
			return carrier{prober{agent, s, false}, &pushed}
		})
		tracker := confirm.New(laggard("r1h1"), hosts)
		tracker.BeginTerm()
		s.with(func() { s.dead["r1h1"] = true })
		s.run(&ferryv1.Order{Id: "j", Drain: "r0h0", Exclude: []string{"r1h1"}}, ferryv1.Drained)
		home, route := s.record("a").Host, push.Encode(push.Key{1}, hosts.Routes.MovedRoutes())[0]
		s.with(func() { s.dead[home] = true })
		s.depose()
		s.store.Restart()
		time.Sleep(time.Minute)
		go tracker.KeepPushing(t.Context())
		time.Sleep(time.Second)
		if _, has := pushed.Load(string(route)); !has {
			t.Error("the route is not pushed")
		}
	})
}

func TestABackupShowsNoSecretOfADomain(t *testing.T) {
	onStage(t, nil, func(t *testing.T, s *stage) {
		const password = "opensesame"
		s.must(s.ledger.PutDocument(t.Context(), ledgerv1.DefinitionPrefix+"db", []byte("<graphics type='vnc' passwd='"+password+"'/>")))
		var backup bytes.Buffer
		must.Get(s.ledger.Backup(t.Context(), &backup))
		readable := backup.Bytes()
		if zip, err := gzip.NewReader(bytes.NewReader(readable)); err == nil {
			readable = must.Get(io.ReadAll(zip))
		}
		if bytes.Contains(readable, []byte(password)) {
			t.Error("the backup shows the password to a reader without any key")
		}
	})
}
