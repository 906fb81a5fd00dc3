package cli

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A quantity is a flag that takes a number with its unit.
type quantity[T fleet.Bytes | fleet.Rate] struct {
	value *T
	parse func(string) (T, error)
	kind  string
}

func sizeValue(value *fleet.Bytes) quantity[fleet.Bytes] {
	return quantity[fleet.Bytes]{value, fleet.ParseBytes, "size"}
}

func rateValue(value *fleet.Rate) quantity[fleet.Rate] {
	return quantity[fleet.Rate]{value, fleet.ParseRate, "rate"}
}

func (q quantity[T]) Set(text string) (err error) {
	*q.value, err = q.parse(text)
	return err
}

func (q quantity[T]) String() string {
	if *q.value == 0 {
		return ""
	}
	return fmt.Sprint(*q.value)
}

func (q quantity[T]) Type() string { return q.kind }
