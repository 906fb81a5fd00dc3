// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// Only tests import it.
//
// Such a test runs like any other. It reports the bug's symptom through the mark, and all else
// through its own testing.T, so a failure in its set-up is still a failure:
//
//	bug := knownbug.Expect(t, 12, `answered 0 of 3`)
//	defer bug.End()
//	...
//	bug.Errorf("the virtual IP answered %d of 3 pings", answers)
//
// The test passes only if the bug shows, for the stated reason. Once the bug is fixed, the test
// fails until the mark is removed. docs/known-issues.md lists the open bugs.
package knownbug

import (
	"fmt"
	"regexp"
	"sync/atomic"
	"testing"
)

// A Mark stands in for a test where the test checks for a known bug. Its Error and Fatal
// methods expect the bug. All its other methods are the test's own.
type Mark struct {
	testing.TB
	number int
	reason *regexp.Regexp
	shown  atomic.Bool
}

// Expect says that the test must fail because of the bug with this number, with a message that
// matches the regular expression reason. The caller must defer End.
func Expect(t testing.TB, number int, reason string) *Mark {
	t.Helper()
	m := &Mark{TB: t, number: number, reason: regexp.MustCompile(reason)}
	t.Cleanup(func() {
		if !m.shown.Load() && !t.Failed() {
			t.Errorf("bug %d did not show; if it is fixed, remove this test's mark and the bug's row in docs/known-issues.md", number)
		}
	})
	return m
}

// stop unwinds a test from Fatal to End. The testing package can end a test early only by
// failing it or by skipping it.
type stop struct{}

// End is where Fatal and Fatalf return to. Defer it in the test's own goroutine.
func (m *Mark) End() {
	if cause := recover(); cause != nil && cause != (stop{}) {
		panic(cause)
	}
}

// Errorf reports the bug. A message that does not give the stated reason fails the test.
func (m *Mark) Errorf(format string, args ...any) {
	m.Helper()
	message := fmt.Sprintf(format, args...)
	if !m.reason.MatchString(message) {
		m.TB.Errorf("%s\nthat is not bug %d, whose reason is %q", message, m.number, m.reason)
		return
	}
	m.shown.Store(true)
	m.Logf("KNOWN BUG %d: %s", m.number, message)
}

// Error is Errorf without a format.
func (m *Mark) Error(args ...any) {
	m.Helper()
	m.Errorf("%s", fmt.Sprintln(args...))
}

// Fatalf is Errorf, and then ends the test.
func (m *Mark) Fatalf(format string, args ...any) {
	m.Helper()
	m.Errorf(format, args...)
	panic(stop{})
}

// Fatal is Fatalf without a format.
func (m *Mark) Fatal(args ...any) {
	m.Helper()
	m.Fatalf("%s", fmt.Sprintln(args...))
}
