package keeper

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// Each copy has three files in Config.Dir: its keeper's socket, its stateFile, and the spec of its
// VM. The spec tells an agent which VM a keeper holds when the keeper cannot. It is written first,
// and removed last.
const socketSuffix, stateSuffix, specSuffix = ".keeper", ".state", ".spec"

// beside returns the path of another of a copy's files.
func beside(file, suffix string) string {
	return strings.TrimSuffix(file, filepath.Ext(file)) + suffix
}

// listen makes a copy's socket, in place of that of any keeper that has died.
func listen(o order) (*os.File, error) {
	if _, err := os.Stat(beside(o.Socket, specSuffix)); err != nil {
		text, err := json.Marshal(o.Machine.Spec)
		if err := errors.Join(err, os.MkdirAll(filepath.Dir(o.Socket), 0o700), os.WriteFile(beside(o.Socket, specSuffix), text, 0o600)); err != nil {
			return nil, err
		}
	}
	_ = os.Remove(o.Socket) // if one stays, Listen says so
	listener, err := ipc.Listen(o.Socket)
	if err != nil {
		return nil, fmt.Errorf("%w (the path of a socket must be under 108 bytes)", err)
	}
	return listener, nil
}

// removeFiles removes a copy's files. It stops silently at a failure: the next agent finds that the
// copy has ended, and tries again.
func removeFiles(socket string) {
	for _, suffix := range []string{stateSuffix, socketSuffix, specSuffix} {
		if err := os.Remove(beside(socket, suffix)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return
		}
	}
}
