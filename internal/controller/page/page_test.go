package page

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

var screenshots = flag.String("screenshots", "", "a directory to leave pictures of the page in")

// markup would run a script if the page took a reason for HTML.
const markup = `</script><img src=x onerror="document.title='broken into'">`

// fullSize answers for a made-up fleet of 4,000 hosts, in the midst of draining
// 1,200 VMs or at the end of it.
type fullSize struct {
	ferryv1.UnimplementedFerryServiceHandler
	perHost atomic.Int32 // how many VMs each host of r0 has sent, of 30
}

func (*fullSize) ListHosts(context.Context, *ferryv1.ListHostsRequest) (*ferryv1.ListHostsResponse, error) {
	list, random := &ferryv1.ListHostsResponse{}, rand.New(rand.NewPCG(1, 1))
	for i := range 4000 {
		list.Hosts = append(list.Hosts, &ferryv1.Host{
			Name: fmt.Sprintf("r%dh%d", i/40, i%40), Rack: fmt.Sprint("r", i/40), Vms: 30,
			Memory: 1 << 40, MemoryUsed: random.Int64N(1 << 40), Cordoned: i < 40, Unreachable: i == 1234,
		})
	}
	return list, nil
}

func (*fullSize) ListMaintenances(context.Context, *ferryv1.ListMaintenancesRequest) (*ferryv1.ListMaintenancesResponse, error) {
	night := time.Date(2030, 1, 31, 2, 0, 0, 0, time.UTC)
	return &ferryv1.ListMaintenancesResponse{Maintenances: []*ferryv1.Maintenance{
		{Name: "weekly", Place: "r0", Stage: "draining", Owner: "ann", Reason: "new firmware", Job: "weekly", Created: timestamppb.New(night.Add(-170 * time.Hour))},
		{
			Name: "next-week", Place: "r1", Stage: "scheduled", Owner: "bob", Reason: markup, AtRisk: "db-7 has no room",
			Opens: timestamppb.New(night), Closes: timestamppb.New(night.Add(20 * time.Minute)),
		},
	}}, nil
}

func (*fullSize) ListRollouts(context.Context, *ferryv1.ListRolloutsRequest) (*ferryv1.ListRolloutsResponse, error) {
	now := timestamppb.New(time.Unix(1.8e9, 0))
	night := &ferryv1.Rollout{Order: &ferryv1.RolloutOrder{Id: "night", AtOnce: 10}, Stage: ferryv1.Running, Due: now, Estimate: durationpb.New(2 * time.Hour)}
	for i := range int32(100) {
		rack := &ferryv1.RolloutRack{Name: fmt.Sprint("r", i), Stage: ferryv1.RackWaiting, Since: now, Wave: (i + 19) / 10, Vms: 1200}
		if i <= 40 {
			rack.Stage, rack.Moves = ferryv1.RackDone, 1200
		} else if i <= 50 {
			rack.Stage = ferryv1.RackStages[1+i%4]
		}
		night.Racks = append(night.Racks, rack)
	}
	night.Racks[57].Stage, night.Racks[57].Reason = ferryv1.RackFailed, markup
	return &ferryv1.ListRolloutsResponse{Rollouts: []*ferryv1.Rollout{night}}, nil
}

func (*fullSize) ListLagging(context.Context, *ferryv1.ListLaggingRequest) (*ferryv1.ListLaggingResponse, error) {
	return &ferryv1.ListLaggingResponse{Endpoints: 4000, Lagging: []*ferryv1.Laggard{{Name: "r30h34", Reason: markup}}}, nil
}

func (f *fullSize) ListJobs(context.Context, *ferryv1.ListJobsRequest) (*ferryv1.ListJobsResponse, error) {
	job := f.drain()
	job.Moves = nil
	return &ferryv1.ListJobsResponse{Jobs: []*ferryv1.Job{job}}, nil
}

func (f *fullSize) GetJob(context.Context, *ferryv1.GetJobRequest) (*ferryv1.GetJobResponse, error) {
	return &ferryv1.GetJobResponse{Job: f.drain()}, nil
}

func (f *fullSize) drain() *ferryv1.Job {
	const each = 30 * time.Second
	start, sent, span := time.Unix(1.8e9, 0), f.perHost.Load(), durationpb.New
	job := &ferryv1.Job{
		Order: &ferryv1.Order{Id: "weekly", Drain: "r0"}, User: "ann", Started: timestamppb.New(start),
		Plan:     &ferryv1.Plan{Estimate: span(30 * each), WireBound: span(28 * each), Bottleneck: "r0's uplink", BottleneckRate: 50e9},
		Progress: &ferryv1.Progress{Vms: 1200, Moved: 40 * sent, Done: float64(sent) / 30, Sent: int64(sent) * 1.4e12, Left: span(time.Duration(30-sent) * each)},
	}
	if sent == 30 {
		job.Outcome, job.Ended = ferryv1.Drained, timestamppb.New(start.Add(30*each))
	}
	for turn := range int64(sent) {
		job.Samples = append(job.Samples, &ferryv1.Sample{At: span(time.Duration(turn+1) * each), Carried: (turn + 1) * 1.4e12})
	}
	for i := range int32(1200) {
		m := &ferryv1.Task{Vm: fmt.Sprint("vm-", i), From: fmt.Sprint("r0h", i%40), To: fmt.Sprint("r1h", i%40), Memory: 32 << 30, State: ferryv1.Queued}
		if i/40 < sent {
			m.State, m.Attempts = ferryv1.Committed, []*ferryv1.Attempt{{
				From: m.From, To: m.To, Outcome: ferryv1.Committed, Sent: 35e9,
				Started: timestamppb.New(start.Add(time.Duration(i/40) * each)), Took: span(each - time.Second),
				Rounds: []*ferryv1.Round{{Sent: 32 << 30}, {Sent: 600 << 20}, {Sent: 12 << 20}},
				Pause:  &ferryv1.Pause{Total: span(5*time.Millisecond + time.Duration(i)*time.Microsecond), Commit: span(2 * time.Millisecond), Sent: 1 << 20},
			}}
		}
		job.Moves = append(job.Moves, m)
	}
	return job
}

func serve(t *testing.T, api ferryv1.FerryServiceHandler) *httptest.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", Handler())
	mux.Handle(ferryv1.NewFerryServiceHandler(api))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server
}

// A tab is a page open in Chromium.
type tab struct {
	*testing.T
	ctx context.Context
}

func open(t *testing.T, url string) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, quit := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(quit)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	p := tab{t, ctx}
	p.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return p
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.Fatal(err)
	}
}

func (p tab) await(condition string) {
	p.Helper()
	for {
		met, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](condition))
		if err != nil {
			p.Fatalf("waiting for %s: %v", condition, err)
		} else if met {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (p tab) awaitText(id, text string) {
	p.Helper()
	p.await(fmt.Sprintf("document.getElementById(%q).textContent.includes(%q)", id, text))
}

func (p tab) photograph() {
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, p.Name()+".png"), picture, 0o644)
	}
	if err != nil {
		p.Error(err)
	}
}

func TestTheServedPageFollowsADrain(t *testing.T) {
	api := &fullSize{}
	api.perHost.Store(18)
	server := serve(t, api)
	p := open(t, server.URL)
	p.awaitText("job", "720 / 1,200")
	p.await(`document.querySelectorAll('.host').length == 4000 && document.querySelectorAll('.host.cordoned').length == 40`)
	p.awaitText("status", "r1 is at risk: db-7 has no room")
	p.awaitText("status", "Jan 2030")
	p.awaitText("rollout", "41 of 100")
	p.await(`document.querySelectorAll('.waves > *').length == 11 && document.querySelectorAll('.tile.rack-done').length == 41`)
	p.awaitText("move", "vm-719") // the longest pause, until another is chosen
	p.photograph()

	p.do(chromedp.Click(`a[aria-label="vm-41"] .bar`))
	p.awaitText("move", "vm-41")

	api.perHost.Store(30)
	p.awaitText("job", "drained")
	p.await(`document.querySelectorAll('.bar').length == 1200`)
	p.awaitText("move", "vm-41")

	server.Close()
	p.awaitText("connection", "not up to date")
	p.awaitText("job", "drained")
}

func (*fullSize) ListVMHolds(context.Context, *ferryv1.ListVMHoldsRequest) (*ferryv1.ListVMHoldsResponse, error) {
	return &ferryv1.ListVMHoldsResponse{Holds: []*ferryv1.VMHold{{Kind: "tenant", Name: "bank", Until: timestamppb.New(time.Unix(1.9e9, 0)), Owner: "ann", Reason: markup}}}, nil
}

func (*fullSize) ListMoves(_ context.Context, req *ferryv1.ListMovesRequest) (*ferryv1.ListMovesResponse, error) {
	if req.Tenant != "bank" {
		return nil, errors.New("no such tenant")
	}
	move := &ferryv1.PastMove{Vm: "newer", Kind: "move", Outcome: "committed", Ended: timestamppb.Now(), Silence: durationpb.New(12 * time.Millisecond), Slowdown: new(0.25)}
	if req.PageToken != "" {
		return &ferryv1.ListMovesResponse{Moves: []*ferryv1.PastMove{{Vm: "older", Kind: "restart", Outcome: "done", Ended: timestamppb.Now()}}}, nil
	}
	return &ferryv1.ListMovesResponse{Moves: []*ferryv1.PastMove{move}, NextPageToken: "1.1", Total: 70_000, LongestSilence: durationpb.New(48 * time.Millisecond)}, nil
}

func TestTheServedPageShowsWhatMovesHaveCostATenant(t *testing.T) {
	p := open(t, serve(t, &fullSize{}).URL)
	p.awaitText("tenant", markup)
	p.do(chromedp.SendKeys("#tenant-name", "bank\r"))
	for _, text := range []string{"70,000 moves of bank", "48 ms", "newer", "12 ms", "25%"} {
		p.awaitText("tenant", text)
	}
	p.photograph()
	p.await(`document.querySelector('#tenant a').click() === undefined`)
	p.awaitText("tenant", "restart")
	p.awaitText("tenant", "70,000 moves")
	p.await(`(location.hash = 'tenant=bnak') && document.title == 'Ferry'`)
	p.awaitText("tenant", "no such tenant")
}

func TestTheSavedPageNeedsNoServer(t *testing.T) {
	api := &fullSize{}
	api.perHost.Store(30)
	server := serve(t, api)
	file := filepath.Join(t.TempDir(), "page.html")
	if err := Save(t.Context(), ferryv1.NewFerryServiceClient(server.Client(), server.URL), file); err != nil {
		t.Fatal(err)
	}
	server.Close()

	p := open(t, "file://"+file)
	p.awaitText("job", "1,200 / 1,200")
	p.do(chromedp.SendKeys("#find", "vm-777"))
	p.awaitText("move", "vm-777")
	p.awaitText("endpoints", markup)
	p.await(`document.title == 'Ferry' && document.images.length == 0`)
	p.photograph()
}

func TestThePageShowsNoFleetBeforeItHasHeardOfOne(t *testing.T) {
	api := &slowToAnswer{answer: make(chan struct{})}
	p := open(t, serve(t, api).URL)
	expectBlank := func() {
		t.Helper()
		shown, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](`dispatchEvent(new Event('resize'));
			['totals', 'job', 'jobs', 'fleet'].map((id) => document.getElementById(id).textContent).join('')`))
		if err != nil || shown != "" {
			t.Fatalf("the page shows %q (%v)", shown, err)
		}
	}
	expectBlank()
	p.await(`/loading|not up to date/.test(document.getElementById('connection').textContent)`)
	close(api.answer)
	p.awaitText("connection", "not up to date")
	expectBlank()
}

// slowToAnswer fails to list the hosts, once answer is closed.
type slowToAnswer struct {
	fullSize
	answer chan struct{}
}

func (s *slowToAnswer) ListHosts(ctx context.Context, _ *ferryv1.ListHostsRequest) (*ferryv1.ListHostsResponse, error) {
	select {
	case <-s.answer:
	case <-ctx.Done():
	}
	return nil, errors.New("there is no leader")
}
