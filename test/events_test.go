package test

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

// A listedEvent is a line of `ferry events --json`.
type listedEvent struct {
	ID, Author, Kind, Outcome string
	Subjects                  []string
	Details                   map[string]string
}

func (l *lab) events() (events []listedEvent) {
	l.t.Helper()
	for line := range strings.Lines(l.ferry("events", "--json")) {
		var event listedEvent
		must.Do(l.t, json.Unmarshal([]byte(line), &event))
		events = append(events, event)
	}
	return events
}

// A receiver is a tenant's web server. It keeps each event once, as docs/events.md advises.
type receiver struct {
	t *testing.T

	mu      sync.Mutex
	stalled bool
	ids     []string
}

const (
	receiverAddr  = "127.0.0.1:8099"
	webhookSecret = "open sesame"
)

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return // the controller has been killed
	}
	signer := hmac.New(sha256.New, []byte(webhookSecret))
	signer.Write(body)
	var delivery struct{ Events []listedEvent }
	if request.Header.Get("Ferry-Signature") != fmt.Sprintf("sha256=%x", signer.Sum(nil)) || json.Unmarshal(body, &delivery) != nil {
		r.t.Errorf("a delivery is wrongly signed, or is not JSON: %s", body)
	}
	if !r.accept(delivery.Events) {
		<-request.Context().Done()
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (r *receiver) accept(events []listedEvent) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, event := range events {
		if !r.stalled && !slices.Contains(r.ids, event.ID) {
			r.ids = append(r.ids, event.ID)
		}
	}
	return !r.stalled
}

func (r *receiver) stall(stalled bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stalled = stalled
}

func (r *receiver) received() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.ids)
}

// restartWithWebhook starts a controller again, with the receiver on the loopback
// interface of the controller's own network namespace.
func (l *lab) restartWithWebhook(node string, r *receiver) {
	process := fmt.Sprint("/proc/", l.pid(node))
	commandLine := must.Get(os.ReadFile(process + "/cmdline"))
	network := must.Get(os.Open(process + "/ns/net"))
	defer network.Close()
	l.signal(node, syscall.SIGKILL)
	l.until(node+" has gone", func() bool {
		_, err := os.Stat(process)
		return err != nil
	})

	var listener net.Listener
	must.Do(l.t, namespace.Inside(network, func() (err error) {
		listener, err = net.Listen("tcp", receiverAddr)
		return err
	}))
	l.t.Cleanup(func() { listener.Close() })
	go http.Serve(listener, r)

	secret := filepath.Join(l.t.TempDir(), "secret")
	must.Do(l.t, os.WriteFile(secret, []byte(webhookSecret+"\n"), 0o600))
	args := strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")[1:]
	controller := exec.CommandContext(l.t.Context(), l.bin, append(args, "--webhook", "http://"+receiverAddr+"/ferry", "--webhook-secret", secret)...)
	must.Do(l.t, namespace.Inside(network, controller.Start))
	l.t.Cleanup(func() { controller.Wait() })
}

func TestEventsReachAWebhookThatStallsAndOutliveTheirLeader(t *testing.T) {
	l := newLab(t, threeRacks).up()
	tenant := &receiver{t: t}
	l.restartWithWebhook("controller0", tenant)
	l.restartWithWebhook("controller1", tenant)
	follower := l.command("events", "--follow", "--json")
	followed := bufio.NewScanner(must.Get(follower.StdoutPipe()))
	must.Do(t, follower.Start())
	t.Cleanup(func() { follower.Wait() })

	l.ferry("cordon", "r2h1")
	l.until("the receiver has an event", func() bool { return len(tenant.received()) > 0 })
	tenant.stall(true)
	l.ferry("vm", "policy", "web", "--max-silence", "3s")
	l.expect(0, "drain r0", "drained")
	var leader string
	for _, event := range l.events() {
		if event.Kind == "controller.lead" {
			leader = event.Subjects[0]
		}
	}
	l.signal(leader, syscall.SIGKILL)
	l.ferry("vm", "delete", "app-0")
	tenant.stall(false)

	events := l.events()
	place := func(kind, subject, outcome string) int {
		i := slices.IndexFunc(events, func(e listedEvent) bool {
			return e.Kind == kind && slices.Contains(e.Subjects, subject) && e.Outcome == outcome && e.Author == "operator0"
		})
		if i < 0 {
			t.Fatalf("no event says %s %s %s:\n%s", kind, subject, outcome, l.ferry("events"))
		}
		return i
	}
	for i := range 8 {
		vm := fmt.Sprint("web-", i)
		story := []int{
			place("host.cordon", "r2h1", "done"), place("vm.policy", "web", "done"),
			place("move.notice", vm, ""), place("move.outcome", vm, "committed"), place("vm.delete", "app-0", "done"),
		}
		if !slices.IsSorted(story) || events[story[3]].Details["to"] != l.vm(vm).Host {
			t.Errorf("the events of %s are out of order, or name another host:\n%s", vm, l.ferry("events"))
		}
	}

	l.until("an event says that r0 is safe", func() bool { return strings.Contains(l.ferry("events", "maintenance.stage"), "r0 [safe]") })

	var ids []string
	for _, event := range events {
		ids = append(ids, event.ID)
		var line listedEvent
		if !followed.Scan() || json.Unmarshal(followed.Bytes(), &line) != nil || line.ID != event.ID {
			t.Fatalf("--follow printed %q in place of event %s", followed.Text(), event.ID)
		}
	}
	l.until("the receiver has the last event", func() bool { return slices.Contains(tenant.received(), ids[len(ids)-1]) })
	got := tenant.received()
	first := slices.Index(ids, got[0])
	if first < 0 || first > place("host.cordon", "r2h1", "done") || !slices.Equal(got[:len(ids)-first], ids[first:]) {
		t.Errorf("the receiver got %v, and the events are %v", got, ids)
	}
}
