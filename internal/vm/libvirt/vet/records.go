package vet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// This file checks libvirt's records of snapshots and checkpoints. A revert boots the definition in a
// snapshot's record, and a deletion merges and removes the files that it names.

// Snapshot checks a record of the domain with that name and UUID, and writes it anew. edit may change
// each definition in it, once that has passed.
func (r Rules) Snapshot(host Host, name, uuid, text string, edit func(definition string) (string, error)) (string, error) {
	record, err := parseRecord(text, "domainsnapshot", "state", "memory", "disks", "revertDisks", "domain", "inactiveDomain", "cookie")
	if err != nil {
		return "", err
	}
	// The other parts are checked as those of a definition would be.
	identity := []*element{{name: "name", text: name}, {name: "uuid", text: uuid}}
	devices, others := &element{name: "devices"}, &element{name: "domain", children: identity}
	for i, part := range record.children {
		switch part.name {
		case "memory":
			if file := part.get("file"); file != "" {
				err = r.Disk(host, file, false)
			}
		case "disks", "revertDisks":
			devices.children = append(devices.children, part.children...)
		case "cookie":
			others.children = append(others.children, slices.DeleteFunc(slices.Clone(part.children), func(e *element) bool { return e.name == "slirpHelper" })...)
		case "domain", "inactiveDomain":
			record.children[i], err = r.definitionIn(host, part, name, uuid, edit)
		}
		if err != nil {
			return "", err
		}
	}
	others.children = append(others.children, devices)
	_, err = r.Persistent(host, others.String())
	return record.String(), err
}

func (r Rules) definitionIn(host Host, part *element, name, uuid string, edit func(string) (string, error)) (*element, error) {
	theirName, theirUUID := part.child("name"), part.child("uuid")
	if theirName == nil || theirUUID == nil || theirUUID.text != uuid {
		return nil, errors.New("the definition is that of another domain")
	}
	*theirName = element{name: "name", text: name} // libvirt leaves the old one when it renames a domain
	definition := *part
	definition.name = "domain"
	text, err := r.Persistent(host, definition.String())
	if err == nil {
		text, err = edit(text)
	}
	if err != nil {
		return nil, err
	}
	edited, err := parse(text)
	if err == nil {
		edited.name = part.name
	}
	return edited, err
}

// Checkpoint checks a record that has no definition, and writes it anew. It names only bitmaps.
func Checkpoint(text string) (string, error) {
	record, err := parseRecord(text, "domaincheckpoint", "disks")
	if err != nil {
		return "", err
	}
	return record.String(), nil
}

// parseRecord takes the parts that a record may have besides those of every kind.
func parseRecord(text, kind string, parts ...string) (*element, error) {
	record, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("read a <%s>: %w", kind, err)
	}
	name := cmp.Or(record.child("name"), new(element)) // of which libvirt makes a file's
	if record.name != kind || len(record.attributes) > 0 || name.text == "" || len(name.children) > 0 || strings.Contains(name.text, "/") {
		return nil, fmt.Errorf("the record is not a <%s> with a plain name", kind)
	}
	for _, part := range record.children {
		if !slices.Contains(parts, part.name) && !slices.Contains([]string{"name", "description", "parent", "creationTime"}, part.name) {
			return nil, fmt.Errorf("the <%s> %.60q has the part %.60q, which another host may not send", kind, name.text, part.name)
		}
	}
	if err := record.checkSingle(); err != nil {
		return nil, fmt.Errorf("the <%s> %.60q %w", kind, name.text, err)
	}
	return record, nil
}

func (e *element) String() string {
	var out strings.Builder
	e.write(&out)
	return out.String()
}
