package libvirt

import (
	"errors"
	"os"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file remembers the definition of an adopted domain that is transient, which libvirt forgets when the domain ends.

const transientSuffix = ".xml"

// KeepTransient notes a domain's definition. An empty one removes the note.
func (a Adoptions) KeepTransient(id, definition string) error {
	switch kept, err := a.Transient(id); {
	case err != nil || kept == definition:
		return err
	case definition == "":
		return a.adopted.Remove(id + transientSuffix)
	}
	return durable.WriteFile(a.adopted.path(id+transientSuffix), []byte(definition))
}

// Transient returns what KeepTransient was last given.
func (a Adoptions) Transient(id string) (string, error) {
	text, err := os.ReadFile(a.adopted.path(id + transientSuffix))
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}
