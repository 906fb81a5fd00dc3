package reach

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// YieldIfOutdone returns when the term has ended, or the lead has been handed to a
// standby. The term must be one of ledger.Client.Lead.
func (c *Candidate) YieldIfOutdone(term context.Context, jobs Jobs) {
	var (
		last     schedule
		gathered evidence
	)
	for wait.For(term, checkInterval) {
		lacks := c.Fleet.Silent()
		began := time.Now()
		gathered.noteSilent(lacks, began)
		confirming := gathered.rounds > 0 && (gathered.rounds < leastRounds || began.Sub(last.ended) >= max(confirmInterval, last.took))
		if !confirming && !last.due(lacks, len(lacks) > 0 && jobs.Busy(), began) {
			continue
		}
		found, answered := c.findBetterStandby(term, lacks, jobs)
		gathered.add(found, jobs.Needed(), time.Now())
		if gathered.lasting(jobs.Busy(), time.Now()) && c.Fleet.AnyPacketPasses(term, gathered.onlyStandbyReaches()) {
			gathered.noteLossy(time.Now())
		}
		if gathered.lasting(jobs.Busy(), time.Now()) {
			if c.believes(term, gathered.onlyStandbyReaches()) && c.yield(term, gathered.standby) {
				return
			}
			gathered.forget()
		}
		last = schedule{asked: slices.Sorted(slices.Values(lacks)), ended: time.Now(), took: answered}
	}
}

// believes reports whether these hosts may cause a change of leader. The ledger remembers
// that for the next leader.
func (c *Candidate) believes(term context.Context, hosts []string) bool {
	causes := loneCauses{}
	value, err := c.Ledger.Document(term, loneCausesKey)
	if err != nil {
		return false
	}
	if json.Unmarshal(value, &causes) != nil || causes == nil {
		causes = loneCauses{}
	}
	if !causes.admit(hosts, time.Now()) {
		slog.Warn("a host answers only the standby, as it did under the last leader; keeping the lead", "host", hosts[0])
		return false
	}
	return c.put(term, loneCausesKey, causes) == nil
}

// findBetterStandby asks the standbys about hosts that this controller cannot reach. It
// returns the zero finding if none should lead, and how long the last answer took.
func (c *Candidate) findBetterStandby(term context.Context, lacks []string, jobs Jobs) (found finding, took time.Duration) {
	mathrand.Shuffle(len(lacks), func(a, b int) { lacks[a], lacks[b] = lacks[b], lacks[a] })
	q := question{ID: rand.Text(), From: c.Self, Hosts: sample(lacks, jobs.Needed())}
	asked := time.Now()
	if c.put(term, questionKey, q) != nil {
		return finding{}, 0 // the store is away, so the term is about to end
	}
	probed := make(chan []string, 1)
	go func(hosts []string) { probed <- c.Fleet.Probe(term, hosts) }(slices.Clone(lacks))
	stillLacks := sync.OnceValue(func() []string { return <-probed })

	heard := map[ledger.Leader]bool{}
	for time.Since(asked) < answerTimeout && wait.For(term, pollInterval) {
		answers := c.readAnswers(term)
		for _, a := range answers {
			if a.Question != q.ID || heard[a.From] {
				continue
			}
			heard[a.From] = true
			took = time.Since(asked)
			if a.Willing && standbyIsBetter(stillLacks(), a.Lacks, jobs.Needed()) {
				return finding{a.From, stillLacks(), a.Lacks}, took
			}
		}
		if len(answers) > 0 && len(heard) == len(answers) {
			break
		}
	}
	return finding{}, took
}

// readAnswers returns the latest answer of each other controller that has ever given one.
func (c *Candidate) readAnswers(ctx context.Context) (answers []answer) {
	documents, _ := c.Ledger.Documents(ctx, answerPrefix) // the caller reads again
	for _, document := range documents {
		var a answer
		if json.Unmarshal(document.Value, &a) == nil && a.From.Name != c.Self.Name {
			answers = append(answers, a)
		}
	}
	return answers
}

func (c *Candidate) yield(term context.Context, successor ledger.Leader) bool {
	if term.Err() != nil {
		return true
	}
	slog.Warn("yielding the lead to a controller that reaches hosts which this one does not", "to", successor.Name)
	c.mu.Lock()
	c.holdDown.noteYield(time.Now())
	c.mu.Unlock()
	err := c.Ledger.Yield(term, successor)
	if err != nil {
		slog.Warn("could not yield the lead", "error", err)
	}
	return err == nil
}
