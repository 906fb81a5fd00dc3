package cli

import (
	"strings"
	"testing"
)

// The tests in this file compare what an operator is told with what is true.

// expectNot runs a command that must end with the exit code, and must not say that.
func (r *rig) expectNot(code int, line, unsaid string, said ...string) {
	r.Helper()
	if out := r.expect(code, line, said...); strings.Contains(out, unsaid) {
		r.Errorf("ferry %s says %q:\n%s", line, unsaid, out)
	}
}

func TestAJobIsNotNamedLikeWhatAJobMayConcern(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r1")
	for _, name := range []string{"r0", "r0h1", "web", "web-0"} {
		r.expect(2, "drain r1 --at 8h --detach --id "+name, "choose another --id")
	}
	r.expect(0, "status", "nothing is scheduled")
}

func TestUndrainDeclaresUpOnlyTheHostsThatItReopens(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.setDead("r0h1", true)
	r.expect(0, "host down r0h1")
	r.expectNot(0, "undrain r0", "back in service", "no maintenance holds r0", "ferry host up r0h1")
	r.expect(0, "host list r0h1", "down")

	r.expect(0, "drain r0")
	r.expect(0, "undrain r0", "r0h1 does not answer", "ferry host down r0h1")
	r.expectNot(0, "host list r0h1", "down")
}

func TestAReturnThatADrainHasUndoneFails(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expectNot(0, "drain r0 r0", "r0 and r0")
	r.expect(0, "undrain r0 --return --id back")
	r.expect(0, "undrain r0 --return --id back")
	r.expect(0, "drain r0")
	r.expect(1, "undrain r0 --return --id back", "drained again", "another --id")
	r.expect(1, "attach back --json")
}

func TestEveryAnswerAccountsForStoppedVMs(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create idle --at r0h0")
	r.expect(0, "vm stop idle")
	r.expect(0, "drain r0 --exclude r1", "not moved: idle: the VM is stopped, and no other host is open")
	r.expect(0, "drain r0 --exclude r0 --dry-run", "still to be given to another host: idle")
	r.expectNot(0, "drain r0 --exclude r0 --id away", "had no VMs", "given to another host, and still stopped: idle")
	r.expect(0, "history idle", "away", "r1h0")
	r.expectNot(0, "undrain r0 --return --dry-run", "not moved", "still to be given to another host: idle")

	r.expect(0, "vm create db --at r1h0")
	r.expectNot(3, "drain r1", "idle", "db is still running")
}

// The rig's agents move nothing, so a job with a running VM goes on until it is cancelled.
func TestOrdersSayWhichJobsTheyEnd(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm stop db")
	r.expect(0, "drain r0")
	r.expect(0, "vm start db")
	r.expect(0, "undrain r0 --return --detach --id back")
	r.expect(0, "drain r0 --dry-run", "takes the place of job back")
}

func TestStatusAndEventsFollowTheSteeringOfAJob(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "drain r0 --detach --id slow")
	r.expect(0, "pause slow")
	r.expect(0, "status", "draining, paused")
	r.expect(0, "cancel slow")
	r.expect(0, "status", "partial")
	r.expect(1, "resume slow")
	r.expect(0, "events job.resume", "[refused]")
}

func TestARefusedReturnAdvisesOnlyWhatAReturnCanDo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm stop db")
	r.expect(0, "drain r0")
	r.expect(0, "undrain r0")
	r.expect(0, "vm start db")
	r.expect(0, "vm create big --at r0h0 --memory 1GiB")
	r.expect(0, "cordon r0h1 r1") // or the return would move big away
	r.expectNot(3, "undrain r0 --return", "another rack", "no room", "--partial")
	r.expectNot(3, "move db --to r0h0", "another rack", "choose another host")
}

func TestDeclaringDownAHostThatRunsVMsPromisesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expectNot(0, "host down r0h0", "safe to power off", "its agent answers")
}

func TestStatusNeverSpeaksOfAReturnThatWasCancelled(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0")
	for range 5 {
		r.expect(0, "undrain r0 --return --prepare")
		r.expect(0, "cancel r0")
		r.expectNot(0, "status", "has been ordered")
	}
}
