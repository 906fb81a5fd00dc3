package rig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// When QEMU 7.2 emulates a VMRUN that injects an interrupt, it delivers the interrupt, and also leaves
// it noted as a pending exception. If another thread then kicks the CPU at the wrong moment, the
// nested guest gets the interrupt again, even with interrupts off, and hangs or panics. No option
// avoids that, so the machines run a copy of QEMU without the instruction that makes the note.
// See journal/real-hosts.md.

const emulatorName = "qemu-system-x86_64"

// These are that instruction and its neighbours in helper_vmrun, as Debian 12 compiles it.
const (
	beforeNote = "\x41\x0f\xb6\xf4\x44\x89\xab\x80\x33\x00\x00" // the vector goes in %esi, and error_code is set
	note       = "\x89\xb3\x54\xef\xff\xff"                     // exception_index = %esi
	afterNote  = "\xc7\x83\x84\x33\x00\x00\x00\x00\x00\x00"     // exception_is_int = 0

	noOperation = "\x66\x0f\x1f\x44\x00\x00" // as long as note
)

// makeEmulator returns the path of the QEMU that runs the machines, which it may make in dir. Any
// other build than the one above is used as it is.
func makeEmulator(dir string) (string, error) {
	installed, err := exec.LookPath(emulatorName)
	if err != nil {
		return "", fmt.Errorf("%w; .ci/install installs what the rig needs", err)
	}
	program, err := os.ReadFile(installed)
	if err != nil {
		return "", err
	}
	before, after, found := bytes.Cut(program, []byte(beforeNote+note+afterNote))
	if !found {
		return installed, nil
	}
	mended := slices.Concat(before, []byte(beforeNote+noOperation+afterNote), after)

	// QEMU looks for its firmware and its modules beside its own directory.
	prefix := filepath.Dir(filepath.Dir(installed))
	path := filepath.Join(dir, "bin", emulatorName)
	return path, errors.Join(
		os.MkdirAll(filepath.Dir(path), 0o755),
		os.Symlink(filepath.Join(prefix, "share"), filepath.Join(dir, "share")),
		os.Symlink(filepath.Join(prefix, "lib"), filepath.Join(dir, "lib")),
		writeProgram(path, string(mended)),
	)
}
