package simulation

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The fleet is small, so that commands collide. A VM takes half a second or a second to move.
const (
	hostsPerRack = 2 // to begin with
	maxHosts     = 10
	hostMemory   = fleet.GiB
	linkRate     = 2 * fleet.Gbit
	smallVM      = 128 * fleet.MiB
	largeVM      = 256 * fleet.MiB
)

// A world is one run: two real controllers, the models around them, and what the rules remember.
type world struct {
	ctx        context.Context
	background sync.WaitGroup
	dice       dice // for delays
	authority  *pki.Authority
	began      time.Time
	collected  time.Time // when garbage last was

	store  *modelStore
	nodes  []*node
	hosts  []*host
	moves  []*move   // that have not ended
	healed wait.News // when a fault ends

	onConfirmation func() // unless it is nil, it is called as the reflectors confirm the routes

	afterWrite func(controller string, changes []*ledgerv1.Change) // unless it is nil

	storageStatedIn string // the store's incarnation then, if it has been

	operator string // who gives the command under way
	backup   backup
	weather
	orderBook
	holdBook
	homeBook
	eventBook
	vmBook
	bootBook
	diskBook
	answerBook
	badNews
	rolloutBook
	stillBook
	fenceBook

	broken     rule
	result     result
	transcript []string
}

// play runs a script. With verbose, the transcript has the controllers' logs too.
func play(t *testing.T, s script, verbose bool) (w *world) {
	t.Run(fmt.Sprint(s.seed), func(t *testing.T) {
		cryptotest.SetGlobalRandom(t, uint64(s.seed))
		seedRuntime(uint64(s.seed))
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(context.Background())
			w = newWorld(ctx, s, verbose)
			w.populate(s)
			for _, step := range s.steps {
				w.take(step)
			}
			w.settle()
			w.result.Digest = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, w.transcript, w.store.revision)))[:16]
			stop()
			w.background.Wait()
			time.Sleep(time.Minute) // for the calls that are still under way
		})
	})
	return w
}

func newWorld(ctx context.Context, s script, verbose bool) *world {
	w := &world{ctx: ctx, dice: newDice(uint64(s.seed), 0), authority: must.Get(pki.NewAuthority()), began: time.Now(), operator: "ann"}
	w.result = result{Seed: s.seed, Tally: tally{}}
	slog.SetDefault(slog.New(slog.DiscardHandler))
	if verbose {
		slog.SetDefault(slog.New(slog.NewTextHandler(w, nil)))
	}
	w.fenceBook = newFenceBook(s.seed)
	w.holdBook = newHoldBook()
	w.homeBook = newHomeBook()
	w.eventBook = newEventBook()
	w.vmBook = newVMBook()
	w.answerBook = newAnswerBook()
	w.store = newStore(w)
	for i := range s.racks * hostsPerRack {
		rack := fmt.Sprint("r", i/hostsPerRack)
		w.newHost(fmt.Sprint(rack, "h", i%hostsPerRack), rack)
	}
	w.nodes = []*node{newNode(w, 0), newNode(w, 1)}
	w.background.Go(w.tick)
	return w
}

func (w *world) newHost(name, rack string) *host {
	settings := fleet.Host{Name: name, Rack: rack, Addr: netip.AddrFrom4([4]byte{198, 51, 100, byte(1 + len(w.hosts))}), Memory: hostMemory, Link: linkRate}
	h := &host{Host: settings, w: w, ledger: w.store.clientForHost(name), copies: map[string]*vmCopy{}, moves: map[string]*move{}, disks: map[string]diskCopy{}}
	w.hosts = append(w.hosts, h)
	h.startAgent()
	h.tend()
	return h
}

// tick drives the hosts and their moves.
func (w *world) tick() {
	for last := time.Now(); wait.For(w.ctx, w.dice.between(20*time.Millisecond, 100*time.Millisecond)); last = time.Now() {
		if w.leader() == nil {
			w.unled += time.Since(last)
			if !w.hostsCanTellTheTime() {
				w.timeUntold = time.Now()
			}
		}
		for _, h := range w.hosts {
			h.tend()
		}
		for _, m := range slices.Clone(w.moves) {
			m.advance(time.Since(last))
		}
		w.moves = slices.DeleteFunc(w.moves, func(m *move) bool { return m.stage == control.Ended })
	}
}

func (w *world) take(s step) {
	if w.broken != "" {
		return
	}
	d := newDice(s.choice, 0)
	w.operator = pick(d, "ann", "bob")
	w.count("steps")
	s.kind.do(w, d)
	w.check()
	w.pass(s.wait)
}

// pass lets time go by, and checks the rules every second.
func (w *world) pass(span time.Duration) {
	for until := time.Now().Add(span); w.broken == "" && time.Now().Before(until); {
		time.Sleep(min(time.Until(until), time.Second))
		w.check()
	}
}

// check holds the controller to the rules that can be checked at any moment. The others
// are checked as it writes to the ledger, or calls an agent.
func (w *world) check() {
	if time.Since(w.collected) > 30*time.Second {
		synctest.Wait()
		runtime.GC()
		w.collected = time.Now()
	}
	w.noteOpenWindows()
	w.checkJobs()
	w.checkMaintenances()
	w.checkProgress()
	w.checkVMStates()
}

func (w *world) host(name string) *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.Name == name })]
}

// leader returns nil during an election.
func (w *world) leader() *node {
	for _, n := range w.nodes {
		if n.leads() {
			return n
		}
	}
	return nil
}

// note adds a line to the transcript.
func (w *world) note(format string, args ...any) {
	if w.broken == "" {
		w.transcript = append(w.transcript, fmt.Sprintf("%9.3f  %s", time.Since(w.began).Seconds(), fmt.Sprintf(format, args...)))
	}
}

// Write takes the controllers' logs.
func (w *world) Write(line []byte) (int, error) {
	_, message, _ := strings.Cut(strings.TrimSpace(string(line)), " msg=")
	w.note("      log: %s", message)
	return len(line), nil
}

// A rule is one of those in docs/simulation.md.
type rule string

// fail ends the run, since whatever follows a wrong answer proves nothing.
func (w *world) fail(broken rule, format string, args ...any) {
	if w.broken == "" {
		w.result.Failure = fmt.Sprintf("%s: %s", broken, fmt.Sprintf(format, args...))
		w.note("FAIL %s", w.result.Failure)
		w.broken = broken
	}
}

// count notes that something has happened, so that a run which proves nothing can be told from one that does.
func (w *world) count(what string) { w.result.Tally[what]++ }

// A result is what a run's process reports.
type result struct {
	Seed    int
	Failure string
	Digest  string // of all that happened
	End     string // how a story has left the fleet
	Tally   tally
}

const resultPrefix = "result "

func (r result) String() string { return resultPrefix + string(must.Get(json.Marshal(r))) }

func parseResult(line string) (r result, isResult bool) {
	text, isResult := strings.CutPrefix(line, resultPrefix)
	isResult = isResult && json.Unmarshal([]byte(text), &r) == nil
	return r, isResult
}

type tally map[string]int

func (t tally) add(other tally) {
	for what, n := range other {
		t[what] += n
	}
}

func (t tally) String() string {
	var text strings.Builder
	for _, what := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&text, "\n%9d %s", t[what], what)
	}
	return text.String()
}
