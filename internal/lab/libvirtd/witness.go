package libvirtd

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/vm/witness"
)

// Each QEMU logs traceEvent in a file named DOMAIN.PID and traceSuffix. It does so before it starts
// the guest's CPUs, and after it has stopped them.
const (
	traceEvent  = "vm_state_notify"
	traceSuffix = ".qemu"
)

// A Witness knows when the domains of one host ran, from their QEMUs' own traces. It asks neither
// Ferry nor libvirt. It is safe for concurrent use.
type Witness struct {
	Dir string

	mu       sync.Mutex
	lastSeen map[string]time.Time // by file: when its QEMU was last alive
}

// Look notes which QEMUs are alive, and names their files. A QEMU that is killed logs nothing, so
// its guest counts as running until the last Look that found it.
func (w *Witness) Look() (alive []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lastSeen == nil {
		w.lastSeen = map[string]time.Time{}
	}
	paths, _ := filepath.Glob(filepath.Join(w.Dir, "*"+traceSuffix)) // the pattern is well formed
	for _, path := range paths {
		file := filepath.Base(path)
		_, pid := splitTraceName(file)
		seen := w.lastSeen[file]
		if command, _ := os.ReadFile("/proc/" + pid + "/cmdline"); bytes.Contains(command, []byte(file)) {
			seen, alive = time.Now(), append(alive, file)
		}
		w.lastSeen[file] = seen
	}
	return alive
}

func splitTraceName(file string) (domain, pid string) {
	name := strings.TrimSuffix(file, traceSuffix)
	dot := strings.LastIndexByte(name, '.')
	return name[:dot], name[dot+1:]
}

// Copies returns when each QEMU has run its guest, until now.
func (w *Witness) Copies() (copies []witness.Copy, err error) {
	w.Look()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, file := range slices.Sorted(maps.Keys(w.lastSeen)) {
		c := witness.Copy{File: file}
		c.VM, _ = splitTraceName(file)
		trace, err := os.ReadFile(filepath.Join(w.Dir, file))
		if err == nil {
			c.Runs, err = parseTrace(string(trace), w.lastSeen[file])
		}
		if err != nil {
			return nil, fmt.Errorf("read QEMU's trace %s: %w", file, err)
		}
		copies = append(copies, c)
	}
	return copies, nil
}

func parseTrace(trace string, lastSeen time.Time) (runs []witness.Run, err error) {
	wasRunning := false
	for line := range strings.Lines(trace) {
		if !strings.Contains(line, traceEvent) {
			continue
		}
		var thread, seconds, micros int64
		var running bool
		if _, err := fmt.Sscanf(line, "%d@%d.%d:"+traceEvent+" running %t", &thread, &seconds, &micros, &running); err != nil {
			return nil, fmt.Errorf("%q: %w", line, err)
		}
		at := time.Unix(seconds, micros*1000)
		switch {
		case running && !wasRunning:
			runs = append(runs, witness.Run{From: at, To: slices.MaxFunc([]time.Time{at, lastSeen}, time.Time.Compare)})
		case !running && wasRunning:
			runs[len(runs)-1].To, runs[len(runs)-1].Paused = at, true
		}
		wasRunning = running
	}
	return runs, nil
}
