package fleet

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// PageSize is the unit in which memory is tracked and copied.
const PageSize = 4096

// Bytes is an amount of memory.
type Bytes int64

const (
	KiB Bytes = 1 << 10
	MiB Bytes = 1 << 20
	GiB Bytes = 1 << 30
	TiB Bytes = 1 << 40
)

// Rate is a speed, in bytes a second.
type Rate float64

const (
	MBps Rate = 1e6
	Mbit Rate = 1e6 / 8
	Gbit Rate = 1e9 / 8
)

var (
	sizeUnits = map[string]float64{"KiB": float64(KiB), "MiB": float64(MiB), "GiB": float64(GiB), "TiB": float64(TiB)}
	rateUnits = map[string]float64{"kB/s": 1e3, "MB/s": float64(MBps), "GB/s": 1e9, "Mbit": float64(Mbit), "Gbit": float64(Gbit)}
)

// ParseBytes reads a size such as 256MiB or 1.5GiB.
func ParseBytes(s string) (Bytes, error) {
	n, ok := parseQuantity(s, sizeUnits)
	if !ok {
		return 0, fmt.Errorf("%q is not a size; write it like 256MiB or 2GiB", s)
	}
	return Bytes(n), nil
}

// ParseRate reads a rate such as 900MB/s or 10Gbit.
func ParseRate(s string) (Rate, error) {
	n, ok := parseQuantity(s, rateUnits)
	if !ok {
		return 0, fmt.Errorf("%q is not a rate; write it like 900MB/s or 10Gbit", s)
	}
	return Rate(n), nil
}

func parseQuantity(s string, units map[string]float64) (float64, bool) {
	for name, unit := range units { // any order
		if number, ok := strings.CutSuffix(s, name); ok {
			n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
			return n * unit, err == nil && n >= 0 && n*unit < math.MaxInt64
		}
	}
	return 0, s == "0"
}

// String rounds b for people to read.
func (b Bytes) String() string {
	switch {
	case b >= TiB:
		return tenths(float64(b)/float64(TiB)) + "TiB"
	case b >= GiB:
		return tenths(float64(b)/float64(GiB)) + "GiB"
	case b >= MiB:
		return tenths(float64(b)/float64(MiB)) + "MiB"
	}
	return tenths(float64(b)/float64(KiB)) + "KiB"
}

// String rounds r for people to read, as a rate of writing or copying.
func (r Rate) String() string {
	if r >= 100*MBps {
		return fmt.Sprintf("%.0fMB/s", r/MBps)
	}
	return tenths(float64(r/MBps)) + "MB/s"
}

// Bits rounds r for people to read, as the rate of a link.
func (r Rate) Bits() string {
	if r >= Gbit {
		return tenths(float64(r/Gbit)) + "Gbit"
	}
	return tenths(float64(r/Mbit)) + "Mbit"
}

func tenths(n float64) string {
	return strconv.FormatFloat(math.Round(n*10)/10, 'f', -1, 64)
}

// Forever stands for a time that never ends. Thousands of them can be added
// without overflow.
const Forever = 1000 * time.Hour

// Time is how long b takes at rate r, or Forever if that is less.
func (r Rate) Time(b Bytes) time.Duration {
	if b <= 0 {
		return 0
	}
	if r <= 0 {
		return Forever
	}
	return time.Duration(min(float64(b)/float64(r)*float64(time.Second), float64(Forever)))
}

// In is how much passes in d at rate r.
func (r Rate) In(d time.Duration) Bytes { return Bytes(float64(r) * d.Seconds()) }

// Per is the rate at which b passes in d.
func (b Bytes) Per(d time.Duration) Rate {
	if d <= 0 {
		return 0
	}
	return Rate(float64(b) / d.Seconds())
}

// ClockSteps is how far the wall clock has been stepped between two readings of time.Now. It is
// zero if either has no monotonic reading. Less than half a second is taken for a slow reading.
func ClockSteps(from, to time.Time) time.Duration {
	if steps := to.Round(0).Sub(from.Round(0)) - to.Sub(from); steps.Abs() > time.Second/2 {
		return steps
	}
	return 0
}
