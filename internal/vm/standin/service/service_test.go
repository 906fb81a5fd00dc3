package service

import (
	"testing"
	"time"
)

func TestOperations(t *testing.T) {
	tests := []struct {
		name string
		op   Op
		want uint64
	}{
		{"a read leaves the register alone", Read, 10},
		{"an add adds", Add, 13},
		{"a write replaces", Write, 3},
	}
	for _, test := range tests {
		if got := (Request{Op: test.op, Value: 3}).Apply(10); got != test.want {
			t.Errorf("%s: got %d, want %d", test.name, got, test.want)
		}
	}
}

func TestMessagesSurviveTheWire(t *testing.T) {
	b := make([]byte, 128)
	request := Request{ID: 1 << 60, Op: Add, Register: Registers - 1, Value: 7}
	request.Put(b)
	if got, err := ParseRequest(b); got != request {
		t.Errorf("got %+v, %v; want %+v", got, err, request)
	}
	reply := Reply{ID: 1 << 60, Value: 7, Done: 8, Due: 9, Stalled: time.Second}
	reply.Put(b)
	if got, err := ParseReply(b); got != reply {
		t.Errorf("got %+v, %v; want %+v", got, err, reply)
	}
	if _, err := ParseRequest(b); err == nil {
		t.Error("a reply passed for a request, so two guests could echo for ever")
	}
}

func FuzzParse(f *testing.F) {
	seed := make([]byte, Size)
	Request{Op: Write, Register: 2}.Put(seed)
	f.Add(seed)
	f.Add(seed[:Size-1])
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := ParseRequest(b); err == nil && r.Register >= Registers {
			t.Errorf("accepted register %d", r.Register)
		}
		if r, err := ParseReply(b); err == nil {
			r.Put(b)
			if again, _ := ParseReply(b); again != r {
				t.Errorf("%+v came back as %+v", r, again)
			}
		}
	})
}
