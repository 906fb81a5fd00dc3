package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

// A recorder is a test whose verdict another test reads.
type recorder struct {
	testing.TB
	log     strings.Builder
	failed  bool
	cleanup func()
}

func (r *recorder) Helper()                         {}
func (r *recorder) Failed() bool                    { return r.failed }
func (r *recorder) Cleanup(cleanup func())          { r.cleanup = cleanup }
func (r *recorder) Logf(format string, args ...any) { fmt.Fprintf(&r.log, format, args...) }

func (r *recorder) Errorf(format string, args ...any) {
	r.failed = true
	r.Logf(format, args...)
}

func TestAMarkedTestPassesOnlyIfItFailsForItsReason(t *testing.T) {
	tests := []struct {
		name   string
		body   func(t testing.TB, bug *Mark)
		passes bool
		logs   string
	}{
		{"the bug shows", func(_ testing.TB, bug *Mark) { bug.Errorf("%d copies run", 2) }, true, "KNOWN BUG 7: 2 copies run"},
		{"the bug ends the test", func(t testing.TB, bug *Mark) { bug.Fatal("2 copies run"); t.Errorf("went on") }, true, "KNOWN BUG 7: 2 copies run"},
		{"the bug has gone", func(testing.TB, *Mark) {}, false, "bug 7 did not show"},
		{"another reason", func(_ testing.TB, bug *Mark) { bug.Fatalf("no copy runs") }, false, "that is not bug 7"},
		{"the set-up fails too", func(t testing.TB, bug *Mark) { t.Errorf("no lab"); bug.Error("2 copies run") }, false, "no lab"},
	}
	for _, test := range tests {
		r := &recorder{}
		func() {
			bug := Expect(r, 7, `2 copies`)
			defer bug.End()
			test.body(r, bug)
		}()
		r.cleanup()
		if r.failed == test.passes || !strings.Contains(r.log.String(), test.logs) {
			t.Errorf("%s: failed is %v, and the log says %q", test.name, r.failed, r.log.String())
		}
	}
}

func TestAMarkHidesNoPanic(t *testing.T) {
	defer func() {
		if cause := recover(); cause != "broken" {
			t.Errorf("the panic was %v", cause)
		}
	}()
	defer Expect(&recorder{}, 7, `broken`).End()
	panic("broken")
}
