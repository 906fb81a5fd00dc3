package source

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

func TestADomainsCheckBesideItsHandoverLetsNoMissedWritePass(t *testing.T) {
	region := memory.Region{File: must.Get(os.Create(filepath.Join(t.TempDir(), "memory"))), Size: fleet.MiB}
	defer region.File.Close()
	must.Do(t, region.File.Truncate(int64(region.Size)))
	r := &relayer{
		Outbound: &Outbound{copying: t.Context()}, whole: []memory.Span{region.Whole()},
		pages: pages.NewSender(region, nil, keyed.NewKeys(), make([]pages.Conn, 1)),
	}
	later := time.Now().Add(time.Hour)
	must.Do(t, r.checkBesideHandover(later)())
	if err := r.checkBesideHandover(time.Now())(); !errors.Is(err, errPauseRanLate) {
		t.Errorf("a check that has no time gives %v", err)
	}
	must.Get(region.File.WriteAt([]byte("unsent"), int64(region.Size/2)))
	if err := r.checkBesideHandover(later)(); !errors.Is(err, errPauseRanLate) {
		t.Errorf("a page differs from what was sent, and the check gives %v", err)
	}
}
