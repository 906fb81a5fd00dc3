package libvirt

import "os"

// This file tells a domain that its manager is deleting from one that is meant to be transient.
//
// A running domain that is undefined becomes transient. If it ends with no further change, it has been deleted.
// A manager that only wants it transient, as for a block copy, goes on to change it, or keeps its firmware's state.

const undefinedSuffix = ".undefined"

// NoteUndefined says whether the domain's last change has undefined it. The note needs no room, and ends when the host loses power.
func (a Adoptions) NoteUndefined(id string, undefined bool) {
	if path := a.confirmed.path(id + undefinedSuffix); undefined {
		_ = os.WriteFile(path, nil, 0o600) // without the note, the domain counts as transient
	} else if a.confirmed != "" {
		_ = os.Remove(path) // seldom there
	}
}

// WasLastUndefined returns what NoteUndefined was last given.
func (a Adoptions) WasLastUndefined(id string) bool {
	_, err := os.Stat(a.confirmed.path(id + undefinedSuffix))
	return err == nil
}
