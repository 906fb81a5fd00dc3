package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A scripted controller plays one job of two VMs: it reports the first as
// moved, and the second when finish is closed.
type scripted struct {
	ferryv1.UnimplementedFerryServiceHandler
	leading, frozen atomic.Bool
	restored        atomic.Bool // so that it has no job to watch
	finish, deposed chan struct{}
	die             context.CancelFunc
	refusals        int       // of its first orders
	due             time.Time // of its job
	wiped           bool
	loseAnswer      func() // runs in place of the answer to an order

	mu     sync.Mutex
	orders []*ferryv1.SubmitJobRequest
}

func (s *scripted) GetLeader(ctx context.Context, _ *ferryv1.GetLeaderRequest) (*ferryv1.GetLeaderResponse, error) {
	if s.frozen.Load() {
		<-ctx.Done()
	}
	return &ferryv1.GetLeaderResponse{Leading: s.leading.Load()}, nil
}

func (s *scripted) SubmitJob(_ context.Context, r *ferryv1.SubmitJobRequest) (*ferryv1.SubmitJobResponse, error) {
	if !s.leading.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("standing by"))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders = append(s.orders, r)
	if s.loseAnswer != nil {
		s.loseAnswer()
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("deposed"))
	}
	if r.Order.Drain != "r0" {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such rack"))
	}
	if len(s.orders) <= s.refusals {
		return &ferryv1.SubmitJobResponse{Job: &ferryv1.Job{Order: r.Order, Outcome: ferryv1.Refused}}, nil
	}
	return &ferryv1.SubmitJobResponse{Job: &ferryv1.Job{Order: r.Order}}, nil
}

// GetJob answers as after a restore of the store.
func (s *scripted) GetJob(context.Context, *ferryv1.GetJobRequest) (*ferryv1.GetJobResponse, error) {
	err := connect.NewError(connect.CodeNotFound, errors.New("no such job"))
	if s.wiped {
		err.Meta().Set(ferryv1.MayBeLostHeader, "true")
	}
	return nil, err
}

func (s *scripted) WatchJob(ctx context.Context, _ *ferryv1.WatchJobRequest, stream *connect.ServerStream[ferryv1.WatchJobResponse]) error {
	if s.restored.Load() {
		return connect.NewError(connect.CodeNotFound, errors.New("no such job"))
	}
	stream.Send(&ferryv1.WatchJobResponse{Job: &ferryv1.Job{Due: timestamppb.New(s.due), Moves: []*ferryv1.Task{{Vm: "a", State: ferryv1.Committed}, {Vm: "b", State: ferryv1.Copying}}}})
	select {
	case <-s.finish:
		return stream.Send(&ferryv1.WatchJobResponse{Job: &ferryv1.Job{Outcome: ferryv1.Drained, Moves: []*ferryv1.Task{{Vm: "b", State: ferryv1.Committed}}}})
	case <-s.deposed:
		return connect.NewError(connect.CodeUnavailable, errors.New("deposed"))
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *scripted) heard() []*ferryv1.SubmitJobRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.orders)
}

func twoControllers(t *testing.T, leaderTimeout time.Duration) (c *Client, first, second *scripted) {
	authority := must.Get(pki.NewAuthority())
	config := Config{Certs: t.TempDir(), LeaderTimeout: leaderTimeout}
	if err := authority.Issue(config.Certs, pki.Operator, "ann"); err != nil {
		t.Fatal(err)
	}
	listening := map[string]string{}
	start := func(addr string) *scripted {
		ctx, die := context.WithCancel(t.Context())
		s := &scripted{finish: make(chan struct{}), deposed: make(chan struct{}), die: die}
		mux := http.NewServeMux()
		mux.Handle(ferryv1.NewFerryServiceHandler(s))
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		go daemon.Serve(ctx, listener, must.Get(authority.Identity(pki.Controller, addr)), mux)
		listening[addr+":7400"] = listener.Addr().String()
		config.Controllers = append(config.Controllers, netip.MustParseAddr(addr))
		return s
	}
	first, second = start("192.0.2.1"), start("192.0.2.2")
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, listening[address])
	}
	c = must.Get(New(config))
	t.Cleanup(c.Close)
	return c, first, second
}

func TestRunFollowsTheJobToTheNextLeader(t *testing.T) {
	stories := map[string]func(*scripted){
		"the leader dies":       func(s *scripted) { s.die() },
		"the leader freezes":    func(s *scripted) { s.frozen.Store(true) },
		"the leader is deposed": func(s *scripted) { s.leading.Store(false); close(s.deposed) },
	}
	for name, mishap := range stories {
		t.Run(name, func(t *testing.T) {
			c, first, second := twoControllers(t, 0)
			first.leading.Store(true)
			second.refusals = 2 // which a job that has begun must outwait
			close(second.finish)
			strike := sync.OnceFunc(func() { mishap(first); second.leading.Store(true) })

			job, err := c.Run(t.Context(), &ferryv1.Order{Drain: "r0"}, func(job *ferryv1.Job) {
				if len(job.Moves) > 0 {
					strike()
				}
			})
			if err != nil || job.Outcome != ferryv1.Drained || len(job.Moves) != 2 || job.Moves[1].State != ferryv1.Committed {
				t.Fatalf("got %v, %v; want the whole job, drained", job, err)
			}
			asked, again := first.heard()[0], second.heard()[0]
			if asked.Order.Id == "" || again.Order.Id != asked.Order.Id {
				t.Errorf("asked for job %q, and then for job %q", asked.Order.Id, again.Order.Id)
			}
			if again.Waited.AsDuration() <= asked.Waited.AsDuration() {
				t.Errorf("the second order has waited %v, so its deadline starts afresh", again.Waited.AsDuration())
			}
		})
	}
}

func TestAnOrderWhoseAnswerIsLostIsRefusedOnlyIfItCannotHaveRun(t *testing.T) {
	for wiped, want := range map[bool]string{false: ferryv1.Refused, true: ferryv1.Drained} {
		c, first, second := twoControllers(t, 0)
		first.leading.Store(true)
		first.loseAnswer = func() { first.leading.Store(false); second.leading.Store(true) }
		second.wiped = wiped
		second.refusals = 1
		close(second.finish)
		if job, err := c.Run(t.Context(), &ferryv1.Order{Drain: "r0"}, nil); err != nil || job.Outcome != want {
			t.Errorf("with the store wiped: %v, got %v, %v; want %s", wiped, job, err, want)
		}
	}
}

func TestAttachSaysThatARestoredStoreHasLostItsJob(t *testing.T) {
	c, first, second := twoControllers(t, 0)
	first.leading.Store(true)
	second.restored.Store(true)
	restore := sync.OnceFunc(func() { first.die(); second.leading.Store(true) })
	if job, err := c.Attach(t.Context(), "night", func(*ferryv1.Job) { restore() }); job != nil || !errors.Is(err, ErrJobLost) {
		t.Errorf("got %v, %v; want no job, and that it is lost", job, err)
	}
	if _, err := c.Attach(t.Context(), "typo", nil); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("a job that never existed gave %v", err)
	}
}

// Bug 173.
func TestAJobIsFollowedWithoutALeaderUntilItsDeadline(t *testing.T) {
	const leaderTimeout = 100 * time.Millisecond
	for left, ends := range map[time.Duration]bool{time.Hour: true, 0: false} {
		c, first, second := twoControllers(t, leaderTimeout)
		c.leader.Store(&c.config.Controllers[0])
		first.due = time.Now().Add(left)
		close(second.finish)
		job, err := c.Attach(t.Context(), "night", func(*ferryv1.Job) {
			first.die()
			time.AfterFunc(5*leaderTimeout, func() { second.leading.Store(ends) })
		})
		if ended := err == nil && job.Outcome == ferryv1.Drained; ended != ends {
			t.Errorf("with %v left: got %v, %v", left, job, err)
		}
	}
}

func TestAnOrderWaitsForALeaderUntilItsDeadline(t *testing.T) {
	const leaderTimeout = time.Second
	for window, elects := range map[time.Duration]bool{time.Hour: true, 2 * leaderTimeout: false} {
		c, _, second := twoControllers(t, leaderTimeout)
		time.AfterFunc(3*leaderTimeout, func() { second.leading.Store(elects) })
		_, err := c.Submit(t.Context(), &ferryv1.Order{Drain: "r0", Deadline: durationpb.New(window)})
		if (err == nil) != elects {
			t.Errorf("with a window of %v: got %v", window, err)
		}
	}
}

func TestTheLeadersErrorIsFinal(t *testing.T) {
	c, _, second := twoControllers(t, 0)
	second.leading.Store(true)
	_, err := c.SubmitJob(t.Context(), &ferryv1.SubmitJobRequest{Order: &ferryv1.Order{Drain: "r9"}})
	if connect.CodeOf(err) != connect.CodeNotFound || len(second.heard()) != 1 {
		t.Errorf("got %v after %d calls; want not_found after one", err, len(second.heard()))
	}
}

func TestWithNoLeaderTheErrorNamesEachController(t *testing.T) {
	c, first, _ := twoControllers(t, time.Second)
	first.die()
	_, err := c.ListVMs(t.Context(), &ferryv1.ListVMsRequest{})
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "192.0.2.1: ") || !strings.Contains(err.Error(), "192.0.2.2: ") {
		t.Errorf("got %v", err)
	}
}

func TestTheWrongClustersCertificateIsNotWaitedOut(t *testing.T) {
	c, first, _ := twoControllers(t, 0)
	first.leading.Store(true)
	config := c.config
	config.Certs = t.TempDir()
	if err := must.Get(pki.NewAuthority()).Issue(config.Certs, pki.Operator, "ann"); err != nil {
		t.Fatal(err)
	}
	if _, err := must.Get(New(config)).Leader(t.Context()); err == nil || !strings.Contains(err.Error(), "certificate of this cluster") {
		t.Errorf("got %v", err)
	}
}

func TestFindNeverGuessesBetweenClusters(t *testing.T) {
	authorities := map[rune]*pki.Authority{'A': must.Get(pki.NewAuthority()), 'B': must.Get(pki.NewAuthority())}
	tests := []struct{ clusters, want string }{ // of the lab, the user and the machine
		{"---", "found no cluster"},
		{"A--", "lab"},
		{"-A-", "user"},
		{"--A", "machine"},
		{"-AA", "user"},
		{"AB-", "found 2 clusters"},
		{"A-B", "found 2 clusters"},
		{"-AB", "found 2 clusters"},
	}
	for _, test := range tests {
		root := t.TempDir()
		dirs := []string{filepath.Join(root, "lab"), filepath.Join(root, "user"), filepath.Join(root, "machine")}
		for i, cluster := range test.clusters {
			if authority := authorities[cluster]; authority != nil {
				must.Do(t, authority.Issue(filepath.Join(dirs[i], "certs"), pki.Operator, "ann"))
				must.Do(t, Config{Certs: "certs"}.Write(dirs[i]))
			}
		}
		config, err := findIn(dirs)
		got := filepath.Base(filepath.Dir(config.Path))
		if err != nil {
			got = err.Error()
		}
		if !strings.HasPrefix(got, test.want) {
			t.Errorf("%s: got %q, want %q", test.clusters, got, test.want)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte("controllers: [10.0.0.1, 10.0.0.2]\ncerts: ann\n"))
	f.Fuzz(func(_ *testing.T, file []byte) { parseConfig(file) })
}
