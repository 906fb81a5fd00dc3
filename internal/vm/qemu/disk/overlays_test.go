package disk

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// baseWithDistantOverlay makes an overlay that is in dirs, and not beside its base.
func baseWithDistantOverlay(t *testing.T) (base, overlay string, dirs guestfile.Dirs) {
	base, dirs = filepath.Join(t.TempDir(), "db.raw"), guestfile.Dirs{must.Get(filepath.EvalSymlinks(t.TempDir()))}
	overlay = filepath.Join(dirs[0], "clones", "web.qcow2")
	header := make([]byte, 1<<16)
	copy(header, "QFI\xfb\x00\x00\x00\x02")
	binary.BigEndian.PutUint64(header[8:], 512)
	binary.BigEndian.PutUint32(header[16:], uint32(copy(header[512:], base)))
	binary.BigEndian.PutUint32(header[72:], backingFormatExtension)
	binary.BigEndian.PutUint32(header[76:], uint32(copy(header[80:], Raw)))
	must.Do(t, os.WriteFile(base, nil, 0o600))
	must.Do(t, os.Chtimes(base, time.Time{}, time.Unix(1, 0)))
	must.Do(t, os.Mkdir(filepath.Dir(overlay), 0o700))
	must.Do(t, os.WriteFile(overlay, header, 0o600))
	return base, overlay, dirs
}

// Bug K6.
func TestAStalledShareMayHoldAnOverlay(t *testing.T) {
	base, overlay, dirs := baseWithDistantOverlay(t)
	for _, share := range []string{dirs[0], filepath.Dir(overlay)} {
		for _, stalled := range []bool{true, false} {
			found, err := new(OverlayFinder).findBy(time.Now().Add(time.Hour), Shares{share: func() bool { return stalled }}, dirs, base)
			if stalled && (err == nil || !strings.Contains(err.Error(), share)) || !stalled && (found != overlay || err != nil) {
				t.Errorf("that %s has stalled is %v, and the search gives %q, %v", share, stalled, found, err)
			}
		}
	}
}

// Bug K6.
func TestASearchForOverlaysThatTakesLongGoesOn(t *testing.T) {
	base, overlay, dirs := baseWithDistantOverlay(t)
	var finder OverlayFinder
	for range 2 {
		if found, err := finder.findBy(time.Time{}, nil, dirs, base); !errors.Is(err, errStillSearching) {
			t.Fatalf("a search that was cut short gives %q, %v", found, err)
		}
		<-finder.listing.done
		if found, err := finder.findBy(time.Time{}, nil, dirs, base); found != overlay || err != nil {
			t.Errorf("the whole search gives %q, %v", found, err)
		}
		other := filepath.Join(filepath.Dir(base), "other.raw")
		must.Do(t, os.WriteFile(other, nil, 0o600))
		if found, err := finder.findBy(time.Time{}, nil, dirs, other); found != "" || err != nil {
			t.Errorf("a disk with no overlay has %q, %v", found, err)
		}
		finder.listedAt = finder.listedAt.Add(-2 * overlayListLifetime)
	}
}

// Bug 2114.
func TestAListOfOverlaysHidesNoNewerOne(t *testing.T) {
	base, overlay, dirs := baseWithDistantOverlay(t)
	header := must.Get(os.ReadFile(overlay))
	must.Do(t, os.Rename(overlay, overlay+".other"))
	must.Do(t, os.Truncate(overlay+".other", 0))
	var finder OverlayFinder
	must.Do(t, finder.listAgain(nil, dirs))
	must.Do(t, os.WriteFile(overlay, header, 0o600))
	if found, err := finder.findBy(time.Time{}, nil, dirs, base); found != overlay || err != nil {
		t.Errorf("the search gives %q, %v", found, err)
	}
}

// Bug 2114. A link to itself stands for a share that answers with errors.
func TestADirectoryThatCannotBeReadMayHoldAnOverlay(t *testing.T) {
	base, _, _ := baseWithDistantOverlay(t)
	broken := filepath.Join(t.TempDir(), "broken")
	must.Do(t, os.Symlink(broken, broken))
	for dir, fails := range map[string]bool{broken: true, broken + ".missing": false} {
		if found, err := new(OverlayFinder).Find(nil, guestfile.Dirs{dir}, base); found != "" || (err != nil) != fails {
			t.Errorf("the search of %s gives %q, %v", dir, found, err)
		}
	}
}
