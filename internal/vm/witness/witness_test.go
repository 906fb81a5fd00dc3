package witness

import (
	"slices"
	"testing"
	"time"
)

func at(ns int) time.Time { return time.Unix(0, int64(ns)) }

func record(t *testing.T, play func(*Writer)) []Run {
	t.Helper()
	dir := t.TempDir()
	w, err := Create(dir, "db-0")
	if err != nil {
		t.Fatal(err)
	}
	play(w)
	copies, err := ReadDir(dir)
	if err != nil || len(copies) != 1 || copies[0].VM != "db-0" {
		t.Fatalf("read %+v, %v; want one copy of db-0", copies, err)
	}
	return copies[0].Runs
}

func TestRuns(t *testing.T) {
	tests := []struct {
		name string
		play func(*Writer)
		want []Run
	}{
		{"a staged copy never ran", func(*Writer) {}, nil},
		{"a killed copy ran until its last heartbeat",
			func(w *Writer) { w.Resumed(at(1)); w.Beat(at(5)) },
			[]Run{{at(1), at(5), false}}},
		{"an aborted move leaves a gap",
			func(w *Writer) { w.Resumed(at(1)); w.Paused(at(2)); w.Resumed(at(7)) },
			[]Run{{at(1), at(2), true}, {at(7), at(7), false}}},
		{"activity behind a shut gate shows",
			func(w *Writer) { w.Resumed(at(1)); w.Paused(at(2)); w.Beat(at(9)) },
			[]Run{{at(1), at(9), true}}},
	}
	for _, test := range tests {
		if got := record(t, test.play); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestAFullRecordHidesNothing(t *testing.T) {
	runs := record(t, func(w *Writer) {
		for i := 1; i <= 2*maxRuns; i++ {
			w.Resumed(at(10 * i))
			w.Paused(at(10*i + 1))
		}
	})
	if last, want := runs[len(runs)-1], (Run{at(10 * maxRuns), at(20*maxRuns + 1), true}); last != want {
		t.Errorf("the last run is %v, want %v", last, want)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(make([]byte, nameSize-1))
	f.Add(slices.Repeat([]byte{1}, nameSize+entrySize+1))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, _ := parse(data)
		for _, run := range record.Runs {
			if run.To.Before(run.From) {
				t.Errorf("a run ends before it begins: %v", run)
			}
		}
	})
}
