package libvirt

import (
	"os"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// Bug 2185.
func TestTheNoteOfAMigrationOutlastsABoot(t *testing.T) {
	run := t.TempDir()
	a := AdoptionsOf(Daemon(run+"/libvirt-sock"), MarkersIn(t.TempDir()))
	must.Do(t, a.Add(Marker{Name: "db", UUID: "0a"}))
	must.Do(t, a.NoteMigration("0a"))
	must.Do(t, os.RemoveAll(run))
	if !a.IsLent("0a") || !slices.Equal(a.Migrated(), []string{"0a"}) {
		t.Error("the host has forgotten the migration")
	}
	if must.Do(t, a.EndLoan("0a")); a.IsLent("0a") {
		t.Error("the claim does not come back")
	}
}

// Bug 2186.
func TestOfTwoDomainsThatOpenOneDiskOnlyOneGoesOn(t *testing.T) {
	door, db, rescue := Door(t.TempDir()), Marker{Name: "db", UUID: "0a"}, Marker{Name: "rescue", UUID: "0b"}
	twins := []string{door.BeginOpening(db, []claim.Key{1, 2}), door.BeginOpening(rescue, []claim.Key{2, 3}), door.BeginOpening(Marker{UUID: "0c"}, []claim.Key{3})}
	door.EndAllStarts()
	if twins = append(twins, door.BeginOpening(rescue, []claim.Key{2, 3})); !slices.Equal(twins, []string{"", "db", "", ""}) {
		t.Errorf("the starts have found %q", twins)
	}
}
