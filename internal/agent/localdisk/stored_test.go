package localdisk

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
)

// recordedDir is where the hosts of testdata/record.sh had their disks.
const recordedDir = "/var/tmp/ferry-stored/lab/nodes/local"

// unpack gives the machine the files of one host of an archive, and fails unless its next agent
// reads every field of each note and label.
func (m *machine) unpack(archive, host string) {
	must.Do(m.t, exec.Command("tar", "--extract", "--no-same-owner", "--no-same-permissions", "--touch", "--strip-components=1",
		"--file", archive, "--directory", m.Dir, host).Run())
	var notes [][]byte
	for _, path := range must.Get(filepath.Glob(m.at("notes/*"))) {
		note := bytes.ReplaceAll(must.Get(os.ReadFile(path)), []byte(recordedDir), []byte(m.Dir))
		must.Do(m.t, os.WriteFile(path, note, 0o600))
		notes = append(notes, note)
	}
	m.stop()
	m.startAgent()
	for _, note := range notes {
		known, _ := m.Find(parseObject(m.t, note)["id"].(string))
		wantSameJSON(m.t, known.Set, note)
		label, _, _ := bytes.Cut(must.Get(os.ReadFile(known.labelPath())), []byte{0})
		wantSameJSON(m.t, sector{known.ID, known.Label}, label)
	}
}

func parseObject(t *testing.T, text []byte) (object map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	must.Do(t, decoder.Decode(&object))
	return object
}

func wantSameJSON(t *testing.T, read any, stored []byte) {
	t.Helper()
	if now := must.Get(json.Marshal(read)); !reflect.DeepEqual(parseObject(t, now), parseObject(t, stored)) {
		t.Fatalf("the release stored\n%s\nand this code reads\n%s", stored, now)
	}
}

func TestTheLabelsOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"8d6a4501", "a5fe861a", "29194079"} {
		t.Run(commit, func(t *testing.T) { openLabels(t, "testdata/"+commit+".tar.gz") })
	}
}

func openLabels(t *testing.T, archive string) {
	t.Parallel()
	home, away := newMachines(t)
	home.unpack(archive, "r0h0")
	away.unpack(archive, "r1h0")
	if len(home.Known()) != 2 || len(away.Known()) != 2 {
		t.Fatalf("each host must know a guest's disk and a domain's, and they know %v and %v", home.Known(), away.Known())
	}
	for _, live := range away.Known() {
		name := filepath.Base(live.Files[0].Path)
		spare, _ := home.Find(live.ID)
		if live.Label.State != handover.DiskLive || spare.Label.State != handover.DiskSpare {
			t.Fatalf("%s is %v where it went, and %v where it was", name, live.Label, spare.Label)
		}
		if !mayExist(away.at(name)) || len(spare.hidden()) != 1 {
			t.Fatalf("%s or its spare is not where the release has put it", name)
		}
		if !live.Linked && (CheckMayBoot(away.at(name), live.ID) != nil || CheckMayBoot(home.at(name), live.ID) == nil) {
			t.Errorf("%s must boot where it went, and only there", name)
		}

		old := randomBytes(live.Files[0].Size)
		written := slices.Concat(randomBytes(fleet.PageSize), old[fleet.PageSize:])
		home.write(filepath.Base(spare.Files[0].hiddenPath()), old)
		away.write(name, written)
		home.id, away.id = live.ID, live.ID
		back := away.trip(name)
		must.Do(t, back.run())
		if !bytes.Equal(home.read(name), written) || mayExist(away.at(name)) {
			t.Errorf("%s has not come home whole", name)
		}
		if back.sent > fleet.MiB {
			t.Errorf("the return of %s sent %v, and so made no use of its spare", name, back.sent)
		}
	}
}
