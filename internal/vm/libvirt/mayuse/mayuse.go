// Package mayuse is the language in which an operator says what arriving domains may use.
//
// A list has entries. The fleet has one list, and each agent may add its own. This package reads
// entries, and tells the ordinary ones from those that would hand every host to any other. Package
// vet applies them.
package mayuse

import (
	"encoding/json"
	"fmt"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kballard/go-shellquote"
	"libvirt.org/go/libvirtxml"
)

// A Use begins an entry that allows a path for one purpose. A bare path is for Any.
type Use string

// The uses of a path.
const (
	Any      Use = ""
	Disks    Use = "disks:"     // which covers ReadOnly
	ReadOnly Use = "read-only:" // base images, CDs, kernels and initrds
	Firmware Use = "firmware:"
	Logs     Use = "logs:"
	Sockets  Use = "sockets:"
)

// The entries that are single words, and the beginnings of those that name something of libvirt's.
//
// Each word lets more domains move, and is off until an operator allows it, because a source chooses
// what its domains use. Allow VolumeSecrets for encrypted volumes, although a source can then ask for
// any key that is not in use (journal/what-domains-may-use.md). Allow UnreadHeaders only among hosts
// that you trust, since a header can name any disk (journal/bugs/bug-22-definitions-from-sources.md).
// Allow SharedCPUs if you stack pinned domains on purpose, which then compete for those cores
// (journal/bugs/bug-169-what-a-domain-takes-from-its-host.md).
const (
	VolumeSecrets = "volume-secrets" // the key of any encrypted volume that no other domain of the host has
	UnreadHeaders = "unread-headers" // images whose headers, which can name further disks, Ferry cannot read
	SharedCPUs    = "shared-cpus"    // domains that are pinned to the same CPUs

	Secret = "secret:"
	Pool   = "pool:"
)

// In a path, a component that is one of these stands for the arriving domain's own.
const (
	OwnUUID = "{uuid}"
	OwnName = "{name}"
)

// MaxEntryBytes bounds an entry, and maxListBytes the fleet's list, which a host reads for each domain that arrives.
const MaxEntryBytes, maxListBytes = 255, 24 << 10

// Place returns the path that an entry allows, and for what. The path is empty for any other entry.
func Place(entry string) (Use, string) {
	for _, use := range []Use{Any, Disks, ReadOnly, Firmware, Logs, Sockets} {
		if rest, found := strings.CutPrefix(entry, string(use)); found && path.IsAbs(rest) {
			return use, rest
		}
	}
	return Any, ""
}

var (
	storage = regexp.MustCompile(`^(rbd|iscsi|gluster|nbd)://[^/]*(/.*)?$`)
	named   = regexp.MustCompile(`^(` + Secret + `|` + Pool + `).`)
	element = regexp.MustCompile(`^(qemu:)?(\w+)(/[\w:-]+)*$`)
)

// IsElement reports whether an entry allows an element of a definition, with all that is within it.
func IsElement(entry string) bool {
	parts := element.FindStringSubmatch(entry)
	return parts != nil && (parts[1] != "" || slices.ContainsFunc(reflect.VisibleFields(reflect.TypeFor[libvirtxml.Domain]()), func(field reflect.StructField) bool {
		name, _, _ := strings.Cut(field.Tag.Get("xml"), ",")
		return name == parts[2]
	}))
}

// Check fails unless an entry may be in the fleet's list.
func Check(entry string) error {
	_, place := Place(entry)
	switch {
	case len(entry) > MaxEntryBytes:
		return fmt.Errorf("%.60q... is longer than %d bytes", entry, MaxEntryBytes)
	case !utf8.ValidString(entry) || strings.ContainsFunc(entry, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("%q has a character that cannot be printed", entry)
	case place != "" && place != path.Clean(place):
		return fmt.Errorf("%q is not a plain path; write %q", entry, strings.TrimSuffix(entry, place)+path.Clean(place))
	case place != "", storage.MatchString(entry), named.MatchString(entry), IsElement(entry):
	case !slices.Contains([]string{VolumeSecrets, UnreadHeaders, SharedCPUs}, entry):
		return fmt.Errorf("%q is nothing that a domain could use; give a path such as disks:/srv/images, a URL such as rbd://HOST:PORT/POOL, secret:UUID, or an element such as devices/filesystem", entry)
	}
	return nil
}

// Edit returns a list with some entries added and others removed, in order.
func Edit(list, add, remove []string) ([]string, error) {
	for _, entry := range add {
		if err := Check(entry); err != nil {
			return nil, err
		}
	}
	edited := slices.DeleteFunc(slices.Concat(list, add), func(entry string) bool { return slices.Contains(remove, entry) })
	slices.Sort(edited)
	edited = slices.Compact(edited)
	if text, _ := json.Marshal(edited); len(text) > maxListBytes { // of strings, so it cannot fail
		return nil, fmt.Errorf("the list would have %d bytes, and may have %d; allow a directory or a server in place of the many things in it", len(text), maxListBytes)
	}
	return edited, nil
}

// systemDirs hold what a host itself runs on. Within them, only guestsDirs are meant for guests.
var (
	systemDirs = strings.Fields("bin boot dev efi etc home lib lib32 lib64 libx32 nix opt proc root run sbin snap sys sysroot tmp usr var")
	guestsDirs = strings.Fields("/var/lib/libvirt/images /var/lib/nova/instances /var/lib/nova/mnt /var/lib/one/datastores /var/lib/vz")
	dirsOfUse  = map[Use]string{Logs: "/var/log", Firmware: "/usr/share", ReadOnly: "/usr/share"}
)

// IsOrdinary reports whether Ferry may advise an entry with no warning. The advice rests on what
// hosts have said, and one that has been broken into would ask for /etc, or for QEMU's arguments.
func IsOrdinary(entry string) bool {
	use, place := Place(entry)
	switch {
	case Check(entry) != nil:
		return false
	case place == "":
		return !IsElement(entry) && entry != UnreadHeaders
	case use == Any || strings.Contains(place, "/."):
		return false
	}
	isUnder := func(dir string) bool { return dir != "" && strings.HasPrefix(place+"/", dir+"/") }
	top, _, _ := strings.Cut(place[1:], "/")
	if !slices.Contains(systemDirs, top) {
		return top != "" && top != OwnName
	}
	return slices.ContainsFunc(guestsDirs, isUnder) || isUnder(dirsOfUse[use]) && place != dirsOfUse[use]
}

// Divide sorts entries into the ordinary ones and the others. It leaves out those that fail Check, and repeats.
func Divide(entries []string) (ordinary, risky []string) {
	for _, entry := range slices.Compact(slices.Sorted(slices.Values(entries))) {
		if IsOrdinary(entry) {
			ordinary = append(ordinary, entry)
		} else if Check(entry) == nil {
			risky = append(risky, entry)
		}
	}
	return ordinary, risky
}

// Command returns the command that adds entries to the fleet's list, quoted for a shell. No entry
// that passes Check begins with a dash.
func Command(entries []string) string {
	return shellquote.Join(append([]string{"ferry", "allow"}, entries...)...)
}

// Risk says when an operator may add an entry that is not ordinary.
const Risk = "only if you trust every host with root on the others"
