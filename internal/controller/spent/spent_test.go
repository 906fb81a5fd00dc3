package spent

import (
	"fmt"
	"testing"
	"time"
)

func hashOf(n int) []byte {
	_, hash := locate(Job, fmt.Sprint(n))
	return hash
}

// Bug 2014.
func TestAnIDIsKeptForItsTimeAndTheDocumentStopsGrowing(t *testing.T) {
	const days = int(KeptFor / day)
	var document []byte
	began := time.Date(2030, 1, 1, 23, 59, 0, 0, time.UTC)
	for n := range 3 * days {
		now := began.Add(time.Duration(n) * day)
		document = with(with(document, hashOf(n), now), hashOf(n), now)
		if !has(document, hashOf(max(n-days, 0))) || has(document, hashOf(n+1)) || len(document) > (days+1)*entryBytes {
			t.Fatalf("on day %d, the %d entries lack an id that is due, or have one too many", n, len(document)/entryBytes)
		}
	}
}

func TestAClockThatJumpsDropsNoIDOfASmallFleet(t *testing.T) {
	var document []byte
	for n := range alwaysKept {
		document = with(document, hashOf(n), time.Date(2030+n, 1, 1, 0, 0, 0, 0, time.UTC))
	}
	if !has(document, hashOf(0)) {
		t.Error("the first id is gone")
	}
}

// The ledger has these, so a change would free every id.
func TestAnIDKeepsItsPlace(t *testing.T) {
	if key, hash := locate(Rollout, "night"); fmt.Sprintf("%s %x", key, hash) != "spent/0945 ab3ba4d944b60c3b" {
		t.Errorf("it is at %s %x", key, hash)
	}
}
