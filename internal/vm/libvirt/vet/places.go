package vet

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
)

// This file turns the operator's entries into one domain's paths, and a path into the entry for it.

// With returns the rules with more entries.
func (r Rules) With(entries []string) Rules {
	r.Allowed = slices.Concat(r.Allowed, entries)
	return r
}

// For returns the rules for one domain. Its name and UUID must be the ledger's, and not only its definition's.
func (r Rules) For(name, uuid string) Rules {
	r.name, r.uuid = name, uuid
	return r
}

var plainComponent = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]*$`)

// Places lists the paths that the entries allow for some uses.
func (r Rules) Places(uses ...mayuse.Use) (places []string) {
	for _, entry := range r.Allowed {
		if use, place := mayuse.Place(entry); slices.Contains(uses, use) {
			if place = r.expand(place); place != "" {
				places = append(places, place)
			}
		}
	}
	return places
}

// OwnDirs lists the directories that the entries give to this domain alone.
func (r Rules) OwnDirs() (dirs []string) {
	for _, entry := range r.Allowed {
		if _, place := mayuse.Place(entry); slices.Contains([]string{mayuse.OwnUUID, mayuse.OwnName}, filepath.Base(place)) && r.expand(place) != "" {
			dirs = append(dirs, r.expand(place))
		}
	}
	return dirs
}

// expand is empty if the place is a domain's own, and the rules are for no domain.
func (r Rules) expand(place string) string {
	parts := strings.Split(place, "/")
	for i, part := range parts {
		own, stands := map[string]string{mayuse.OwnUUID: r.uuid, mayuse.OwnName: r.name}[part]
		if stands && !plainComponent.MatchString(own) {
			return ""
		} else if stands {
			parts[i] = own
		}
	}
	return strings.Join(parts, "/")
}

// entryFor returns the entry to advise for a file: the domain's own directory if the file is in one, so that
// the entry serves the next domain too, or else the file's directory. Where that holds the host's own
// files or devices, or the disks of all its guests, the entry names the file alone.
func (r Rules) entryFor(use mayuse.Use, path string) string {
	dir := filepath.Dir(path)
	candidates := []string{dir}
	for placeholder, own := range map[string]string{mayuse.OwnUUID: r.uuid, mayuse.OwnName: r.name} { // any order
		if above, _, found := strings.Cut(dir+"/", "/"+own+"/"); found && own != "" {
			candidates = append(candidates, above+"/"+placeholder)
		}
	}
	slices.Sort(candidates[1:])
	for _, place := range slices.Backward(candidates) {
		if entry := string(use) + place; place != imageDir && mayuse.IsOrdinary(entry) {
			return entry
		}
	}
	return string(use) + path
}

// RefuseCopy gives its cure to a refusal to put the copy of a file at a path.
func (r Rules) RefuseCopy(path string, readOnly bool, reason error) error {
	entry := r.entryFor(useOfImage(readOnly), path)
	if slices.Contains(r.Allowed, entry) {
		return reason
	}
	return refusal{{reason, []string{entry}}}
}

func useOfImage(readOnly bool) mayuse.Use {
	if readOnly {
		return mayuse.ReadOnly
	}
	return mayuse.Disks
}
