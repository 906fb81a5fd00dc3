package libvirt

import (
	"encoding/json"
	"errors"
	"os"
	"strings"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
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

const recordsSuffix = ".records"

// KeepRecords notes a transient domain's records for its next boot on this host, and removes those of any other.
// The ledger's copy may lack them, and may be from another host.
func (a Adoptions) KeepRecords(id string, p Portable) error {
	if !p.Transient || p.Origin.Records.IsZero() {
		return a.adopted.Remove(id + recordsSuffix)
	}
	if kept, _ := a.KeptRecords(id); kept.areSame(p.Origin.Records) { // after an error, they are written again
		return nil
	}
	text, _ := json.Marshal(p.Origin.Records) // of plain fields, so it cannot fail
	return durable.WriteFile(a.adopted.path(id+recordsSuffix), text)
}

// KeptRecords returns what KeepRecords was last given.
func (a Adoptions) KeptRecords(id string) (Records, error) {
	return readRecords(a.adopted.path(id + recordsSuffix))
}

// withoutScratchOverlays takes a running definition. For each transient disk, that names the overlay
// which libvirt has made for this run, and deletes at its end.
func withoutScratchOverlays(text string) (string, error) {
	const infix = ".TRANSIENT-"
	if !strings.Contains(text, infix) {
		return text, nil
	}
	return vet.Walk(text, func(p vet.Part) {
		base := p.Child("backingStore")
		if path := base.Child("source").Get("file"); p.Child("transient").Exists() && strings.HasPrefix(p.Child("source").Get("file"), path+infix) {
			p.Child("source").Set("file", path)
			p.Child("driver").Set("type", base.Child("format").Get("type"))
			p.Replace("backingStore", base.Child("backingStore"))
		}
	})
}
