package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A log keeps its newest events, as the real one does.
type log struct {
	kept []*ferryv1.Event
	next int64
	now  time.Time
}

const logCapacity = 50_000

func (l *log) Next() int64 { return l.next }

func (l *log) Read(_ context.Context, from int64) (*ferryv1.ListEventsResponse, int64, error) {
	oldest := l.next - int64(min(len(l.kept), logCapacity))
	first := max(from, oldest)
	next := min(first+500, l.next)
	at := len(l.kept) - int(l.next-first)
	return &ferryv1.ListEventsResponse{Missed: first - from, Events: l.kept[at : at+int(next-first)]}, next, nil
}

func (l *log) add(event *ferryv1.Event) {
	if len(l.kept) > 2*logCapacity {
		l.kept = slices.Clone(l.kept[logCapacity:])
	}
	event.Time = timestamppb.New(l.now)
	l.kept, l.next = append(l.kept, event), l.next+1
}

// A rig is an archive on a real store.
type rig struct {
	testing.TB
	*Archive
	log    *log
	client *ledger.Client
	dice   *rand.Rand
	moves  int
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, log: &log{now: time.Unix(2e9, 0)}, client: storetest.Start(t).Client(pki.Controller, "controller0"), dice: rand.New(rand.NewPCG(1, 2))}
	r.elect()
	return r
}

func (r *rig) elect() { r.Archive = New(r.client, r.log) }

// move adds the events of a rollout among 4,000 hosts. Half of the VMs are the tenant big's, and the others belong to 2,000 tenants.
func (r *rig) move(n int, follow bool) {
	for range n {
		tenant, rack := "big", r.moves/1400%100
		if r.moves%2 == 1 {
			tenant = fmt.Sprint("tenant", r.dice.IntN(2000))
		}
		r.log.now = r.log.now.Add(100 * time.Millisecond)
		r.log.add(&ferryv1.Event{Kind: events.MoveNotice})
		r.log.add(&ferryv1.Event{Kind: events.MoveOutcome, Outcome: "committed", Subjects: []string{fmt.Sprintf("instance-%08x", r.dice.IntN(1<<20))}, Details: map[string]string{
			"tenant": tenant, "job": fmt.Sprintf("night.r%d.%d", rack, r.moves), "from": fmt.Sprintf("r%dh%d", rack, r.dice.IntN(40)), "to": fmt.Sprintf("r%dh%d", r.dice.IntN(100), r.dice.IntN(40)),
			"pause": (time.Duration(3000+r.dice.IntN(30_000)) * time.Microsecond).String(), "slowdown": strconv.FormatFloat(float64(max(r.dice.IntN(1000)-900, 0))/1000, 'f', -1, 64),
		}})
		if _, isBenchmark := r.TB.(*testing.B); isBenchmark { // the tests tell moves apart by their jobs
			r.log.kept[len(r.log.kept)-1].Details["job"] = fmt.Sprintf("night.r%d.1", rack)
		}
		if r.moves++; follow && r.moves%100 == 0 {
			must.Do(r, r.writeDueVolumes(r.Context()))
		}
	}
}

// all reads every page, and calls between after each.
func (r *rig) all(req *ferryv1.ListMovesRequest, between func()) *ferryv1.ListMovesResponse {
	req.PageToken = ""
	list := must.Get(r.List(r.Context(), req))
	for req.PageToken = list.NextPageToken; req.PageToken != ""; {
		between()
		page := must.Get(r.List(r.Context(), req))
		list.Moves, req.PageToken = append(list.Moves, page.Moves...), page.NextPageToken
	}
	return list
}

func TestEveryMoveIsListedOnceWhileLeadersChangeAndVolumesAreWritten(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const moves = 31_234 // more than the log keeps
	r.move(moves, true)
	list := r.all(&ferryv1.ListMovesRequest{Tenant: "big", PageSize: 1000}, func() {
		r.move(700, false)
		r.elect()
	})
	if list.Total != moves/2 || len(list.Moves) != moves/2 || list.CompleteSince != nil {
		t.Fatalf("listed %d of %d moves, complete since %v; want %d", len(list.Moves), list.Total, list.CompleteSince, moves/2)
	}
	for i, m := range list.Moves {
		if number := moves - 2 - 2*i; m.Job != fmt.Sprintf("night.r%d.%d", number/1400, number) || m.Tenant != "big" {
			t.Fatalf("in place of move %d comes %v", number, m)
		}
	}
	if some := r.all(&ferryv1.ListMovesRequest{Tenant: "tenant1"}, nil); some.Total == 0 || slices.ContainsFunc(some.Moves, func(m *ferryv1.PastMove) bool { return m.Tenant != "tenant1" }) {
		t.Errorf("the moves of tenant1 are %v", some.Moves)
	}
}

func TestAListGivesWhatEachEventSaidAndNoMore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	add := func(kind, vm, outcome string, details ...string) {
		event := &ferryv1.Event{Kind: kind, Subjects: []string{vm}, Outcome: outcome, Details: map[string]string{"tenant": "bank"}}
		for pair := range slices.Chunk(details, 2) {
			event.Details[pair[0]] = pair[1]
		}
		r.log.now = r.log.now.Add(time.Hour)
		r.log.add(event)
	}
	add(events.MoveOutcome, "old", "committed", "pause", "1s", "slowdown", "0.9")
	since := timestamppb.New(r.log.now.Add(time.Second))
	add(events.MoveOutcome, "db", "committed", "pause", "12.345ms", "slowdown", "0.25")
	add(events.MoveOutcome, "harmless", "aborted")
	add(events.MoveOutcome, "slowed", "aborted", "slowdown", "0.5")
	add(events.MoveOutcome, "unwatched", "committed", "job", "odd\nbank\tname")
	add("restart.outcome", "hot", "done")
	list := r.all(&ferryv1.ListMovesRequest{Tenant: "bank", Since: since}, nil)
	var got []string
	for _, m := range list.Moves {
		got = append(got, fmt.Sprint(m.Vm, " ", m.Kind, " ", m.Silence != nil, m.Silence.AsDuration(), m.Slowdown != nil, m.GetSlowdown()))
	}
	want := []string{"hot restart false 0s false 0", "unwatched move false 0s false 0", "slowed move false 0s true 0.5", "db move true 12.345ms true 0.25"}
	if !slices.Equal(got, want) || list.LongestSilence.AsDuration() != 12345*time.Microsecond || list.LargestSlowdown != 0.5 {
		t.Errorf("got %q, with at most %v and %v", got, list.LongestSilence.AsDuration(), list.LargestSlowdown)
	}
	if _, err := r.List(t.Context(), &ferryv1.ListMovesRequest{PageToken: "nonsense"}); err == nil {
		t.Error("a false page token was taken")
	}
}

func TestAListSaysSinceWhenItIsComplete(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	isComplete := func(since time.Time) bool {
		return r.all(&ferryv1.ListMovesRequest{Since: timestamppb.New(since)}, func() {}).CompleteSince == nil
	}
	first := r.log.now
	r.move(5000, true)
	r.log.now = r.log.now.Add(95 * 24 * time.Hour)
	second := r.log.now
	r.move(10_000, true)
	if !isComplete(first) {
		t.Error("moves are dropped after 95 days")
	}
	r.log.now = r.log.now.Add(6 * 24 * time.Hour)
	r.move(10_000, true)
	if volumes := must.Get(r.client.Documents(t.Context(), volumePrefix)); isComplete(first) || !isComplete(second) || len(volumes) != 8 {
		t.Errorf("after 101 days, %d volumes are left, and the list is complete: %v, %v", len(volumes), isComplete(first), isComplete(second))
	}

	must.Do(t, r.client.PutDocument(t.Context(), volumeKey(3), []byte("damage")))
	if r.elect(); isComplete(second) {
		t.Error("a damaged volume passes for an empty one")
	}
	third := r.log.now
	r.move(30_000, false)
	if isComplete(third) || !isComplete(r.log.now.Add(-time.Minute)) {
		t.Error("the log has outrun the archive, and the list does not say where")
	}
}

// journal/tenants.md has the results.
func BenchmarkList(b *testing.B) {
	for _, moves := range []int{1200, 140_000, 1_820_000} {
		r := newRig(b)
		r.move(moves, true)
		size := 0
		for _, v := range must.Get(r.client.Documents(b.Context(), volumePrefix)) {
			size += len(v.Value)
		}
		for name, list := range map[string]func(){
			"small tenant":             func() { r.all(&ferryv1.ListMovesRequest{Tenant: "tenant7"}, nil) },
			"small tenant, new leader": func() { r.elect(); r.all(&ferryv1.ListMovesRequest{Tenant: "tenant7"}, nil) },
			"half of all, first page":  func() { must.Get(r.List(b.Context(), &ferryv1.ListMovesRequest{Tenant: "big", PageSize: 100})) },
			"half of all, every page":  func() { r.all(&ferryv1.ListMovesRequest{Tenant: "big"}, func() {}) },
		} {
			b.Run(fmt.Sprint(moves, "/", name), func(b *testing.B) {
				for b.Loop() {
					list()
				}
				b.ReportMetric(float64(size)/float64(moves), "stored-bytes/move")
			})
		}
	}
}
