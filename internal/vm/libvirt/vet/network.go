package vet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
)

// This file is what a definition can name that is no file: servers, which QEMU reaches from this host's own
// address and with its keys, and libvirt's secrets. None passes unless the operator has listed it.

func (c *checker) need(entry, what string) error {
	if slices.Contains(c.Allowed, entry) {
		return nil
	}
	return curableError{errors.New(what), []string{entry}}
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
	var unlisted curableError
	for _, server := range servers {
		url := fmt.Sprintf("%s://%s/%s", source.get("protocol"), server, name)
		covers := func(entry string) bool {
			entry = strings.TrimSuffix(entry, "/")
			return strings.Contains(entry, "://") && strings.HasPrefix(url+"/", entry+"/")
		}
		if !slices.ContainsFunc(c.Allowed, covers) {
			pool, _, _ := strings.Cut(name, "/")
			unlisted.error = cmp.Or(unlisted.error, fmt.Errorf("is %.200q, on storage that the operator has not listed", url))
			unlisted.entries = append(unlisted.entries, strings.TrimSuffix(url, name)+pool)
		}
	}
	if unlisted.error != nil {
		return unlisted
	}
	return nil
}

// secrets checks those that any element names, by UUID or by use.
func (c *checker) secrets(e *element, kind string) error {
	for _, a := range e.attributes {
		if a.name == "secret" || e.name == "secret" && a.name != "type" {
			if err := c.secret(a.value, kind == "devices/disk/encryption/secret" || kind == "devices/disk/source/encryption/secret"); err != nil {
				return err
			}
		}
	}
	return nil
}

// secret lets one entry stand for the keys of all volumes. It leaves out those of this host's other
// domains, which the source may not know, and would otherwise get their disks decrypted with.
func (c *checker) secret(name string, decrypts bool) error {
	unlisted := c.need(mayuse.Secret+name, "uses one of this host's secrets")
	if unlisted == nil || !decrypts {
		return unlisted
	}
	switch spare, err := c.host.IsSpareVolumeKey(name, c.domain.child("uuid").text); {
	case err != nil:
		return cannotCheck(err)
	case !spare:
		return c.need(mayuse.Secret+name, "uses a secret of this host's that another domain has, or that is no volume's key")
	}
	return c.need(mayuse.VolumeSecrets, "uses the key of an encrypted volume")
}

// header keeps an image from naming a server, which the check of QEMU's open files would not see.
func (c *checker) header(layer *element, path, format string) error {
	switch {
	case format == "" || format == "raw" || isEmptyDrive(layer.child("source")):
		return nil
	case path == "" || format != "qcow2":
		return c.need(mayuse.UnreadHeaders, "does not say which backing file or other parts its image has, and Ferry cannot read that")
	case !c.running:
		return nil
	}
	name, err := c.host.DataFile(path)
	if err != nil {
		return cannotCheck(err)
	}
	if first, _, _ := strings.Cut(name, "/"); strings.Contains(first, ":") {
		return c.need(mayuse.UnreadHeaders, fmt.Sprintf("keeps its data at %.200q, which is no file", name))
	}
	return nil
}

func isEmptyDrive(source *element) bool {
	return source.get("file")+source.get("dev")+source.get("pool")+source.get("protocol") == ""
}
