package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// This file looks after the file of UEFI variables that an arriving domain is about to write.

// checkOwnsVariables fails if another domain of this host has the file in which these definitions keep
// their UEFI variables. A name proves nothing, since a domain that is renamed keeps its file.
func (c *Conn) checkOwnsVariables(definitions ...string) error {
	for _, text := range definitions {
		d, err := Parse(text)
		if err != nil || d.variablesFile() == "" { // the domain may be transient, and vetting reports bad XML
			continue
		}
		id, err := uuid.Parse(d.UUID())
		root, errRoot := c.daemon.root()
		if err := cmp.Or(err, errRoot); err != nil {
			return err
		}
		ours := filepath.Clean(d.variablesFile())
		if _, err := os.Lstat(root + ours); errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := c.eachOtherDefinition(virt.UUID(id), func(other *Definition) error {
			if theirs := other.variablesFile(); filepath.Clean(theirs) == ours || guestfile.IsSame(root+theirs, root+ours) {
				return fmt.Errorf("its domain %s keeps its UEFI variables in %s, which %s would overwrite; "+
					"while %[1]s is shut off, rename that file, and name it in virsh edit %[1]s", other.Name(), ours, d.Name())
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
