package scenario

import (
	"fmt"
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/strict"
)

func share(into *float64) strict.Reader { return strict.Number(into, 0, 1) }

func size(into *fleet.Bytes) strict.Reader { return strict.Scalar(into, positive(fleet.ParseBytes)) }

func rate(into *fleet.Rate) strict.Reader { return strict.Scalar(into, fleet.ParseRate) }

func linkRate(into *fleet.Rate) strict.Reader { return strict.Scalar(into, positive(fleet.ParseRate)) }

func duration(into *time.Duration) strict.Reader { return strict.Scalar(into, parseDuration) }

func period(into *time.Duration) strict.Reader { return strict.Scalar(into, positive(parseDuration)) }

func seed(into *uint64) strict.Reader { return strict.Number(into, 0, math.MaxUint64) }

func parseDuration(s string) (time.Duration, error) {
	d, err := time.ParseDuration(s)
	if err != nil || d < 0 || d > fleet.Forever {
		return 0, fmt.Errorf("%q is not a time; write it like 50ms, 2s or 20m", s)
	}
	return d, nil
}

func positive[T ~int64 | ~float64](parse func(string) (T, error)) func(string) (T, error) {
	return func(s string) (T, error) {
		v, err := parse(s)
		if err == nil && v <= 0 {
			err = fmt.Errorf("%q must be more than zero", s)
		}
		return v, err
	}
}
