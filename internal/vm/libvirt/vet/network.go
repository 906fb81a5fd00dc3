package vet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// This file is what a definition can name that is no file: servers, which QEMU reaches from this host's own
// address and with its keys, and libvirt's secrets. None passes unless the operator has listed it.

// unreadHeaders is the entry that allows images whose headers this package cannot read. A header can name further disks.
const unreadHeaders = "unread-headers"

// An unlistedError is cured by one more entry in Rules.Allowed.
type unlistedError struct{ entry, what string }

func (e unlistedError) Error() string { return e.what }

func (c *checker) need(entry, what string) error {
	if slices.Contains(c.Allowed, entry) {
		return nil
	}
	return unlistedError{entry, what}
}

// networkDisk wants every server's URL for the disk to be an entry, or to lie under one.
func (c *checker) networkDisk(source *element) error {
	name := source.get("name")
	if slices.Contains(strings.Split(name, "/"), "..") {
		return fmt.Errorf("names %.200q, which is not a plain name", name)
	}
	var servers []string
	for _, host := range source.children {
		if host.name != "host" {
			continue
		}
		server := strings.TrimSuffix(host.get("name")+":"+host.get("port"), ":")
		if strings.Contains(server, "/") {
			return errors.New("has a slash in the name of a server")
		}
		servers = append(servers, server)
	}
	if len(servers) == 0 {
		servers = []string{""} // those of this host's own configuration
	}
	for _, server := range servers {
		url := fmt.Sprintf("%s://%s/%s", source.get("protocol"), server, name)
		covers := func(entry string) bool {
			entry = strings.TrimSuffix(entry, "/")
			return strings.Contains(entry, "://") && strings.HasPrefix(url+"/", entry+"/")
		}
		if !slices.ContainsFunc(c.Allowed, covers) {
			pool, _, _ := strings.Cut(name, "/")
			return unlistedError{strings.TrimSuffix(url, name) + pool, fmt.Sprintf("is %.200q, on storage that the operator has not listed", url)}
		}
	}
	return nil
}

// secrets checks those that any element names, by UUID or by use.
func (c *checker) secrets(e *element) error {
	for _, a := range e.attributes {
		if a.name == "secret" || e.name == "secret" && a.name != "type" {
			if err := c.need("secret:"+a.value, "uses one of this host's secrets"); err != nil {
				return err
			}
		}
	}
	return nil
}

// header keeps an image from naming a server, which the check of QEMU's open files would not see.
func (c *checker) header(layer *element, path, format string) error {
	switch {
	case format == "" || format == "raw" || isEmptyDrive(layer.child("source")):
		return nil
	case path == "" || format != "qcow2":
		return c.need(unreadHeaders, "does not say which backing file or other parts its image has, and Ferry cannot read that")
	case !c.running:
		return nil
	}
	name, err := c.host.DataFile(path)
	if err != nil {
		return fmt.Errorf("cannot be checked: %w", err)
	}
	if first, _, _ := strings.Cut(name, "/"); strings.Contains(first, ":") {
		return c.need(unreadHeaders, fmt.Sprintf("keeps its data at %.200q, which is no file", name))
	}
	return nil
}

func isEmptyDrive(source *element) bool {
	return source.get("file")+source.get("dev")+source.get("pool")+source.get("protocol") == ""
}
