package reach

import (
	"context"
	"encoding/json"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// AnswerLeader answers the questions of other controllers, until ctx ends. A standby
// calls no host unless it is asked.
func (c *Candidate) AnswerLeader(ctx context.Context) {
	for answered := ""; wait.For(ctx, checkInterval); {
		var q question
		value, err := c.Ledger.Document(ctx, questionKey)
		if err != nil || json.Unmarshal(value, &q) != nil || q.ID == answered || q.From == c.Self {
			continue
		}
		if c.put(ctx, answerPrefix+c.Self.Name, c.answer(ctx, q)) == nil {
			answered = q.ID
		}
	}
}

func (c *Candidate) answer(ctx context.Context, q question) answer {
	c.mu.Lock()
	heldDown := c.holdDown.active(time.Now())
	c.mu.Unlock()

	a := answer{Question: q.ID, From: c.Self}
	a.Willing = !heldDown && len(c.Fleet.Probe(ctx, q.Hosts)) < len(q.Hosts)
	if a.Willing {
		a.Lacks = c.Fleet.Probe(ctx, c.Fleet.Hosts())
	}
	return a
}
