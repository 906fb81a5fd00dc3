package judge

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// prepared has a preparation begin the story's move, and a drain that starts at that time finish it.
func (s *story) prepared(drainAt int) {
	s.Scenario.Steps = []scenario.Step{
		{Verb: scenario.Prepare, Subject: "r0", Deadline: s.Scenario.Steps[0].Deadline, Expect: []scenario.Outcome{scenario.Prepared}},
		{Verb: scenario.Drain, Subject: "r0", Deadline: s.Scenario.Steps[0].Deadline, Expect: []scenario.Outcome{scenario.Drained}},
	}
	s.Steps = []record.Step{
		{Start: at(990), End: at(1500), Outcome: scenario.Prepared},
		{Index: 1, Start: at(drainAt), End: at(2100), Outcome: scenario.Drained},
	}
}

func (s *story) addDrain(from, to int, outcome scenario.Outcome) {
	s.Steps = append(s.Steps, record.Step{Index: len(s.Scenario.Steps), Start: at(from), End: at(to), Outcome: outcome})
	s.Scenario.Steps = append(s.Scenario.Steps, scenario.Step{Verb: scenario.Drain, Subject: "r0", Deadline: time.Minute, Expect: []scenario.Outcome{outcome}})
}

func TestPreparations(t *testing.T) {
	judgeStories(t, []storyCase{
		{"a drain finishes the move", "", func(s *story) { s.prepared(1950) }},
		{"a refused drain is not charged with a move that the preparation opens after another drain has failed", "", func(s *story) {
			s.prepared(1950)
			s.Steps[0].Start, s.Steps[0].End, s.Steps[0].Outcome = at(100), at(200), scenario.Partial
			s.Scenario.Steps[0].Expect = []scenario.Outcome{scenario.Partial}
			s.addDrain(300, 400, scenario.Partial)
			s.addDrain(900, 1100, scenario.Refused)
		}},
		{"nor with one that another drain pauses meanwhile", "", func(s *story) {
			s.prepared(1950)
			s.addDrain(1200, 2050, scenario.Refused)
			s.Scenario.Steps[2].Deadline = 700 * time.Millisecond
		}},
		{"the preparation pauses the VM itself", "expect broken", func(s *story) { s.prepared(2050) }},
		{"the preparation answers before it has begun a copy", "expect broken", func(s *story) {
			s.prepared(1950)
			s.Steps[0].Start, s.Steps[0].End = at(100), at(200)
		}},
		{"only the drain is held to the wire ratio", "", func(s *story) {
			s.prepared(1950)
			s.Scenario.Limits.WireRatio = 0.3
		}},
		{"the drain is over its wire ratio", "limits broken", func(s *story) {
			s.prepared(1600)
			s.Scenario.Limits.WireRatio = 0.3
		}},
	})
}

func TestAPreparationsBytesRunUntilItsDrainBegins(t *testing.T) {
	s := newStory(t)
	s.prepared(1950)
	for ms, total := range []fleet.Bytes{990: 1, 1500: 500, 1950: 600, 2100: 630} {
		if total > 0 {
			s.carry("r0h0", ms, total*fleet.MiB)
			s.carry(record.StorageLink, ms, total*fleet.KiB)
		}
	}
	steps := s.judge(Options{}).Steps
	if steps[0].StorageBytes != int64(599*fleet.KiB) || steps[1].StorageBytes != int64(30*fleet.KiB) {
		t.Errorf("the storage's bytes are wrong: %+v", steps)
	}
	if steps[0].WireBytes != int64(599*fleet.MiB) || steps[1].WireBytes != int64(30*fleet.MiB) || steps[1].WireBound != steps[0].WireBound {
		t.Errorf("the steps are %+v", steps)
	}
}
