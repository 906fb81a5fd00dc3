package events

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A rig is one leader after another, on a real store.
type rig struct {
	*Log
	t      *testing.T
	store  *storetest.Store
	client *ledger.Client
	depose func()

	keeps    int64
	record   fleet.VM
	webhooks []*Webhook
}

func newRig(t *testing.T, keeps int64) *rig {
	t.Parallel()
	r := &rig{t: t, store: storetest.Start(t), keeps: keeps, depose: func() {}}
	r.client = r.store.Client(pki.Controller, "controller0")
	t.Cleanup(func() { r.depose() })
	r.elect()
	return r
}

func (r *rig) elect() {
	r.depose()
	term, end := context.WithCancel(r.t.Context())
	log := must.Get(Open(term, r.client, "controller0"))
	log.capacity = r.keeps
	record := r.record
	webhooks := r.webhooks
	var running sync.WaitGroup
	running.Go(func() { log.Run(func(string) (fleet.VM, bool) { return record, true }, webhooks) })
	r.Log = log
	r.depose = func() { end(); running.Wait() }
}

// story has a line for each event after an id, other than elections.
func (r *rig) story(after string) (lines []string, last string) {
	page := must.Get(r.List(r.t.Context(), &ferryv1.ListEventsRequest{After: after}))
	if page.Missed > 0 {
		lines = append(lines, fmt.Sprint("missed ", page.Missed))
	}
	for _, e := range page.Events {
		last = e.Id
		if e.Kind != "controller.lead" {
			lines = append(lines, strings.Join(strings.Fields(fmt.Sprint(e.Author, " ", e.Kind, " ", strings.Join(e.Subjects, ","), " ", e.Outcome)), " "))
		}
	}
	return lines, last
}

func (r *rig) want(after string, want ...string) (last string) {
	r.t.Helper()
	got, last := r.story(after)
	if !slices.Equal(got, want) {
		r.t.Fatalf("the events are %q, want %q", got, want)
	}
	return last
}

func (r *rig) await(done func() bool) {
	must.Do(r.t, wait.Until(r.t.Context(), func() error {
		if done() {
			return nil
		}
		return errors.New("not yet")
	}))
}

func (r *rig) cordon(host string, do func() error) {
	command := Command{Author: "ann", Method: "MarkHosts", Request: &ferryv1.MarkHostsRequest{Targets: []string{host}, Cordoned: new(true)}}
	_ = r.Record(r.t.Context(), command, func() (any, error) { return nil, do() })
}

func succeed() error { return nil }

func TestACommandIsRecordedHoweverItEnds(t *testing.T) {
	r := newRig(t, capacity)
	r.cordon("a", succeed)
	r.cordon("b", func() error { return connect.NewError(connect.CodeNotFound, errors.New("no such host")) })
	r.cordon("c", func() error { r.depose(); return nil })
	r.cordon("d", func() error { t.Error("a command was carried out without a draft"); return nil })
	r.elect()
	r.want("", "ann host.cordon a done", "ann host.cordon b refused", "ann host.cordon c unknown")
	r.elect()
	r.want("", "ann host.cordon a done", "ann host.cordon b refused", "ann host.cordon c unknown")
}

func TestARequestThatNobodyHasDescribedIsRecordedWhole(t *testing.T) {
	request := &ferryv1.SetPolicyRequest{Policy: &ferryv1.Policy{Spread: new(false)}}
	for i := range maxSubjects + 1 {
		request.Names = append(request.Names, fmt.Sprint("vm", i))
	}
	drafts := Command{Method: "NewCall", Request: request}.drafts()
	if len(drafts) != 2 || drafts[1].Kind != "NewCall" || drafts[1].Subjects[0] != request.Names[maxSubjects] || drafts[1].Details["spread"] != "false" {
		t.Errorf("the events are %v", drafts)
	}
}

func TestAMoveHasItsOutcomeUnderTheNextLeader(t *testing.T) {
	r := newRig(t, capacity)
	first := Announcement{Move: fleet.Move{ID: "m1", From: "a", To: "b"}, VM: fleet.Spec{Name: "db"}, Author: "ann", Ahead: true}
	must.Do(t, r.Announce(t.Context(), first))
	first.Ahead = false
	must.Do(t, r.Announce(t.Context(), first))
	must.Do(t, r.Announce(t.Context(), first))
	r.End("db", "m1", trace.Report{Outcome: trace.Aborted})
	second := first
	second.ID = "m2"
	must.Do(t, r.Announce(t.Context(), second))
	last := r.want("", "ann move.prepare db", "ann move.notice db", "ann move.outcome db aborted", "ann move.notice db")

	r.record = fleet.VM{Host: "b", Move: fleet.Move{ID: "m2", State: fleet.Settled}}
	r.elect()
	r.await(func() bool { lines, _ := r.story(last); return len(lines) > 0 })
	r.want(last, "ann move.outcome db committed")
}

func TestTheLogIsBoundedAndSaysWhatWasMissed(t *testing.T) {
	r := newRig(t, 3)
	first := r.want("")
	for _, host := range strings.Fields("a b c d e") {
		r.cordon(host, succeed)
	}
	r.want(first, "missed 2", "ann host.cordon c done", "ann host.cordon d done", "ann host.cordon e done")
	if n := len(must.Get(r.client.Documents(t.Context(), "events/"))); n != 4 {
		t.Errorf("the ledger has %d documents, want 3 events and the head", n)
	}
}

func TestAFollowerMissesNothingAfterTheStoreIsWiped(t *testing.T) {
	r := newRig(t, capacity)
	r.cordon("a", succeed)
	r.cordon("b", succeed)
	last := r.want("", "ann host.cordon a done", "ann host.cordon b done")
	r.depose()
	r.store.Wipe()
	r.store.Restart()
	r.elect()
	r.cordon("c", succeed)
	r.want(last, "ann host.cordon c done")
}

func TestAPostedEventIsAppendedOnce(t *testing.T) {
	r := newRig(t, capacity)
	must.Do(t, Post(t.Context(), r.client, "ann", "certificate.revoke", "bob"))
	r.await(func() bool { lines, _ := r.story(""); return len(lines) > 0 })
	r.elect()
	r.want("", "ann certificate.revoke bob done")
}

func TestOnlyAnAcceptedDeliveryCounts(t *testing.T) {
	r := newRig(t, capacity)
	var posts atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			t.Error("a redirect was followed")
		}
		switch posts.Add(1) {
		case 1:
			http.Redirect(w, request, "/login", http.StatusFound)
		case 2:
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(receiver.Close)
	r.webhooks = []*Webhook{must.Get(NewWebhook(receiver.URL, nil))}
	r.elect()
	r.cordon("a", succeed)
	r.await(func() bool { return posts.Load() > 0 && r.Backlog(r.webhooks) == 0 })
	if posts.Load() < 3 {
		t.Errorf("the backlog was gone after %d posts", posts.Load())
	}
}

// Bug 566.
func TestAnEventHasTheMapsOfItsRequest(t *testing.T) {
	request := &ferryv1.SetPolicyRequest{Policy: &ferryv1.Policy{Require: map[string]string{"zone": "a", "gpu": "h200"}}}
	if got := (Command{Method: "SetPolicy", Request: request}).drafts()[0].Details["require"]; got != "gpu=h200,zone=a" {
		t.Errorf("the event requires %q", got)
	}
}

// Bug 906.
func TestAWebhookKeepsItsBacklogWhenItsTokenIsReplaced(t *testing.T) {
	r := newRig(t, capacity)
	var cordons atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); request.URL.Path == "/expired" {
			w.WriteHeader(http.StatusForbidden)
		} else {
			cordons.Add(int32(strings.Count(string(body), "host.cordon")))
		}
	}))
	t.Cleanup(receiver.Close)
	for i, token := range []string{"/expired", "/second", "/third"} {
		hook := must.Get(NewWebhook(receiver.URL+token, nil))
		r.webhooks = []*Webhook{hook}
		r.elect()
		r.cordon("a", succeed)
		r.await(func() bool {
			saved := must.Get(r.client.Document(t.Context(), cursorPrefix+hook.name()))
			now, _ := r.head()
			return i == 0 && len(saved) > 0 || string(saved) == fmt.Sprint(now.Next)
		})
	}
	if cordons.Load() != 3 {
		t.Errorf("the receiver got %d of 3 cordons", cordons.Load())
	}
}
