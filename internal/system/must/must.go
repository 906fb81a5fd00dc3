// Package must ends a test at an error that it does not expect. Only tests import it.
package must

import "testing"

// Do fails the test if there is an error.
func Do(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Work is Do where the test is not at hand, so it panics.
func Work(err error) {
	if err != nil {
		panic(err)
	}
}

// Get is Work for a call that also returns a value.
func Get[T any](value T, err error) T {
	Work(err)
	return value
}
