package pages

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestASenderComparesOnlyWhileItReadsAndNothingWaitsForItsPath(t *testing.T) {
	p := newBlockPair(t)
	p.sync(p.whole...)
	for name, work := range map[string]func(){
		"a pass":   func() { p.sync(p.whole...) },
		"a search": func() { must.Get(p.sender.Changed(t.Context(), p.whole, false)) },
		"a check":  func() { must.Do(t, p.sender.CheckSink(t.Context(), p.whole)) },
	} {
		if p.sender.IsComparing(); p.sender.IsComparing() {
			t.Error("an idle sender compares")
		}
		if work(); !p.sender.IsComparing() {
			t.Errorf("%s that sends nothing does not compare", name)
		}
	}

	p = newBlockPair(t)
	p.sender.Limit(fleet.MBps / 1000)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- p.sender.Sync(ctx, p.whole, true) }()
	for int(p.sender.activity.waiting.Load()) < usualChannels {
		time.Sleep(time.Millisecond)
	}
	if p.sender.IsComparing() {
		t.Error("a sender whose pages wait for their path compares")
	}
	cancel()
	<-ended
}
