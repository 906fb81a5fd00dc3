package allowance

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const ms = time.Millisecond

func TestAHostLearnsFromSeveralMovesAndForgets(t *testing.T) {
	var book Book
	now := time.Unix(0, 0)
	for i, step := range []struct{ measured, want time.Duration }{
		{900 * ms, 0}, {30 * ms, 0}, {32 * ms, 32 * ms}, {0, 32 * ms}, {40 * ms, 40 * ms}, {31 * ms, 40 * ms},
	} {
		book.Note("db", Allowance{WarmUp: step.measured}, now)
		if got := book.All(now)["db"]; got != (Allowance{WarmUp: step.want}) {
			t.Errorf("after move %d: got %v, want %v", i, got, step.want)
		}
	}
	for range samplesKept {
		book.Note("db", Allowance{WarmUp: ms}, now)
	}
	if got := book.All(now)["db"].WarmUp; got != ms || len(book.All(now.Add(lifetime+1))) > 0 {
		t.Errorf("old moves still count: %v", got)
	}
	for i := range 3 * MaxKinds {
		book.Note(Kind(fmt.Sprint(i)), Allowance{Devices: ms}, now)
	}
	if len(book.kinds) != MaxKinds {
		t.Errorf("the book has %d kinds", len(book.kinds))
	}
}

func TestOneHostCannotRaiseAnAllowance(t *testing.T) {
	liar, honest := Allowance{time.Hour, time.Hour}, Allowance{Devices: 5 * ms}
	for _, test := range []struct {
		hosts []Allowance
		want  Allowance
	}{
		{[]Allowance{liar}, Allowance{}},
		{[]Allowance{liar, honest}, honest},
		{[]Allowance{{7 * ms, 40 * ms}, liar, honest}, Allowance{7 * ms, 40 * ms}},
	} {
		if got := Agree(test.hosts); got != test.want {
			t.Errorf("%v agree on %v, want %v", test.hosts, got, test.want)
		}
	}
}

func TestWhichGuestsAreOfOneKind(t *testing.T) {
	db := fleet.Spec{Name: "db", Tenant: "acme", Memory: 4 * fleet.GiB, Hypervisor: fleet.QEMU, Guest: fleet.Guest{CPUs: 2, Disk: "/db.img"}}
	for story, test := range map[string]struct {
		edit func(*fleet.Spec)
		same bool
	}{
		"another name and image": {func(s *fleet.Spec) { s.Name = "web"; s.Guest.Disk = "/web.img" }, true},
		"a little less memory":   {func(s *fleet.Spec) { s.Memory = 3 * fleet.GiB }, true},
		"much more memory":       {func(s *fleet.Spec) { s.Memory = 32 * fleet.GiB }, false},
		"another tenant":         {func(s *fleet.Spec) { s.Tenant = "shop" }, false},
		"more vCPUs":             {func(s *fleet.Spec) { s.Guest.CPUs = 16 }, false},
		"another format":         {func(s *fleet.Spec) { s.Guest.Disk = "/db.qcow2" }, false},
	} {
		other := db
		test.edit(&other)
		if same := KindOf(other) == KindOf(db); same != test.same {
			t.Errorf("%s: the same kind: %v", story, same)
		}
	}
}
