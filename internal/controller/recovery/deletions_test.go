package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// A backup has the VMs a, b and c, and the deletion 10. The store has begun again since the deletions of each story.
func TestABackupPutsBackOnlyWhatIsKnownNotToBeDeleted(t *testing.T) {
	deletes := func(vms ...string) func(*State) { return func(s *State) { s.NoteDeletion(vms) } }
	hears := func(last, since int64, vms ...string) func(*State) {
		return func(s *State) { s.noteEarlierDeletions(last, Interim{Since: since, VMs: vms}) }
	}
	var many []string
	for n := range maxInterimVMs {
		many = append(many, fmt.Sprint("vm-", n))
	}
	whole := (*State).Recover
	type story []func(*State)
	for _, test := range []struct {
		name  string
		story story
		want  string
	}{
		{"nothing is deleted", nil, "a b c"},
		{"two VMs are deleted in the interim", story{deletes("a"), deletes("b")}, "c"},
		{"the backup has missed a deletion from a whole ledger", story{whole, deletes("a")}, ""},
		{"the ledger has been whole since", story{deletes("a"), whole}, ""},
		{"a missed deletion is heard of first", story{hears(11, 0), deletes("a")}, ""},
		{"a missed deletion is heard of under a later mark", story{deletes("a"), hears(11, 0)}, ""},
		{"an old deletion is heard of", story{deletes("a"), hears(9, 0)}, "b c"},
		{"another interim is heard of", story{deletes("a"), hears(11, 10, "b")}, "c"},
		{"another interim follows a missed deletion", story{deletes("a"), hears(12, 11, "b")}, ""},
		{"an older controller has dropped the names", story{deletes("a"), func(s *State) { s.Interim = Interim{} }, deletes("b")}, ""},
		{"too many VMs are deleted", story{deletes(many...), deletes("a"), deletes("b")}, ""},
	} {
		s := State{Count: 100, LastDeletion: 10, DeletionBefore: 10}
		for _, step := range test.story {
			step(&s)
		}
		s.Begin("next", false, time.Time{})
		putBack := slices.DeleteFunc([]string{"a", "b", "c"}, func(vm string) bool { return s.MayHaveDeleted(vm, 10) })
		if got := strings.Join(putBack, " "); got != test.want {
			t.Errorf("%s: it puts back %q, want %q", test.name, got, test.want)
		}
	}
}
