package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// This file looks after the file of UEFI variables that an arriving domain is about to write.
//
// QEMU's stream carries the variables, but the destination's QEMU writes them only when the guest runs. A
// paused guest may never run there, and a domain whose local disks have arrived cannot go back if that QEMU dies
// first. So their offers have the variables too.

// maxVariables leaves room in an offer for the definitions. OVMF's largest file has 528 KiB.
const maxVariables = fleet.MiB

// addVariables does nothing unless the domain has UEFI variables on this host's own drives.
func (c *Conn) addVariables(offer *Offer, live *Definition) (err error) {
	if offer.VariablesPath, _, err = c.localVariables(live); offer.VariablesPath != "" {
		offer.Variables, err = os.ReadFile(offer.VariablesPath)
	}
	if fleet.Bytes(len(offer.Variables)) > maxVariables {
		return fmt.Errorf("the domain is paused or has local disks, and has over %v of UEFI variables; shut it down to move it", maxVariables)
	}
	return err
}

// localVariables returns a path that this process can open, or an empty one, and who must own the file.
func (c *Conn) localVariables(d *Definition) (string, User, error) {
	if d.variablesFile() == "" {
		return "", User{}, nil
	}
	user, err := c.QEMUUser()
	root, errRoot := c.daemon.root()
	if err := cmp.Or(err, errRoot); err != nil {
		return "", user, err
	}
	if shared, err := user.isShared(root + filepath.Dir(d.variablesFile())); shared || err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", user, err
	}
	return root + d.variablesFile(), user, nil
}

// CheckVariables fails if the guest has changed its UEFI variables since the offer. Call it once the guest is paused.
func (o Offer) CheckVariables() error {
	if o.VariablesPath != "" && !holds(o.VariablesPath, o.Variables) {
		return errors.New("the guest has changed its UEFI variables during its move")
	}
	return nil
}

// takeVariables is for an offer that has passed every check. It returns once the file is durable.
func (c *Conn) takeVariables(offer Offer, running *Definition) error {
	if len(offer.Variables) == 0 || slices.ContainsFunc(offer.Copied, func(f LocalFile) bool { return f.Path == filepath.Clean(running.variablesFile()) }) {
		return nil
	}
	path, user, err := c.localVariables(running)
	if path == "" {
		return err
	}
	return user.writeStateFile(path, offer.Variables)
}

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
