package simulation

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/move/control"
)

// In these runs something bad happens to the VM "db" on r0h0, and Ferry must not give the good verdict.
// Each run drops one of the reports that the two hosts of its move send, or that one and all of its sender's later ones.

// The sick fleets' seeds from droppedSeeds on stand for these runs.
const droppedSeeds = rackChangeSeeds - 1_000_000

const ruleReports rule = "reports"

// badNews is what only a host's report can tell the controller.
type badNews struct {
	missedWrites uint64 // by each move
	otherGuests  map[string][]*agentv1.OtherGuest
}

// A verdictStory plays a story, in which the bad thing happens if isBad is set. It reports whether Ferry gives the good verdict.
type verdictStory struct {
	goodVerdict string
	play        func(w *world, isBad bool) bool
}

var verdictStories = []verdictStory{
	{"aborted, for a VM that has crashed", func(w *world, isBad bool) bool {
		return w.cancelPausedJob(&ferryv1.Order{Move: []string{"db"}, To: "r1h0"}, isBad, func(h *host) { h.discard("db") })
	}},
	{"aborted, for a VM whose host has lost power", func(w *world, isBad bool) bool {
		return w.cancelPausedJob(&ferryv1.Order{Drain: "r0h0"}, isBad, (*host).powerOff)
	}},
	{"aborted, for a VM that has run on a destination which then died", (*world).loseDestination},
	{"undamaged, after a missed write", (*world).missWrite},
	{"safe, while a guest runs there", (*world).hideGuest},
}

// A drop says what a run does.
type drop struct {
	story   int
	report  int  // which to drop, counted from one; zero for none
	lasts   bool // the sender's later reports are dropped too
	isSound bool // nothing bad happens
}

const maxReports = 1000

func (d drop) seed() int {
	seed := droppedSeeds + (d.story*maxReports+d.report)*4
	if d.lasts {
		seed++
	}
	if d.isSound {
		seed += 2
	}
	return seed
}

// drawDroppedReport gives all of a story's runs the same dice, so that they are alike until the drop.
func drawDroppedReport(seed int) script {
	n := seed - droppedSeeds
	d := drop{story: n / 4 / maxReports % len(verdictStories), report: n / 4 % maxReports, lasts: n&1 != 0, isSound: n&2 != 0}
	return script{seed: drop{story: d.story}.seed(), racks: 2, steps: []step{{kind: &kind{do: func(w *world, _ dice) { w.playWithDrop(d) }}}}}
}

func TestNoVerdictBecomesBetterIfAReportIsDropped(t *testing.T) {
	binary := build(t)
	playEach := func(seeds ...int) []result {
		results := playAll(t, binary, seeds, func(result) bool { return false })
		for _, r := range results {
			if r.Failure != "" {
				t.Errorf("seed %d: %s", r.Tally["seed"], r.Failure)
			}
		}
		return results
	}
	var controls, seeds []int
	for story := range verdictStories {
		controls = append(controls, drop{story: story}.seed(), drop{story: story, isSound: true}.seed())
	}
	for _, r := range playEach(controls...) {
		story := r.Tally["story"]
		if r.Tally["seed"] != (drop{story: story}).seed() {
			continue
		}
		for report := 1; report <= r.Tally["reports"]; report++ {
			seeds = append(seeds, drop{story: story, report: report}.seed(), drop{story: story, report: report, lasts: true}.seed())
		}
	}
	dropped := 0
	for _, r := range playEach(seeds...) {
		dropped += r.Tally["dropped"]
	}
	if t.Logf("%d runs", len(seeds)); dropped != len(seeds) || dropped == 0 {
		t.Errorf("only %d of %d runs have dropped a report", dropped, len(seeds))
	}
}

func (w *world) playWithDrop(d drop) {
	w.result.Tally["seed"], w.result.Tally["story"] = d.seed(), d.story
	tell(w, ferryv1.FerryServiceClient.CreateVMs, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: &ferryv1.Spec{Name: "db", Memory: int64(largeVM)}, At: "r0h0"}}})
	w.pass(2 * time.Second)

	w.active++
	isOver := false
	ends := []*host{w.host("r0h0"), w.host("r1h0")}
	for _, h := range ends {
		h.agent.handler = dropping(h.agent.handler, func() bool {
			if isOver {
				return false
			}
			if w.count("reports"); w.result.Tally["reports"] != d.report {
				return false
			}
			w.note("FAULT a report of %s is dropped; and so are its later ones: %v", h.Name, d.lasts)
			if w.count("dropped"); d.lasts {
				h.cutFromControllers++
			}
			return true
		})
	}
	story := verdictStories[d.story]
	if isGood := story.play(w, !d.isSound); isGood != d.isSound {
		w.fail(ruleReports, "the verdict %q is given: %v", story.goodVerdict, isGood)
	}

	isOver, w.badNews = true, badNews{}
	for _, h := range ends {
		h.cutFromControllers = 0
		h.powerOn()
	}
	w.healed.Tell()
	w.active--
	w.troubled = time.Now()
}

// dropping asks drops about each message that a handler sends, and breaks the call off at one that is dropped.
func dropping(handler http.Handler, drops func() bool) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, request *http.Request) {
		ctx, hangUp := context.WithCancel(request.Context())
		defer hangUp()
		handler.ServeHTTP(&lossyAnswer{answer: out.(*answer), drops: drops, hangUp: hangUp}, request.WithContext(ctx))
	})
}

type lossyAnswer struct {
	*answer
	drops    func() bool
	hangUp   context.CancelFunc
	isBroken bool
}

func (a *lossyAnswer) Write(data []byte) (int, error) {
	if a.isBroken = a.isBroken || a.drops(); !a.isBroken {
		return a.answer.Write(data)
	}
	a.status = http.StatusServiceUnavailable
	a.hangUp()
	return 0, io.ErrClosedPipe
}

// begin gives the order "story", and holds it to no outcome.
func (w *world) begin(o *ferryv1.Order) {
	o.Id, o.Deadline = "story", durationpb.New(20*time.Second)
	w.give(newDice(0, 1), o)
	w.orders[len(w.orders)-1].certain = false
}

// awaitTask returns the task for "db" once its job has ended. It is nil if the order was not accepted.
func (w *world) awaitTask() (task *ferryv1.Task) {
	for began := time.Now(); w.broken == "" && time.Since(began) < time.Minute; w.pass(100 * time.Millisecond) {
		response, _ := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: "story"})
		if job := response.GetJob(); job.Over() && len(job.Moves) > 0 {
			return job.Moves[0]
		}
	}
	return nil
}

// cancelPausedJob harms the VM just before its job is cancelled.
func (w *world) cancelPausedJob(o *ferryv1.Order, isBad bool, harm func(*host)) (saysAborted bool) {
	h := w.host("r0h0")
	o.Bandwidth = float64(linkRate / 10)
	w.begin(o)
	w.steer(&ferryv1.SteerJobRequest{Id: "story", Paused: new(true)})
	w.pass(time.Second)
	hasStayed := h.copies["db"] != nil
	if isBad && hasStayed {
		harm(h)
	}
	w.steer(&ferryv1.SteerJobRequest{Id: "story", Cancel: true})
	return w.awaitTask().GetState() == ferryv1.Aborted && hasStayed
}

// loseDestination cuts the destination's power before it can tell the ledger that it runs the VM. In the
// sound story it does so before the handover.
func (w *world) loseDestination(isBad bool) (saysAborted bool) {
	to, hasRun := w.host("r1h0"), false
	w.begin(&ferryv1.Order{Move: []string{"db"}, To: to.Name})
	for began := time.Now(); isBad && !hasRun && time.Since(began) < 20*time.Second; time.Sleep(time.Millisecond) {
		hasRun = len(w.moves) > 0 && w.moves[len(w.moves)-1].stage == control.Resumed
	}
	to.powerOff()
	return w.awaitTask().GetState() == ferryv1.Aborted && hasRun == isBad
}

// missWrite reports whether the VM has moved, and nothing says that it is or may be damaged.
func (w *world) missWrite(isBad bool) (saysUndamaged bool) {
	if isBad {
		w.missedWrites = 1
	}
	w.begin(&ferryv1.Order{Move: []string{"db"}, To: "r1h0"})
	task := w.awaitTask()
	if task.GetState() != ferryv1.Committed || task.Damaged() {
		return false
	}
	if w.pass(5 * time.Second); task.Unheard() {
		list, _ := ask(w, ferryv1.FerryServiceClient.ListVMs, &ferryv1.ListVMsRequest{Names: []string{"db"}})
		return !list.GetVms()[0].Unchecked && !w.awaitTask().Damaged()
	}
	return true
}

// hideGuest starts a guest on a host that has been drained.
func (w *world) hideGuest(isBad bool) (saysSafe bool) {
	w.begin(&ferryv1.Order{Drain: "r0h0"})
	if w.awaitTask(); isBad {
		w.otherGuests = map[string][]*agentv1.OtherGuest{"r0h0": {{Pid: 7, Program: "qemu-kvm"}}}
	}
	answer, _ := ask(w, ferryv1.FerryServiceClient.CheckPowerOff, &ferryv1.CheckPowerOffRequest{Target: "r0h0", Wait: durationpb.New(2 * time.Second)})
	return answer.GetSafe()
}
