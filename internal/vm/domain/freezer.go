package domain

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tallowmere/ferry/internal/system/cgroup"
)

// A freezer is the file that stops QEMU's main thread, whatever signals it gets. SIGKILL still ends it. It is
// empty unless libvirt has given that thread a cgroup of version 2, and then does nothing.
type freezer string

func freezerOf(qemu process) freezer {
	dir, err := cgroup.DirOf(qemu.Pid)
	if err != nil {
		return ""
	}
	return freezerIn(dir)
}

// freezerIn takes only the cgroup that libvirt makes for some threads of one domain. Any other may hold libvirtd
// and the keeper too, as that of a container with the same name would.
func freezerIn(dir string) freezer {
	kind, _ := os.ReadFile(filepath.Join(dir, "cgroup.type")) // the machine's own has none
	if filepath.Base(dir) != "emulator" || string(kind) != "threaded\n" {
		return ""
	}
	return freezer(filepath.Join(dir, "cgroup.freeze"))
}

func (f freezer) isFrozen() bool {
	state, _ := os.ReadFile(string(f)) // the cgroup goes with its QEMU
	return string(state) == "1\n"
}

func (f freezer) set(frozen bool) error {
	if f == "" || f.isFrozen() == frozen {
		return nil
	}
	state := "0"
	if frozen {
		state = "1"
	}
	if err := os.WriteFile(string(f), []byte(state), 0); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
