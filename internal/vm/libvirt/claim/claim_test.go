package claim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func everySubject() (all []Subject) {
	for holding := None; holding <= Overruled; holding++ {
		for record := Unread; record <= Elsewhere; record++ {
			for flags := range 4 {
				all = append(all, Subject{Name: "db", IsItself: flags&1 != 0, Holding: holding, Record: record, HasLeave: flags&2 != 0})
			}
		}
	}
	return all
}

func goes(manner Manner, subjects ...Subject) bool {
	verdict, _ := Decide(manner, subjects)
	return verdict == Go
}

func TestNoStateLetsADomainBootWithoutAClaim(t *testing.T) {
	for _, s := range everySubject() {
		for _, manner := range []Manner{Plain, Special} {
			if !goes(manner, s) {
				continue
			}
			holds := s.Holding == Held || s.Holding == Overruled && s.IsItself
			switch {
			case s.IsItself && (s.Holding == Moving || s.Holding == Unconfirmed):
				t.Errorf("%+v starts, although its claim may have passed", s)
			case s.HasLeave:
			case s.Record == Elsewhere:
				t.Errorf("%+v starts without leave, although it is another host's", s)
			case s.IsItself && s.Holding == Lent:
				t.Errorf("%+v starts without leave, although its claim is lent", s)
			case !holds && s.Record != Absent:
				t.Errorf("%+v starts without a claim", s)
			case !s.IsItself && s.Record != Absent && s.Record != Unread:
				t.Errorf("%+v starts behind the back of a leader that may be booting it", s)
			}
		}
	}
}

func TestOrdinaryStartsNeedNobody(t *testing.T) {
	for _, s := range everySubject() {
		isAtHome := s.IsItself && s.Holding == Held && s.Record != Elsewhere
		isReleased := s.Record == Absent && s.Holding == None
		isSettled := s.Holding != Moving && s.Holding != Unconfirmed
		if (isAtHome || isReleased || s.HasLeave && isSettled) && !goes(Plain, s) || isSettled && !goes(Migrated, s) || !goes(Admitted, s) {
			t.Errorf("%+v is kept back", s)
		}
	}
	if !goes(Plain) {
		t.Error("a domain that Ferry does not manage is kept back")
	}
}

func TestAStartNeedsTheClaimOfEachDomainThatItCopies(t *testing.T) {
	for _, a := range everySubject() {
		for _, b := range everySubject() {
			if goes(Plain, a, b) != (goes(Plain, a) && goes(Plain, b)) {
				t.Fatalf("%+v and %+v are judged otherwise together", a, b)
			}
		}
	}
	if _, names := Decide(Plain, []Subject{{Name: "a"}, {Name: "b", IsItself: true, Holding: Held}, {Name: "c"}}); !slices.Equal(names, []string{"a", "c"}) {
		t.Errorf("the leader is asked for %q", names)
	}
}

func TestACopyOfTheChangedShardsFindsWhatTheIndexDoes(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	someKeys := func() (keys []Key) {
		for range dice.IntN(4) {
			keys = append(keys, KeyOf(fmt.Sprint(dice.IntN(30))))
		}
		return keys
	}
	var index Index
	truth, stored := map[string][]Key{}, map[string][]byte{}
	for range 500 {
		name := fmt.Sprint("vm", dice.IntN(10))
		truth[name] = someKeys()
		for _, shard := range index.Set(name, truth[name]) {
			stored[shard] = index.Shard(shard)
		}
		var copied Index
		for _, text := range stored {
			must.Do(t, copied.AddShard(text))
		}
		var want []string
		wanted := someKeys()
		for i := range 10 {
			if name := fmt.Sprint("vm", i); Overlap(truth[name], wanted) {
				want = append(want, name)
			}
		}
		if got := copied.Find(wanted); !slices.Equal(got, want) || !slices.Equal(index.Find(wanted), want) {
			t.Fatalf("the copy finds %q, and not %q", got, want)
		}
	}
}
