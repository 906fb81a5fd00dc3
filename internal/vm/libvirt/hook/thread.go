package hook

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// This file tells a move's own start from another that comes while the move is admitted. One thread of
// the daemon serves the move's call throughout, and calls the hook first for `migrate` and then for `prepare`.

// callingThread names the thread that has run the stub. It is empty if the kernel does not list a thread's children.
func callingThread() string {
	stub, err := procfs.NewProc(os.Getppid())
	if err != nil {
		return ""
	}
	stat, _ := stub.Stat()                                                        // or else no thread is found
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", stat.PPID)) // the pattern is well formed
	for _, list := range lists {
		if children, _ := os.ReadFile(list); slices.Contains(strings.Fields(string(children)), fmt.Sprint(stub.PID)) {
			return filepath.Dir(list)
		}
	}
	return ""
}

func (d Domain) admissionPath() string { return d.Markers.Path(d.UUID + ".admitted") }

func (d Domain) noteAdmission() error {
	return os.WriteFile(d.admissionPath(), []byte(callingThread()), 0o600)
}

// takeAdmission reports whether this call is the one for which noteAdmission was called.
func (d Domain) takeAdmission() bool {
	thread, err := os.ReadFile(d.admissionPath())
	return err == nil && string(thread) == callingThread() && os.Remove(d.admissionPath()) == nil && d.Markers.IsAdmitting(d.UUID)
}
