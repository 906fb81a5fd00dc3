package libvirt

import (
	"fmt"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// A memo is an answer that holds until the daemon restarts or its hook changes. A dry run needs it for
// each domain of a host, and does not wait long.
type memo[T any] struct {
	mu     sync.Mutex
	of     string
	answer T
}

// get calls ask unless that has answered the same question. It remembers no error.
func (m *memo[T]) get(d Daemon, question string, ask func() (T, error)) (T, error) {
	var started, hook, linked unix.Stat_t
	if unix.Stat(filepath.Join(d.pidFiles(), "driver.pid"), &started) != nil {
		return ask()
	}
	_ = unix.Stat(HookPath, &hook)         // that it is missing is a state like any other
	_ = unix.Stat(DaemonHookPath, &linked) // likewise
	of := fmt.Sprint(d, question, started.Ino, started.Mtim, hook.Ino, hook.Ctim, linked.Ino, linked.Ctim)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.of != of {
		answer, err := ask()
		if err != nil {
			return answer, err
		}
		m.of, m.answer = of, answer
	}
	return m.answer, nil
}
