package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

var start = time.Unix(1e9, 0)

func TestBackoffDoublesUpToALimit(t *testing.T) {
	tracker, path, now := NewTracker(), Path{"src", "a"}, start
	for _, seconds := range []time.Duration{1, 2, 4, 8, 16, 30, 30} {
		tracker.BackOffPath(path, "failed", now)
		tracker.BackOffPath(path, "failed", now) // moves that fail together count once
		now = now.Add(seconds * time.Second)
		if tracker.BackoffReason(path, now.Add(-1)) == "" || tracker.BackoffReason(path, now) != "" {
			t.Fatalf("want a backoff of %d s, got %+v", seconds, tracker.backoffs[path])
		}
		now = now.Add(1)
	}
	if tracker.Prune(now.Add(time.Minute)); !tracker.AllHealthy() {
		t.Error("the backoff was never forgotten")
	}
}

func TestWhoIsBlamedForACrawl(t *testing.T) {
	rates := map[string]fleet.Rate{"stands": 0, "crawls": 100 * fleet.Mbit, "trots": 200 * fleet.Mbit, "runs": 9 * fleet.Gbit}
	everywhere := ""
	for i := range maxSuspects + 1 {
		everywhere += fmt.Sprint("host", i, ":crawls ")
	}
	tests := []struct{ name, moves, slow, avoided string }{ // moves from one source, as destination:speed
		{"one crawl proves nothing", "a:crawls", "", "a"},
		{"the next destination is fast", "a:crawls b:runs", "a", "a"},
		{"the next is hardly faster", "a:crawls b:trots", "", "a"},
		{"a move that sends nothing measures no link", "a:stands b:runs", "", "a"},
		{"and is tried elsewhere only once", "a:stands b:stands", "", ""},
		{"the same destination recovers", "a:crawls a:runs", "", "a"},
		{"two are slow, and the third is fast", "a:crawls b:crawls c:runs", "a b", "a b"},
		{"moves to one host count once", strings.Repeat("a:crawls ", maxSuspects) + "b:crawls", "", "a b"},
		{"the source crawls everywhere", everywhere + "z:crawls", "", ""},
		{"and then recovers", everywhere + "z:runs", "", ""},
		{"after which it can suspect others again", everywhere + "z:runs a:crawls", "", "a"},
	}
	for _, test := range tests {
		tracker := NewTracker()
		for move := range strings.FieldsSeq(test.moves) {
			to, speed, _ := strings.Cut(move, ":")
			if path := (Path{"src", to}); speed == "trots" || speed == "runs" {
				tracker.ConfirmSuspects(path, rates[speed], start)
			} else if !tracker.BlameSource(path, start) {
				tracker.Suspect(path, rates[speed], "slow", start)
			}
		}
		slow, avoided := strings.Join(slices.Sorted(maps.Keys(tracker.records)), " "), strings.Join(slices.Sorted(maps.Keys(tracker.Avoided(start)["src"])), " ")
		if slow != test.slow || avoided != test.avoided {
			t.Errorf("%s: %q is slow and %q avoided, want %q and %q", test.name, slow, avoided, test.slow, test.avoided)
		}
	}
}

func TestAMoveWithNoOtherPathWaitsOnlyForAShortBackoff(t *testing.T) {
	tracker, failed, slow := NewTracker(), Path{"src", "a"}, Path{"src", "b"}
	tracker.BackOffPath(failed, "failed", start)
	tracker.Suspect(slow, fleet.Gbit, "slow", start)
	if short, long := tracker.Insist(failed), tracker.Insist(slow); !short.Equal(start.Add(failedPathBackoff)) || long.After(start) {
		t.Errorf("the failed path may be used from %v, and the slow one from %v", short, long)
	}
}
