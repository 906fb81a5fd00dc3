package disk

import (
	"errors"
	"testing"
	"time"
)

func TestAnOutcomeThatNobodyCameForIsNotTakenForNews(t *testing.T) {
	stale := errors.New("what the storage said an hour ago")
	for range 1000 {
		old := &errand{done: make(chan struct{}), ended: time.Now().Add(-time.Hour), err: stale}
		close(old.done)
		if err := new(Disk).poll(&old, func() error { return nil }); err == stale {
			t.Fatal(err)
		}
	}
}
