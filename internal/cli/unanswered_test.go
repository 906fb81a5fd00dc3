package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// runUntil runs a command that ctx interrupts.
func (r *rig) runUntil(ctx context.Context, line string) result {
	var stdout, stderr strings.Builder
	root := Root()
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	code := execute(ctx, root, strings.Fields(line+" --config "+r.config))
	return result{code, stdout.String(), stderr.String()}
}

func TestAnInterruptedRebootSaysThatItMayGoOn(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	ctx, interrupt := context.WithCancel(t.Context())
	ended, end := context.WithCancel(t.Context())
	r.onShutDown.Store("db", func() {
		interrupt()
		<-ended.Done()
	})
	got := r.runUntil(ctx, "vm reboot db")
	if end(); got.code != exitFailed || !strings.Contains(got.stderr, "interrupted") || !strings.Contains(got.stderr, "may go on") {
		t.Errorf("the reboot ended with exit code %d\n%s", got.code, got.stderr)
	}
}

func TestAnOrderThatIsInterruptedBeforeItsAnswerNamesItsJob(t *testing.T) {
	t.Parallel()
	for name, line := range map[string]string{"waiting": "move db --id mine", "detached": "move db --id mine --detach"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.expect(0, "vm create db --at r0h0")
			ctx, interrupt := context.WithCancel(t.Context())
			ended, end := context.WithCancel(t.Context())
			r.onProfile.Store(new(func() {
				interrupt()
				<-ended.Done()
			}))
			got := r.runUntil(ctx, line)
			if end(); got.code != exitFailed || !strings.Contains(got.stderr, "ferry cancel mine") {
				t.Errorf("the move ended with exit code %d\n%s", got.code, got.stderr)
			}
		})
	}
}

func TestARebootDoesNotStartAVMThatWasStoppedAfterItsTurn(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --count 2 --at r0h0")
	slowGuest, shutDown := context.WithCancel(t.Context())
	defer shutDown()
	r.onShutDown.Store("db-1", func() { <-slowGuest.Done() })
	before := r.record("db-0").Sequence
	reboot := make(chan result, 1)
	go func() { reboot <- r.run("vm reboot db") }()
	r.await("db-0 has been rebooted", func() bool {
		vm := r.record("db-0")
		return vm.Sequence > before && !vm.Stopped && len(r.storedReboot("db-0")) == 0
	})
	r.expect(0, "vm stop db-0")
	shutDown()
	if got := <-reboot; got.code != 0 {
		t.Errorf("the reboot ended with exit code %d\n%s", got.code, got.stderr)
	}
	if (listAgent{rig: r, host: "r0h0"}).holds("db-0") {
		t.Error("db-0 runs, although it was stopped after its reboot")
	}
}

func TestARepeatedRebootDoesNotStartAVMThatWasStoppedAfterItsFirstTry(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	request := &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true, Sequences: map[string]uint32{"db": r.record("db").Sequence}}
	api := r.api(pki.Operator)
	must.Get(api.StopVMs(t.Context(), request))
	r.expect(0, "vm stop db")
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set(ferryv1.RepeatedHeader, "true")
	must.Get(api.StopVMs(ctx, request))
	if (listAgent{rig: r, host: "r0h0"}).holds("db") {
		t.Error("db runs, although it was stopped after its reboot")
	}
}

func TestACommandDoesNotClaimAChangeThatNoAgentHasConfirmed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(exitBadInput, "vm start db --at r9", "no host or rack is named")
	r.setDead("r0h0", true)
	if got := r.run("vm delete db"); got.code != exitFailed || !strings.Contains(got.stderr, "may have changed db") {
		t.Errorf("db still runs, and its deletion ended with exit code %d\n%s", got.code, got.stderr)
	}
}

func TestACommandForSeveralDrainsSaysThatItMayHaveActed(t *testing.T) {
	unanswered := func(context.Context, *console, *ferryv1.Job) error {
		return &client.UnansweredError{Err: context.Canceled}
	}
	if err := new(console).runOnEach(t.Context(), make([]*ferryv1.Job, 2), unanswered); !strings.Contains(err.Error(), "may have done some") {
		t.Errorf("the command says only: %v", err)
	}
}

// A slowLister finds its leader only after a second.
type slowLister struct{ ferryv1.FerryServiceClient }

func (l slowLister) ListJobs(ctx context.Context, request *ferryv1.ListJobsRequest) (*ferryv1.ListJobsResponse, error) {
	time.Sleep(time.Second)
	return l.FerryServiceClient.ListJobs(ctx, request)
}

func TestADrainsDeadlineIncludesTheWaitForALeader(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	api := r.api(pki.Operator)
	api.FerryServiceClient = slowLister{api.FerryServiceClient}
	for _, detach := range []bool{false, true} {
		var out strings.Builder
		order := &ferryv1.Order{Drain: "r0h0", DryRun: true, Deadline: durationpb.New(time.Second)}
		err := (&console{Client: api, out: &out, status: &out}).run(t.Context(), &orderForm{Order: order, detach: detach})
		if err == nil || !strings.Contains(out.String(), "only 0s is left") {
			t.Errorf("the deadline has passed, and the command ended with %v\n%s", err, &out)
		}
	}
}
