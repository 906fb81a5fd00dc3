// Package oom has a host that runs out of memory give up what costs only a move, before any VM that runs.
//
// The kernel frees memory by killing processes. A score (score.go) is enough where a process owns
// its memory. A file's memory outlasts any kill, and needs a Guard (guard.go).
package oom

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// These are values of oom_score_adj. NeverKilled takes CAP_SYS_RESOURCE.
const NeverKilled, KilledFirst = -1000, 1000

// Score returns a process's oom_score_adj.
func Score(pid int) (int, error) {
	text, err := os.ReadFile(scorePath(pid))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// SetScore sets a process's oom_score_adj.
func SetScore(pid, score int) error {
	return os.WriteFile(scorePath(pid), []byte(strconv.Itoa(score)), 0)
}

func scorePath(pid int) string { return fmt.Sprintf("/proc/%d/oom_score_adj", pid) }

// A Victim is a process that is killed first, until it is reprieved. It is never mistaken for
// a later process with the same number.
type Victim struct {
	score    *os.File
	ordinary int
}

// Choose makes a process a Victim. The caller must close that.
func Choose(pid int) (*Victim, error) {
	ordinary, err := Score(pid)
	if err != nil {
		return nil, err
	}
	score, err := os.OpenFile(scorePath(pid), os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	v := &Victim{score, ordinary}
	if err := v.set(KilledFirst); err != nil {
		v.Close()
		return nil, err
	}
	return v, nil
}

// Reprieve gives the process the score that it had.
func (v *Victim) Reprieve() error { return v.set(v.ordinary) }

// Close leaves the score as it is.
func (v *Victim) Close() { v.score.Close() }

func (v *Victim) set(score int) error {
	_, err := v.score.WriteAt([]byte(strconv.Itoa(score)), 0)
	return err
}
