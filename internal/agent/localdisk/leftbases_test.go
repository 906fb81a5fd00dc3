package localdisk

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 964.
func TestAnOutdatedBaseIsReplacedOnlyIfAnAbortedMoveHasLeftIt(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(b *machine)
		moves     bool
	}{
		"nobody uses it":            {func(b *machine) { b.reboot(0) }, true},
		"another VM uses it":        {func(b *machine) { b.config.CheckUnused = func(Set, string) error { return errors.New("in use") } }, false},
		"an operator has edited it": {func(b *machine) { b.write("base.ro", randomBytes(fleet.MiB)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, _ := withDisk(t, fleet.MiB)
			a.write("base.ro", randomBytes(fleet.MiB))
			must.Do(t, os.Chtimes(a.at("base.ro"), time.Time{}, time.Now().Add(-time.Hour)))
			for range 2 {
				p := a.trip("disk", "base.ro")
				must.Do(t, inTurn(p.offer, p.accept, p.send))
				p.label = handover.DiskLabel{} // which drops the copy
				must.Do(t, inTurn(p.settle(b), p.recover))
			}
			committed := randomBytes(fleet.MiB)
			a.write("base.ro", committed)
			test.meanwhile(b)
			want := b.read("base.ro")
			if test.moves {
				want = committed
			}
			if err := a.trip("disk", "base.ro").run(); (err == nil) != test.moves || !bytes.Equal(b.read("base.ro"), want) {
				t.Errorf("the destination has the wrong base, or the move has ended wrongly: %v", err)
			}
		})
	}
}
