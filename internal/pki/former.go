package pki

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// FormerAuthoritiesFile holds the authorities that a controller has signed as before, with their keys. Those
// open older backups, and give the PushKey of a host that has been silent since.
const FormerAuthoritiesFile = "former-authorities.pem"

// LoadFormerAuthorities reads the FormerAuthoritiesFile in dir, if there is one.
func LoadFormerAuthorities(dir string) (former []*Authority, err error) {
	path := filepath.Join(dir, FormerAuthoritiesFile)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if former, err = parseEachAuthority(text); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return former, nil
}

func parseEachAuthority(text []byte) (all []*Authority, err error) {
	for one := range bytes.SplitAfterSeq(text, []byte("-----END PRIVATE KEY-----")) {
		if len(bytes.TrimSpace(one)) == 0 {
			continue
		}
		authority, err := ParseAuthority(one)
		if err != nil {
			return nil, err
		}
		all = append(all, authority)
	}
	return all, nil
}

func marshalEach(all []*Authority) (text []byte) {
	for _, a := range all {
		text = append(text, a.Marshal()...)
	}
	return text
}

// MarshalWithFormer is what a controller that joins is given. ParseAuthority reads it as just a.
func (a *Authority) MarshalWithFormer(former []*Authority) []byte {
	return append(a.Marshal(), marshalEach(former)...)
}

// SaveWithFormer writes what MarshalWithFormer gave into dir. The authorities that dir had become former ones.
func SaveWithFormer(dir string, text []byte) error {
	present, err := ParseAuthority(text)
	if err != nil {
		return err
	}
	former, err := parseEachAuthority(text)
	if err != nil {
		return err
	}
	own, _ := loadEveryAuthority(dir) // a machine may join again because they are damaged
	for _, a := range own {
		if !slices.ContainsFunc(former, func(given *Authority) bool { return given.cert.Equal(a.cert) }) {
			former = append(former, a)
		}
	}
	if len(former) > 1 {
		if err := writeFile(dir, FormerAuthoritiesFile, marshalEach(former[1:])); err != nil {
			return err
		}
	}
	return present.Save(dir)
}

// loadEveryAuthority returns the former authorities in dir, and then the present one.
func loadEveryAuthority(dir string) ([]*Authority, error) {
	present, err := LoadAuthority(dir)
	if err != nil {
		return nil, err
	}
	former, err := LoadFormerAuthorities(dir)
	return append(slices.DeleteFunc(former, func(a *Authority) bool { return a.cert.Equal(present.cert) }), present), err
}

// LoadAuthorityKeys returns the key of the authority in dir, and those of the former ones there.
func LoadAuthorityKeys(dir string) (keys []crypto.PrivateKey, err error) {
	all, err := loadEveryAuthority(dir)
	for _, a := range all {
		keys = append(keys, a.key)
	}
	return keys, err
}

// keepAsFormer adds the authority in dir, if there is one, to the FormerAuthoritiesFile.
func keepAsFormer(dir string) error {
	all, err := loadEveryAuthority(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return writeFile(dir, FormerAuthoritiesFile, marshalEach(all))
}
