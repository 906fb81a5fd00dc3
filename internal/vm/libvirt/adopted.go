package libvirt

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// This file keeps a host that has been away from booting a domain which Ferry has since booted elsewhere.

// Adoptions are the files by which the hook knows Ferry's domains. An adopted domain starts only while
// it is also confirmed, and a confirmation ends when the host loses power.
type Adoptions struct{ adopted, confirmed, deferred Markers }

// AdoptionsOf returns those of one host. The hook knows these paths too.
func AdoptionsOf(d Daemon, m Markers) Adoptions {
	if d == "" || m == "" {
		return Adoptions{}
	}
	beside := func(path, name string) Markers { return Markers(filepath.Join(filepath.Dir(path), name)) }
	// They must last as long as the definitions do, even if the agent loses its data. A daemon
	// with another /run, as in the lab, has an /etc that the agent does not see.
	adopted := beside(definitions, "ferry-adopted")
	if dir := filepath.Dir(string(d)); strings.TrimPrefix(dir, "/var") != "/run/libvirt" && !isSameFile(dir, "/run/libvirt") {
		adopted = beside(string(m), "adopted")
	}
	return Adoptions{adopted, beside(string(d), "ferry-confirmed"), beside(string(d), "ferry-deferred")}
}

// Add adopts and confirms a domain, and returns once that is on the disk.
func (a Adoptions) Add(domain Marker) error {
	if a.adopted == "" {
		return nil
	}
	if err := a.Confirm(domain); err != nil {
		return err
	}
	if old, _ := a.adopted.Read(domain.UUID); old == domain {
		return nil
	}
	return a.adopted.Write(domain)
}

// All returns the adopted domains.
func (a Adoptions) All() []Marker { return a.adopted.All() }

// Find reports false unless the domain is adopted.
func (a Adoptions) Find(id string) (Marker, bool) { return a.adopted.Read(id) }

// IsConfirmed reports whether the hook lets an adopted domain start.
func (a Adoptions) IsConfirmed(id string) bool {
	_, found := a.confirmed.Read(id)
	return found
}

// Confirm lets the domain start until the host next boots.
func (a Adoptions) Confirm(domain Marker) error {
	if a.IsConfirmed(domain.UUID) {
		return nil
	}
	// libvirt may have yet to make its own directory, which QEMU's user must be able to enter.
	if err := os.MkdirAll(filepath.Dir(string(a.confirmed)), 0o755); err != nil {
		return err
	}
	return a.confirmed.Write(domain)
}

// Hold undoes Confirm.
func (a Adoptions) Hold(id string) error { return a.confirmed.Remove(id) }

// TakeDeferred reports whether the hook has refused to start the domain, and forgets that.
func (a Adoptions) TakeDeferred(id string) bool {
	return a.deferred != "" && os.Remove(a.deferred.path(id)) == nil
}

// Remove leaves the domain to libvirt alone.
func (a Adoptions) Remove(id string) error {
	a.TakeDeferred(id)
	return errors.Join(a.adopted.Remove(id), a.Hold(id))
}
