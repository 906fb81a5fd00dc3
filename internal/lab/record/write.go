package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	markFile    = ".ferry-record" // says that the others are a record's
	logFile     = "log.jsonl"
	clientsDir  = "clients"
	installsDir = "installs"
	witnessDir  = "witness"
	partsDir    = "parts"
)

// WitnessDir is where the VM processes of a host say when they ran.
func WitnessDir(dir, host string) string { return filepath.Join(dir, witnessDir, host) }

// A Log is the log of a record being written. It is safe for concurrent use.
type Log struct {
	out *spool
}

var subdirs = []string{clientsDir, installsDir, witnessDir, partsDir}

// CheckDir fails if a new record in dir would destroy files that are no record's.
func CheckDir(dir string) error {
	if holdsRecord(dir) {
		return nil
	}
	for _, name := range append([]string{logFile}, subdirs...) {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s in %s is not part of a lab's record, and would be overwritten; move it, or give --record another directory", name, dir)
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// holdsRecord reports whether a lab has made a record in dir, and all its files still read as that
// record's. A record of an earlier release has no markFile, and is known by its scenario.
func holdsRecord(dir string) bool {
	run := &Run{loaded: map[int]bool{}}
	_, errMark := os.Lstat(filepath.Join(dir, markFile))
	return run.load(dir) == nil && (errMark == nil || run.Scenario != nil) && eachIn(filepath.Join(dir, installsDir), checkIsInstalls) == nil
}

// checkIsInstalls is needed because any bytes decode as installs. Text gives a time that is decades away.
func checkIsInstalls(path string) error {
	b, err := os.ReadFile(path)
	isOdd := func(in Install) bool { return in.At <= 0 || time.Until(time.Unix(0, in.At)) > 24*time.Hour }
	if installs := decodeInstalls(b); len(b) > 0 && len(installs) == 0 || slices.ContainsFunc(installs, isOdd) {
		return fmt.Errorf("%s is no file of installs", path)
	}
	return err
}

// Create starts a record in dir, in place of any that is there. If a user has named dir, call CheckDir first.
func Create(dir string) (*Log, error) {
	if err := cmp.Or(os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, markFile), nil, 0o644)); err != nil {
		return nil, err
	}
	for _, sub := range subdirs {
		if err := os.RemoveAll(filepath.Join(dir, sub)); err != nil {
			return nil, fmt.Errorf("clear the old record: %w", err)
		}
	}
	out, err := createSpool(filepath.Join(dir, logFile))
	if err != nil {
		return nil, err
	}
	return &Log{out}, nil
}

// Add logs an entry. It does not wait for the disk; Close reports any error.
func (l *Log) Add(e Entry) {
	line, err := json.Marshal(e)
	if err != nil {
		l.out.fail(err)
		return
	}
	l.out.write(append(line, '\n'))
}

// AwaitRoom returns once what has been added is on its way to the disk. Call it after an entry that
// may be larger than all that the log lets collect.
func (l *Log) AwaitRoom() {
	for l.out.hasPending() {
		time.Sleep(spoolInterval)
	}
}

// Close ends the log.
func (l *Log) Close() error { return l.out.close() }

// A spool appends to a file without making its caller wait for the disk, which
// would put the disk's stalls into what is being measured.
type spool struct {
	file *os.File
	wake chan struct{} // closed to stop the goroutine that writes
	done chan struct{}

	mu      sync.Mutex
	pending []byte
	closed  bool
	err     error
}

func createSpool(path string) (*spool, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, fmt.Errorf("start the record: %w", err)
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("start the record: %w", err)
	}
	s := &spool{file: file, wake: make(chan struct{}, 1), done: make(chan struct{})}
	go s.drain()
	return s, nil
}

func (s *spool) write(b []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.closed || s.err != nil:
	case len(s.pending) > maxSpooled:
		s.err = errors.New("the disk is too slow to keep up")
	default:
		if len(s.pending) == 0 {
			wait.Wake(s.wake)
		}
		s.pending = append(s.pending, b...)
	}
}

func (s *spool) hasPending() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.pending) > 0
}

func (s *spool) drain() {
	defer close(s.done)
	var batch []byte
	for range s.wake {
		time.Sleep(spoolInterval)
		s.mu.Lock()
		batch, s.pending = s.pending, batch[:0]
		s.mu.Unlock()
		if _, err := s.file.Write(batch); err != nil {
			s.fail(err)
		}
	}
}

func (s *spool) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = err
	}
}

func (s *spool) close() error {
	s.mu.Lock()
	if !s.closed {
		s.closed = true
		close(s.wake)
	}
	s.mu.Unlock()
	<-s.done
	s.fail(s.file.Close())

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil && !errors.Is(s.err, os.ErrClosed) {
		return fmt.Errorf("write %s: %w", s.file.Name(), s.err)
	}
	return nil
}
