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
	for one := range bytes.SplitAfterSeq(text, []byte("-----END PRIVATE KEY-----")) {
		if len(bytes.TrimSpace(one)) == 0 {
			continue
		}
		authority, err := ParseAuthority(one)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		former = append(former, authority)
	}
	return former, nil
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
	var text []byte
	for _, a := range all {
		text = append(text, a.Marshal()...)
	}
	return writeFile(dir, FormerAuthoritiesFile, text)
}
