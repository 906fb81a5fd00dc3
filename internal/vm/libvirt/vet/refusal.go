package vet

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
)

// This file says why a domain is refused, and which entries would let it pass.

// A curableError is lifted by more entries in Rules.Allowed.
type curableError struct {
	error
	entries []string
}

func (e curableError) Unwrap() error { return e.error }

// A hostError is this host's failure to look at something. No entry is the cure for that.
type hostError struct{ error }

func (e hostError) Unwrap() error { return e.error }

func cannotCheck(err error) error { return hostError{fmt.Errorf("cannot be checked: %w", err)} }

// A refusal has a reason for each part of a domain that does not pass.
type refusal []curableError

// These keep an error, and the entries, within what a controller passes on.
const (
	maxReasonsText, maxCommandText = 1800, 400
	maxEntries                     = 64
)

// Error names all that is wrong, and then all the cures.
func (r refusal) Error() string {
	text := r[0].Error()
	for i, next := range r[1:] {
		if len(text)+len(next.Error()) > maxReasonsText {
			text += fmt.Sprintf("; and %d more", len(r)-1-i)
			break
		}
		text += "; " + next.Error()
	}
	ordinary, risky := mayuse.Divide(Wanted(r))
	if len(ordinary) > 0 {
		text += "; to allow that, run " + command(ordinary)
	}
	if len(risky) > 0 {
		text += fmt.Sprintf("; change the domain or, %s, run %s", mayuse.Risk, command(risky))
	}
	return text
}

// command leaves out the entries that do not fit. The next refusal names those.
func command(entries []string) string {
	for len(entries) > 1 && len(mayuse.Command(entries)) > maxCommandText {
		entries = entries[:len(entries)-1]
	}
	return "`" + mayuse.Command(entries) + "`"
}

func (r refusal) Unwrap() (reasons []error) {
	for _, reason := range r {
		reasons = append(reasons, reason)
	}
	return reasons
}

// with adds a reason, unless the cures of the others cover it.
func (r refusal) with(reason curableError) refusal {
	wanted := Wanted(r)
	isNew := func(entry string) bool { return !slices.Contains(wanted, entry) }
	isSame := func(known curableError) bool { return known.Error() == reason.Error() }
	if len(reason.entries) > 0 && !slices.ContainsFunc(reason.entries, isNew) || slices.ContainsFunc(r, isSame) {
		return r
	}
	return append(r, reason)
}

// reasonsIn finds those of every refusal that an error wraps.
func reasonsIn(err error) (reasons refusal) {
	switch err := err.(type) {
	case refusal:
		return err
	case interface{ Unwrap() []error }:
		for _, one := range err.Unwrap() {
			reasons = append(reasons, reasonsIn(one)...)
		}
		return reasons
	case nil:
		return nil
	}
	return reasonsIn(errors.Unwrap(err))
}

// Wanted returns the entries that would lift the refusals in an error.
func Wanted(err error) (entries []string) {
	for _, reason := range reasonsIn(err) {
		for _, entry := range reason.entries {
			if len(entries) < maxEntries && mayuse.Check(entry) == nil && !slices.Contains(entries, entry) {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

// maxSuppositions bounds how many refusals may hide behind each other, as a base image's does behind its overlay's.
const maxSuppositions = 8

// Suppose finds all that keeps a domain from passing check, which must start nothing. Whenever check wants
// entries, Suppose calls it again as if they were allowed. It returns the refusals that those
// entries would lift, and the error that would be left.
//
// It supposes no path of the host's own, since check looks at the files that pass.
func (r Rules) Suppose(check func(Rules) error) (lifted, left error) {
	var passed refusal
	isRisky := func(entry string) bool {
		return !mayuse.IsOrdinary(entry) && !mayuse.IsElement(entry) && entry != mayuse.UnreadHeaders
	}
	isNew := func(entry string) bool { return !slices.Contains(r.Allowed, entry) }
	for round := 0; ; round++ {
		left = check(r)
		before := len(r.Allowed)
		for _, reason := range reasonsIn(left) {
			if round < maxSuppositions && slices.ContainsFunc(reason.entries, isNew) && !slices.ContainsFunc(reason.entries, isRisky) {
				passed, r = passed.with(reason), r.With(reason.entries)
			}
		}
		if len(r.Allowed) > before {
			continue
		}
		if len(passed) == 0 {
			return nil, left
		}
		return passed, left
	}
}
