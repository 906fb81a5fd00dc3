package source

import (
	"context"
	"log/slog"
	"reflect"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func TestAMoveReportsNoDropsOnlyIfBothPortsWereCounted(t *testing.T) {
	newLink := func() *stream.Link { return &stream.Link{Frames: make(chan fleet.Frames, 1)} }
	answered, broken := newLink(), newLink()
	answered.Frames <- fleet.Frames{}
	close(broken.Frames)
	for name, test := range map[string]struct {
		destination *stream.Link
		source      fleet.Frames
		want        *fleet.Frames
	}{
		"an answer":                    {destination: answered, want: &fleet.Frames{}},
		"an older destination":         {},
		"a silent destination":         {destination: newLink()},
		"a broken link":                {destination: broken},
		"drops at the source are kept": {source: fleet.Frames{Dropped: 3}, want: &fleet.Frames{Dropped: 3}},
	} {
		m := &Outbound{
			ctx: t.Context(), log: slog.New(slog.DiscardHandler), peer: &peer{countsFramesOn: test.destination},
			frames: func(context.Context) fleet.Frames { return test.source },
		}
		if got := m.countFrames(trace.Moved); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: the move reports %+v, want %+v", name, got, test.want)
		}
	}
}
