// Package vet checks the definition of a domain that another host has sent.
//
// libvirt runs as root, and does whatever a definition says: it runs programs, and opens and
// gives away files. So a definition passes only if it has nothing but the elements in listed.go,
// and each path in it leads into a directory that this host has set aside for that use. libvirt
// is then given what this package has written, and never the other host's text.
package vet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Rules are what a host's operator lets arriving domains have.
type Rules struct {
	// GuestDirs may hold their disks, kernels and initrds.
	GuestDirs []string `json:"guest_dirs,omitzero"`

	// Allowed has the entries of package mayuse. Nothing within an element that it names is checked.
	Allowed []string `json:"allowed,omitzero"`

	// Own is a definition that this host's own libvirt has given, and that is to boot here again. It passes, and so do its disks.
	Own string `json:"-"`

	name, uuid string // see For
}

// A Host is where a definition is to run.
type Host interface {
	// Emulator is the program with which libvirt would run such a domain.
	Emulator(domainType, arch string) (string, error)

	// VolumePath finds a volume in one of libvirt's storage pools.
	VolumePath(pool, volume string) (string, error)

	// BackingFile reads the header of a qcow2 image. The Path is empty if that names none.
	BackingFile(image string) (Backing, error)

	// DataFile reads it too. The name is empty if the image holds its own data.
	DataFile(image string) (string, error)

	// Resolve follows the symbolic links in a path.
	Resolve(path string) (string, error)

	// IsShared reports whether a directory is on a file system that several hosts can mount.
	IsShared(dir string) bool

	// HasInterface reports whether a network device has that name.
	HasInterface(name string) bool

	// CarriesGuests reports whether a network device is a guest's own, or a tunnel for tenants.
	CarriesGuests(name string) bool

	// IsSpareVolumeKey reports whether the secret with that UUID or usage, if this host has it, is
	// the key of a volume, and no domain here has it but the one with that UUID.
	IsSpareVolumeKey(secret, domain string) (bool, error)
}

// Running checks the definition with which a domain is to go on running, and writes it anew.
func (r Rules) Running(host Host, text string) (string, error) {
	return (&checker{Rules: r, host: host, running: true}).rewrite(text)
}

// Persistent is Running for the definition with which the domain would next start.
func (r Rules) Persistent(host Host, text string) (string, error) {
	if r.Own != "" && text == r.Own {
		return text, nil
	}
	return (&checker{Rules: r, host: host}).rewrite(text)
}

// A checker goes through one definition.
type checker struct {
	Rules
	host    Host
	running bool
	domain  *element

	refusal refusal
}

func (c *checker) rewrite(text string) (string, error) {
	var err error
	if c.domain, err = parse(text); err != nil {
		return "", fmt.Errorf("read the domain's definition: %w", err)
	}
	if c.domain.name != "domain" || c.domain.get("xmlns") != "" || c.domain.child("name") == nil || c.domain.child("uuid") == nil {
		return "", errors.New("the definition is not that of a domain")
	}
	if err := c.domain.checkSingle("seclabel", "sysinfo"); err != nil {
		return "", fmt.Errorf("the domain's definition %w", err)
	}
	if c.checkChildren(c.domain, ""); len(c.refusal) > 0 {
		return "", c.refusal
	}
	var out strings.Builder
	c.domain.write(&out)
	return out.String(), nil
}

func (c *checker) checkChildren(parent *element, parentPath string) {
	for _, child := range parent.children {
		if len(c.refusal) < maxEntries {
			c.check(child, strings.TrimPrefix(parentPath+"/"+child.name, "/"))
		}
	}
}

// check takes the element's path from <domain>, such as devices/disk/source.
func (c *checker) check(e *element, path string) {
	if path == "metadata" || slices.Contains(c.Allowed, path) {
		return // libvirt only stores metadata
	}
	err := c.checkItself(e, kindOf(path))
	if err == nil {
		c.checkChildren(e, path)
		return
	}
	reason, isCurable := errors.AsType[curableError](err)
	if !isCurable && !errors.As(err, new(hostError)) {
		reason.entries = []string{path}
	}
	c.refusal = c.refusal.with(curableError{fmt.Errorf("the domain's %.100q %w", path, err), reason.entries})
	if isCurable { // a disk on a server may need a secret too
		c.checkChildren(e, path)
	}
}

func (c *checker) checkItself(e *element, kind string) error {
	if !isListed(kind) {
		return errors.New("is not among the parts that another host may send")
	}
	if err := c.secrets(e, kind); err != nil {
		return err
	}
	if rule := elementRules[kind]; rule != nil {
		if err := rule(c, e); err != nil {
			return err
		}
	}
	for _, a := range e.attributes {
		if strings.Contains(a.name, ":") || a.name == "xmlns" {
			return errors.New("has a namespace of its own")
		}
		if err := c.checkValue(kind+"@"+a.name, a.value); err != nil {
			return err
		}
	}
	if valueRules[kind] != nil && kind != "os/nvram" && len(e.children) > 0 {
		return errors.New("has elements within its text") // whose own text libvirt would add
	}
	if e.text == "" {
		return nil
	}
	return c.checkValue(kind, e.text)
}

// checkValue keeps a setting that nobody has thought of, as in a later libvirt, from naming
// a file or adding to QEMU's options.
func (c *checker) checkValue(kind, value string) error {
	if rule := valueRules[kind]; rule != nil {
		return rule(c, value)
	}
	// A path needs no slash: libvirt runs in /, where it finds etc, and vmlinuz.
	if strings.Contains(value, "/") || namesAFile.MatchString(kind) {
		return fmt.Errorf("names %.200q, where another host may name no file", value)
	}
	if numberList.MatchString(value) {
		return nil
	}
	return oneOption(c, value)
}

// oneOption is for a value that libvirt may copy into QEMU's options as it is. A comma ends it there, unless it is doubled.
func oneOption(_ *checker, value string) error {
	if strings.Contains(strings.ReplaceAll(value, ",,", ""), ",") {
		return fmt.Errorf("says %.200q, whose comma could give QEMU another option", value)
	}
	return nil
}
