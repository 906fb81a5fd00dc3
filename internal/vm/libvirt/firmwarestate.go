package libvirt

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file carries the UEFI variables and the TPM of a domain that is shut off. QEMU carries those of one that runs.

const (
	variablesDir = "/var/lib/libvirt/qemu/nvram"

	// A file of variables is mostly erased flash. OVMF's compresses to under 10 KiB, with Secure Boot's keys.
	maxPackedState = 128 * fleet.KiB
	maxStateFile   = 64 * fleet.MiB
)

// A FirmwareState has the contents of those files, compressed, by their paths.
type FirmwareState map[string][]byte

// stateFiles lists where libvirt keeps them, once the domain has run.
func (d *Definition) stateFiles() (paths []string) {
	if len(d.xml.Devices.TPMs) > 0 {
		paths = []string{TPMState(d.UUID()) + "/tpm2/tpm2-00.permall", TPMState(d.UUID()) + "/tpm1.2/tpm-00.permall"}
	}
	if path := d.variablesFile(); path != "" {
		paths = append(paths, path)
	}
	return paths
}

// variablesFile is nvramPath, or the path that libvirt will choose.
func (d *Definition) variablesFile() string {
	boot := d.xml.OS
	if boot != nil && (boot.NVRam != nil && boot.NVRam.Source == nil || boot.NVRam == nil && boot.Firmware == "efi") {
		return cmp.Or(d.nvramPath(), filepath.Join(variablesDir, d.Name()+"_VARS.fd"))
	}
	return d.nvramPath()
}

// dropTPM is for a domain that runs, whose TPM may change at any time.
func (s FirmwareState) dropTPM(d *Definition) {
	maps.DeleteFunc(s, func(path string, _ []byte) bool { return strings.HasPrefix(path, TPMState(d.UUID())+"/") })
}

// root is that of the daemon's mount namespace, in which its paths hold.
func (d Daemon) root() (string, error) {
	pid, err := os.ReadFile(filepath.Join(d.pidFiles(), "driver.pid"))
	root := "/proc/" + strings.TrimSpace(string(pid)) + "/root"
	if err == nil {
		_, err = os.Stat(root)
	}
	return root, err
}

// firmwareState leaves out a file that is on shared storage.
func (c *Conn) firmwareState(d *Definition) (FirmwareState, error) {
	user, err := c.QEMUUser()
	root, errRoot := c.daemon.root()
	if err := cmp.Or(err, errRoot); err != nil {
		return nil, err
	}
	state, size := FirmwareState{}, 0
	for _, path := range d.stateFiles() {
		if shared, err := user.isShared(root + path); shared || errors.Is(err, os.ErrNotExist) {
			continue
		}
		contents, err := os.ReadFile(root + path)
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, errPack := packer.Write(contents)
		if err := cmp.Or(err, errPack, packer.Close()); err != nil {
			return nil, err
		}
		if state[path], size = packed.Bytes(), size+packed.Len(); fleet.Bytes(size) > maxPackedState {
			return nil, fmt.Errorf("the domain's UEFI variables and TPM take over %v when compressed; move the domain by hand", maxPackedState)
		}
	}
	return state, nil
}

// RefreshFirmware replaces each file of s that this host has.
func (c *Conn) RefreshFirmware(s *ShutOff) error {
	d, err := Parse(s.Definition)
	if err != nil {
		return err
	}
	state, err := c.firmwareState(d)
	if err != nil {
		return err
	}
	if s.Firmware == nil {
		s.Firmware = FirmwareState{}
	}
	maps.Copy(s.Firmware, state)
	return nil
}

// unpack takes a definition that has been vetted, and returns paths that this process can open. It fails if a file could be another domain's.
func (s FirmwareState) unpack(daemon Daemon, d *Definition) (map[string][]byte, error) {
	files := map[string][]byte{}
	for path, packed := range fleet.InOrder(s) {
		root, err := daemon.root()
		if err != nil {
			return nil, err
		}
		var contents []byte
		unpacker, err := gzip.NewReader(bytes.NewReader(packed))
		if err == nil {
			contents, err = io.ReadAll(io.LimitReader(unpacker, int64(maxStateFile)+1))
		}
		isNamedForDomain := strings.HasPrefix(path, TPMState(d.UUID())+"/") || filepath.Dir(path) == variablesDir
		switch _, errLook := os.Lstat(root + path); {
		case err != nil || fleet.Bytes(len(contents)) > maxStateFile || path != filepath.Clean(path) || !slices.Contains(d.stateFiles(), path):
			return nil, fmt.Errorf("%.200q is not a whole file of the domain's UEFI variables or TPM", path)
		case isNamedForDomain, errors.Is(errLook, os.ErrNotExist) && disk.IsLocal(filepath.Dir(root+path)):
		case !holds(root+path, contents):
			return nil, fmt.Errorf("another file is at %s, where the domain has its UEFI variables, and Ferry does not overwrite it; move that file elsewhere", path)
		}
		files[root+path] = contents
	}
	return files, nil
}

func holds(path string, contents []byte) bool {
	if status, err := os.Lstat(path); err != nil || !status.Mode().IsRegular() || status.Size() != int64(len(contents)) {
		return false
	}
	found, err := os.ReadFile(path)
	return err == nil && bytes.Equal(found, contents)
}

// RestoreFirmware returns once the files are durable.
func (c *Conn) RestoreFirmware(definition string, state FirmwareState) error {
	d, err := Parse(definition)
	user, errUser := c.QEMUUser()
	if err := cmp.Or(err, errUser); err != nil {
		return err
	}
	files, err := state.unpack(c.daemon, d)
	for path, contents := range fleet.InOrder(files) {
		err = errors.Join(err, user.writeStateFile(path, contents)) // libvirt gives a TPM's files to their own user at each start
	}
	return err
}

func (u User) writeStateFile(path string, contents []byte) error {
	return errors.Join(durable.MkdirAll(filepath.Dir(path), 0o711), durable.WriteFile(path, contents), os.Lchown(path, u.UID, u.GID), durable.SyncDirOf(path))
}
