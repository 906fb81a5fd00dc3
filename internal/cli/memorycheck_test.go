package cli

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// A controllerWith answers every request for a job with the one that it has.
type controllerWith struct {
	ferryv1.FerryServiceClient
	job *ferryv1.Job
}

func (c controllerWith) GetJob(context.Context, *ferryv1.GetJobRequest) (*ferryv1.GetJobResponse, error) {
	return &ferryv1.GetJobResponse{Job: c.job}, nil
}

func TestTheExitCodeFollowsTheMemoryCheck(t *testing.T) {
	checked := func(result string) *ferryv1.Task { return &ferryv1.Task{MemoryCheck: result} }
	older := func(frozen uint64, domain *ferryv1.Libvirt) *ferryv1.Task {
		return &ferryv1.Task{Domain: domain, Attempts: []*ferryv1.Attempt{{Outcome: ferryv1.Committed, Digest: 7, Frozen: frozen}}}
	}
	tests := []struct {
		story        string
		first, later *ferryv1.Task
		code         int
		says         string
	}{
		{"the check has passed", checked("verified"), checked("verified"), 0, "committed"},
		{"it has failed", checked("damaged"), checked("damaged"), exitFailed, "FAILED"},
		{"the source stays silent", checked("pending"), checked("pending"), exitNotSafe, "is pending"},
		{"it is soon back", checked("pending"), checked("verified"), 0, "committed"},
		{"with bad news", checked("pending"), checked("damaged"), exitFailed, "FAILED"},
		{"a domain", checked("unverified"), checked("unverified"), 0, "committed"},
		{"an older controller has both digests", older(7, nil), older(7, nil), 0, "committed"},
		{"or only one", older(0, nil), older(0, nil), exitNotSafe, "is pending"},
		{"or has moved a domain", older(0, &ferryv1.Libvirt{}), older(0, nil), 0, "does not verify"},
	}
	for _, test := range tests {
		synctest.Test(t, func(t *testing.T) {
			jobOf := func(task *ferryv1.Task) *ferryv1.Job {
				task.Vm, task.From, task.To, task.State = "db", "r0h0", "r1h0", ferryv1.Committed
				return &ferryv1.Job{
					Order: &ferryv1.Order{Move: []string{"db"}}, Outcome: ferryv1.Committed, Moves: []*ferryv1.Task{task},
					Ended: timestamppb.Now(), Due: timestamppb.New(time.Now().Add(time.Hour)),
				}
			}
			var said strings.Builder
			c := &console{Client: &client.Client{FerryServiceClient: controllerWith{job: jobOf(test.later)}}, out: &said, status: &said}
			move := &cobra.Command{RunE: func(*cobra.Command, []string) error { return c.conclude(t.Context(), jobOf(test.first)) }}
			move.SetOut(&said)
			move.SetErr(&said)
			if code := execute(t.Context(), move, []string{}); code != test.code || !strings.Contains(said.String(), test.says) {
				t.Errorf("%s: want exit code %d and %q; got %d and\n%s", test.story, test.code, test.says, code, &said)
			}
		})
	}
}
