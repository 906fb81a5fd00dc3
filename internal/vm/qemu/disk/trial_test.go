package disk

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// stick begins a request that stays at the storage until it is let go.
func stick(d *Disk) (letGo func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	trial := d.countActive()
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.countFinished(trial)
	}
}

func TestAHoldThatWaitsForAStuckRequestLetsTheOthersGo(t *testing.T) {
	const patience = 20 * time.Millisecond
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	letGo := stick(d)
	try := func() {
		t.Helper()
		if err := d.TryHold(patience, time.Hour); !errors.As(err, new(Busy)) {
			t.Fatalf("the hold gave %v", err)
		}
	}
	try()
	for deadline := time.Now().Add(time.Minute); d.Holding(); try() {
		if time.Now().After(deadline) {
			t.Fatal("the hold lasts for as long as it is renewed")
		}
	}
	for end := time.Now().Add(5 * patience); time.Now().Before(end); {
		if try(); d.Holding() {
			t.Fatal("requests are held again, although the stuck one has not finished")
		}
		must.Do(t, d.read(0, sector, 0))
	}
	letGo()
	must.Do(t, untilDone(func() error { return d.TryHold(time.Hour, time.Hour) }))
}

func TestHoldsThatNeverGetReadyAreGivenUp(t *testing.T) {
	t.Parallel()
	d, _ := openRaw(t, make([]byte, 1<<20), false)
	letGo := stick(d)
	err := untilDone(func() error {
		if !d.Holding() { // each request is a little slower than a hold may last
			letGo()
			letGo = stick(d)
		}
		return d.TryHold(20*time.Millisecond, time.Hour)
	})
	if err == nil || !strings.Contains(err.Error(), "raise max_silence") {
		t.Errorf("got %v", err)
	}
}

func TestAHoldThatIsReadyIsLetGoUnlessItIsKept(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Do(t, untilDone(func() error { return d.TryHold(100*time.Millisecond, time.Hour) }))
	read := make(chan error, 1)
	go func() { read <- d.read(0, sector, 0) }()
	select {
	case err := <-read:
		must.Do(t, err)
	case <-time.After(time.Minute):
		t.Fatal("requests are held for the whole lease")
	}
	if d.Keep() {
		t.Error("a hold that was let go is kept")
	}
}
