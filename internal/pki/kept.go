package pki

import (
	"errors"
	"net/netip"
	"path/filepath"
)

// A Kept authority comes from a copy of a controller's directory. It passes on the former authorities,
// and trust in all that the controller trusted, since a rotation may have been under way.
type Kept struct {
	present *Authority
	former  []*Authority
	trusted authorities
}

// LoadKept reads such a copy.
func LoadKept(dir string) (Kept, error) {
	present, err := LoadAuthority(dir)
	if err != nil {
		return Kept{}, err
	}
	former, errFormer := LoadFormerAuthorities(dir)
	trusted, errTrusted := readAuthorities(filepath.Join(dir, AuthorityFile))
	return Kept{present, former, trusted}, errors.Join(errFormer, errTrusted)
}

// Issue writes a new identity into dir, for Load.
func (k Kept) Issue(dir string, role Role, name string, addrs ...netip.Addr) error {
	return errors.Join(k.present.Issue(dir, role, name, addrs...), writeFile(dir, AuthorityFile, k.trusted.encode()))
}

// Save writes the authorities, with their keys, into dir.
func (k Kept) Save(dir string) error {
	return SaveWithFormer(dir, k.present.MarshalWithFormer(k.former))
}
