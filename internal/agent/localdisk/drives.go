package localdisk

import (
	"cmp"
	"crypto/rand"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Drive describes, for the planner, the drive that holds or would hold a set's largest file.
type Drive struct {
	ID    uint64
	Free  fleet.Bytes // with the spares that would make way, and without what other copies have yet to write
	Needs fleet.Bytes
	Has   fleet.Bytes // of the set, as a spare or as read-only files
	Speed
}

// A Speed is a drive's measured rates and flush time. It is zero if the drive could not be
// measured.
type Speed struct {
	Read, Write fleet.Rate
	Flush       time.Duration

	measured time.Time
}

// DriveFor describes the drive for a set. It measures a drive's speed at most once in
// speedLifetime.
func (h *Host) DriveFor(set Set) Drive {
	largest := slices.MaxFunc(set.Files, func(a, b File) int { return cmp.Compare(a.Allocated, b.Allocated) })
	d := Drive{ID: driveOf(largest)}
	d.Free, _ = freeBeside(largest) // CheckRoom reports a failure
	d.Free -= h.promisedOn(d.ID, set)
	for _, other := range h.Known() {
		if other.Label.MayDelete() && other.ID != set.ID {
			d.Free += other.allocatedOn(d.ID)
		}
	}
	for _, f := range set.Files {
		has := f.Allocated
		if f.isLacking() {
			has = min(has, allocated(f.hiddenPath()))
		}
		if d.Has += has; driveOf(f) == d.ID {
			d.Needs += f.Allocated - has
		}
	}
	h.measuring.Lock()
	defer h.measuring.Unlock()
	if time.Since(h.speeds[d.ID].measured) > speedLifetime && h.checkPlace(set, largest) == nil {
		h.speeds[d.ID] = measure(nearestDir(largest.Path))
	}
	d.Free, d.Speed = max(d.Free, 0), h.speeds[d.ID]
	return d
}

// measure times the writing, reading and flushing of a temporary file in dir. It takes the fastest
// of a few flushes, so that one slow flush cannot get a move refused.
func measure(dir string) Speed {
	file, err := os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE|unix.O_DIRECT, 0o600)
	if err != nil {
		return Speed{}
	}
	defer file.Close()
	err = unix.Fallocate(int(file.Fd()), 0, 0, int64(sampleSize))
	rateOf := func(do func([]byte, int64) (int, error), size fleet.Bytes) fleet.Rate {
		buffer := alignedBuffers.Get().(*[]byte)
		defer alignedBuffers.Put(buffer)
		rand.Read(*buffer)
		var starts []int64
		for channel := range int64(channels) {
			starts = append(starts, channel*int64(size)/channels)
		}
		began := time.Now()
		err = cmp.Or(err, wait.Each(starts, func(start int64) (err error) {
			own := alignedBuffers.Get().(*[]byte)
			defer alignedBuffers.Put(own)
			piece := (*own)[:min(copy(*own, *buffer), int(size/channels))]
			for offset := start; offset < start+int64(size)/channels && err == nil; offset += int64(len(piece)) {
				_, err = do(piece, offset)
			}
			return err
		}))
		return min(size.Per(time.Since(began)), fastestCopy)
	}
	s := Speed{Write: rateOf(file.WriteAt, sampleSize), Read: rateOf(file.ReadAt, sampleSize), Flush: stallLimit, measured: time.Now()}
	for range flushSamples {
		rateOf(file.WriteAt, channels*fleet.PageSize)
		began := time.Now()
		err = cmp.Or(err, unix.Fdatasync(int(file.Fd())))
		s.Flush = min(s.Flush, time.Since(began))
	}
	if err != nil {
		return Speed{}
	}
	return s
}
