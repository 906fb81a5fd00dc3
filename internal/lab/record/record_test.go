package record

import (
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

var noon = time.Unix(1e9, 0)

func writeLog(t *testing.T, entries ...Entry) (dir string) {
	dir = t.TempDir()
	log := must.Get(Create(dir))
	for _, e := range entries {
		log.Add(e)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	return dir
}

func setupEntries() []Entry {
	return []Entry{
		{Setup: &Setup{Scenario: &scenario.Scenario{Faults: make([]scenario.Fault, 1)}}},
		{Span: &Span{noon, noon.Add(time.Minute)}},
	}
}

// writeHistory has one request answered twice, and one never.
func writeHistory(dir string, at int64) []byte {
	w := must.Get(CreateHistory(dir, Client{Name: "c", VMs: []string{"db-0", "db-1"}}))
	first := w.Sent(at, 1, true)
	w.Sent(at+5, 0, false)
	w.Heard(first, Reply{At: at + 3, Value: 1, Done: 7, Due: 8, Stalled: 9})
	w.Heard(first, Reply{At: at + 20, Value: 2})
	w.Heard(99, Reply{At: at + 30})
	must.Get(0, w.Close())
	return must.Get(os.ReadFile(filepath.Join(dir, clientsDir, "c")))
}

func TestAMachineWhoseClockIsMinutesAhead(t *testing.T) {
	const ahead = 3 * time.Minute
	there, now := noon.Add(ahead), noon.UnixNano()
	far := writeLog(t,
		Entry{Clock: &Clock{ahead, time.Millisecond, there.UnixNano()}},
		Entry{Fault: &Fault{Start: there}},
		Entry{Fault: &Fault{Start: there, End: there.Add(time.Second)}},
		Entry{Clock: &Clock{ahead, 2 * time.Millisecond, there.Add(time.Second).UnixNano()}},
	)
	writeHistory(far, there.UnixNano())
	install := Install{there.UnixNano(), netip.MustParseAddr("10.0.0.1"), 5, [6]byte{2, 5: 9}, netip.Addr{}, 3}
	installs := must.Get(CreateInstalls(far, "i"))
	installs.Add(install)
	must.Get(0, installs.Close())
	must.Get(witness.Create(WitnessDir(far, "r0h0"), "db-0")).Resumed(there)

	run := must.Get(Load(writeLog(t, setupEntries()...), far))
	if run.ClockError != 4*time.Millisecond {
		t.Errorf("clock error %s", run.ClockError)
	}
	if len(run.Faults) != 1 || !run.Faults[0].End.Equal(noon.Add(time.Second)) {
		t.Errorf("faults %+v", run.Faults)
	}
	install.At = now
	if len(run.Installs) != 1 || run.Installs[0] != install {
		t.Errorf("installs %+v", run.Installs)
	}
	if w := run.Witnesses[0]; w.Host != "r0h0" || !w.Runs[0].From.Equal(noon) {
		t.Errorf("witness %+v", w)
	}
	want := History{
		Client:   Client{Name: "c", VMs: []string{"db-0", "db-1"}},
		Requests: []Request{{1, true, now, Reply{now + 3, 1, 7, 8, 9}}, {Sent: now + 5}},
		Repeats:  []Request{{1, true, now, Reply{At: now + 20, Value: 2}}},
		Whole:    true, ClockError: 2 * time.Millisecond,
	}
	if !reflect.DeepEqual(run.Clients, []History{want}) {
		t.Errorf("history %+v, want %+v", run.Clients, want)
	}
}

func TestRecordsThatCannotBeJudged(t *testing.T) {
	tests := []struct {
		want    string
		entries []Entry
	}{
		{"neither the run's setup nor a measurement of its machine's clock", nil},
		{"no folder has the run's setup", []Entry{{Clock: &Clock{}}}},
		{"did not reach its end", setupEntries()[:1]},
		{"a step that is not in the scenario", append(setupEntries(), Entry{Step: &Step{}})},
		{"a fault that is not in the scenario", append(setupEntries(), Entry{Fault: &Fault{Index: 1}})},
	}
	for _, test := range tests {
		if _, err := Load(writeLog(t, test.entries...)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want %q", err, test.want)
		}
	}
}

func TestAHistoryCutShortIsNeverWhole(t *testing.T) {
	whole := writeHistory(t.TempDir(), noon.UnixNano())
	for n := range len(whole) {
		if h, _ := decodeHistory(whole[:n]); h.Whole {
			t.Fatalf("whole after %d of %d bytes", n, len(whole))
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(writeHistory(f.TempDir(), noon.UnixNano()))
	f.Add([]byte(`{"setup":{"scenario":{}}}` + "\n" + `{"links":[{}]}{"fault":{}}`))
	f.Fuzz(func(t *testing.T, b []byte) {
		decodeInstalls(b)
		entries, _ := decodeLog(b)
		var run Run
		for _, e := range entries {
			run.add(e, timeline{})
		}
		_ = run.check()
		h, _ := decodeHistory(b)
		for _, r := range h.Requests {
			if int(r.VM) >= len(h.VMs) {
				t.Fatalf("a request to VM %d of %d", r.VM, len(h.VMs))
			}
		}
	})
}
