package localdisk

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"os"
	"os/user"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// This file says who may use a file or a directory, in the terms of POSIX's access control lists.

// Access is a file's owner, mode and ACLs.
type Access struct {
	Mode uint32 `json:"mode"`
	UID  uint32 `json:"uid"`
	GID  uint32 `json:"gid"`

	// These are the values of accessACL and defaultACL, in hexadecimal.
	ACL        string `json:"acl,omitzero"`
	DefaultACL string `json:"default_acl,omitzero"`
}

// The kernel shows an ACL as an extended attribute: a version, and then the entries in order.
const (
	accessACL, defaultACL = "system.posix_acl_access", "system.posix_acl_default"
	aclVersion            = 2
)

// The tags of the entries.
const (
	tagOwner uint16 = 1 << iota
	tagUser
	tagOwningGroup
	tagGroup
	tagMask
	tagOther
)

type aclEntry struct {
	Tag, Perm uint16
	ID        uint32
}

const maySearch = 1

func accessOf(path string, status *unix.Stat_t) (Access, error) {
	a := Access{Mode: status.Mode & 0o777, UID: status.Uid, GID: status.Gid}
	var errAccess, errDefault error
	a.ACL, errAccess = readACL(path, accessACL)
	if status.Mode&unix.S_IFMT == unix.S_IFDIR {
		a.DefaultACL, errDefault = readACL(path, defaultACL)
	}
	return a, cmp.Or(errAccess, errDefault)
}

func readACL(path, name string) (string, error) {
	size, err := unix.Getxattr(path, name, nil)
	value := make([]byte, max(size, 0))
	if err == nil {
		size, err = unix.Getxattr(path, name, value)
	}
	if err != nil && !lacksAttribute(err) {
		return "", &os.PathError{Op: "read the ACL of", Path: path, Err: err}
	}
	return hex.EncodeToString(value[:min(max(size, 0), len(value))]), nil
}

func lacksAttribute(err error) bool {
	return errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP)
}

// apply gives a file that access, less the bits outside allowed. It replaces any ACL that the file has
// inherited. On a drive without ACLs it gives the widest mode that lets in nobody else.
func (a Access) apply(file *os.File, allowed uint32) error {
	if err := file.Chown(int(a.UID), int(a.GID)); err != nil {
		return err
	}
	for name, text := range map[string]string{accessACL: a.ACL, defaultACL: a.DefaultACL} { // any order
		value, err := hex.DecodeString(text)
		if text == "" {
			err = unix.Fremovexattr(int(file.Fd()), name)
		} else if err == nil {
			err = unix.Fsetxattr(int(file.Fd()), name, value, 0)
		}
		if name == accessACL && text != "" && errors.Is(err, unix.EOPNOTSUPP) {
			a.Mode = a.rights().plainMode(a.GID)
		}
		if err != nil && !lacksAttribute(err) {
			return &os.PathError{Op: "set the ACL of", Path: file.Name(), Err: err}
		}
	}
	return file.Chmod(os.FileMode(a.Mode & allowed))
}

// rights are the permissions that an Access gives, with its mask applied.
type rights struct {
	uid           uint32
	owner, other  uint16
	users, groups map[uint32]uint16 // groups includes the owning one
}

func (a Access) rights() rights {
	group := uint16(a.Mode >> 3 & 7) // or the mask
	r := rights{a.UID, uint16(a.Mode >> 6 & 7), uint16(a.Mode & 7), map[uint32]uint16{}, map[uint32]uint16{}}
	value, _ := hex.DecodeString(a.ACL) // apply reports a bad one
	if len(value) < 4 {
		r.groups[a.GID] = group
		return r
	}
	entries := make([]aclEntry, (len(value)-4)/8)
	_, _ = binary.Decode(value[4:], binary.LittleEndian, entries) // there is room for that many
	for _, e := range entries {
		switch e.Tag {
		case tagUser:
			r.users[e.ID] = e.Perm & group
		case tagOwningGroup:
			r.groups[a.GID] |= e.Perm & group
		case tagGroup:
			r.groups[e.ID] |= e.Perm & group
		}
	}
	return r
}

// A person is a user with all its groups, or stands for any user who has just those groups.
type person struct {
	uid    uint32
	named  bool
	groups []uint32
}

func userOf(uid uint32) person {
	p := person{uid: uid, named: true}
	if found, err := user.LookupId(strconv.Itoa(int(uid))); err == nil { // or else it is in no group
		ids, _ := found.GroupIds() // likewise
		for _, id := range ids {
			if gid, err := strconv.ParseUint(id, 10, 32); err == nil {
				p.groups = append(p.groups, uint32(gid))
			}
		}
	}
	return p
}

// of follows the kernel's check.
func (r rights) of(p person) (perm uint16) {
	if p.named && p.uid == r.uid {
		return r.owner
	}
	if perm, found := r.users[p.uid]; p.named && found {
		return perm
	}
	matched := false
	for _, gid := range p.groups {
		granted, found := r.groups[gid]
		perm, matched = perm|granted, matched || found
	}
	if !matched {
		return r.other
	}
	return perm
}

// everybodyIn lists the people whom some rights tell apart, but for root.
func everybodyIn(all ...rights) []person {
	users, groups := map[uint32]uint16{}, map[uint32]uint16{}
	for _, r := range all {
		users[r.uid] = 0
		maps.Copy(users, r.users)
		maps.Copy(groups, r.groups)
	}
	delete(users, 0)
	people := []person{{}}
	for _, uid := range slices.Sorted(maps.Keys(users)) {
		people = append(people, userOf(uid))
	}
	for _, gid := range slices.Sorted(maps.Keys(groups)) {
		people = append(people, person{groups: []uint32{gid}})
	}
	return people
}

func passes(p person, dirs []rights) bool {
	return !slices.ContainsFunc(dirs, func(dir rights) bool { return dir.of(p)&maySearch == 0 })
}

// behind returns the access that lets nobody but the owner do more in the directories here than a
// allows in the directories there. It is a itself if that does.
func (a Access) behind(there, here []rights) Access {
	file := a.rights()
	people := everybodyIn(slices.Concat(there, here, []rights{file})...)
	gains := func(p person) bool {
		return (!p.named || p.uid != a.UID) && file.of(p) != 0 && passes(p, here) && !passes(p, there)
	}
	if !slices.ContainsFunc(people, gains) {
		return a
	}
	allowed := func(p person) uint16 {
		if !passes(p, there) {
			return 0
		}
		return file.of(p)
	}
	narrow := rights{a.UID, file.owner, allowed(person{}), map[uint32]uint16{}, map[uint32]uint16{a.GID: allowed(person{groups: []uint32{a.GID}})}}
	for _, p := range people {
		if len(p.groups) == 1 && !p.named && allowed(p) != narrow.other {
			narrow.groups[p.groups[0]] = allowed(p)
		}
	}
	for _, p := range people {
		if p.named && p.uid != a.UID && allowed(p) != narrow.of(p) {
			narrow.users[p.uid] = allowed(p)
		}
	}
	return narrow.access(a.GID)
}

func (r rights) access(gid uint32) Access {
	const noID = ^uint32(0)
	entries, mask := []aclEntry{{tagOwner, r.owner, noID}, {tagOwningGroup, r.groups[gid], noID}, {tagOther, r.other, noID}}, r.groups[gid]
	for uid, perm := range r.users { // any order
		entries, mask = append(entries, aclEntry{tagUser, perm, uid}), mask|perm
	}
	for id, perm := range r.groups { // any order
		if id != gid {
			entries, mask = append(entries, aclEntry{tagGroup, perm, id}), mask|perm
		}
	}
	a := Access{UID: r.uid, GID: gid}
	if len(entries) > 3 {
		mask |= r.other // the kernel ignores an ACL whose mask is empty
		entries = append(entries, aclEntry{tagMask, mask, noID})
		slices.SortFunc(entries, func(a, b aclEntry) int { return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.ID, b.ID)) })
		value, _ := binary.Append(binary.LittleEndian.AppendUint32(nil, aclVersion), binary.LittleEndian, entries) // of plain fields, so it cannot fail
		a.ACL = hex.EncodeToString(value)
	}
	a.Mode = uint32(r.owner<<6 | mask<<3 | r.other)
	return a
}

func (r rights) plainMode(gid uint32) uint32 {
	group, other := r.groups[gid], r.other
	for _, perm := range r.users { // any order
		group, other = group&perm, other&perm
	}
	for id, perm := range r.groups { // any order
		if id != gid {
			other &= perm
		}
	}
	return uint32(r.owner<<6 | group<<3 | other)
}
