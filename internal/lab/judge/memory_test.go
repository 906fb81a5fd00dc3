package judge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
)

// counterModel says what linearize decides, for a checker that searches.
var counterModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		counter, o := state.(uint64), input.(op)
		if o.write {
			counter++
		}
		return o.to == never || o.value == counter, counter
	},
}

// randomHistory is a true one, with a few answers lost and up to two made wrong.
func randomHistory(random *rand.Rand) []op {
	ops := make([]op, 1+random.IntN(10))
	var counter uint64
	for i := range ops {
		now := int64(100 + 3*i)
		o := op{span: span{now - random.Int64N(8), now + random.Int64N(8)}, write: random.IntN(2) == 0}
		lost := random.IntN(5) == 0
		if o.write && (!lost || random.IntN(2) == 0) {
			counter++
		}
		o.value = counter
		if lost {
			o.to, o.value = never, 0
		}
		ops[i] = o
	}
	for range random.IntN(3) {
		ops[random.IntN(len(ops))].value = random.Uint64N(counter + 2)
	}
	return ops
}

func TestLinearizeAgreesWithPorcupine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	verdicts := map[bool]int{}
	for range 20000 {
		ops := randomHistory(random)
		var history []porcupine.Operation
		for _, o := range ops {
			history = append(history, porcupine.Operation{Input: o, Call: o.from, Return: o.to})
		}
		want := porcupine.CheckOperations(counterModel, history)
		if _, why := linearize(slices.Clone(ops)); (why == "") != want {
			t.Fatalf("porcupine finds linearizable %v, and linearize says %q, of %+v", want, why, ops)
		}
		verdicts[want]++
	}
	if verdicts[true] < 5000 || verdicts[false] < 5000 {
		t.Errorf("the histories are too one-sided to show much: %v", verdicts)
	}
}
