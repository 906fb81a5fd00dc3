package libvirt

import (
	"errors"
	"maps"
	"os"
	"strings"
)

// A KeptTPM is the state of a domain's TPM, which libvirt deletes with a domain that it takes to have migrated.
type KeptTPM struct {
	definition string
	state      FirmwareState
}

// IsEmpty is true if the domain has no TPM on this host's own drives.
func (k KeptTPM) IsEmpty() bool { return len(k.state) == 0 }

// KeepTPM reads the state of a domain that cannot run.
func (c *Conn) KeepTPM(definition string) (k KeptTPM, err error) {
	d, err := Parse(definition)
	if err != nil || len(d.xml.Devices.TPMs) == 0 {
		return k, err
	}
	k.definition = definition
	k.state, err = c.firmwareState(d)
	maps.DeleteFunc(k.state, func(path string, _ []byte) bool { return !strings.HasPrefix(path, TPMState(d.UUID())+"/") })
	return k, err
}

// PutBackTPM overwrites no file.
func (c *Conn) PutBackTPM(k KeptTPM) error {
	root, err := c.daemon.root()
	if err != nil {
		return err
	}
	maps.DeleteFunc(k.state, func(path string, _ []byte) bool {
		_, err := os.Lstat(root + path)
		return !errors.Is(err, os.ErrNotExist)
	})
	return c.RestoreFirmware(k.definition, k.state)
}
