// Package movehook runs the operator's program that fits a domain's move into another manager of the
// fleet, such as Nova or CloudStack. docs/move-hook.md is its contract.
//
// Each prepare is followed by a commit or by an undo that succeeds, whatever dies meanwhile. Calls for
// one domain never overlap on one host, except for checks. The caller says where a domain belongs, and
// vets the definitions that the program has edited.
package movehook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Config is the operator's settings. An empty Program means that the host has no hook.
type Config struct {
	Program string
	Timeout time.Duration // of each call
}

// Check fails if the settings cannot work.
func (c Config) Check() error {
	if c.Program == "" {
		return nil
	}
	if _, err := exec.LookPath(c.Program); err != nil || !filepath.IsAbs(c.Program) {
		return fmt.Errorf("--move-hook is %q, which is not the absolute path of an executable file", c.Program)
	}
	if c.Timeout < time.Second || c.Timeout > MaxTimeout {
		return fmt.Errorf("--move-hook-timeout is %v; give a time from 1s to %v", c.Timeout, MaxTimeout)
	}
	return nil
}

// A Hook is one host's move hook. It is safe for concurrent use. A nil Hook has no program, and
// owes no calls.
type Hook struct {
	Config
	dir   string // outlasts a reboot; see debts.go
	judge Judge

	mu      sync.Mutex
	domains map[string]*domainState // by UUID
}

// IsSet reports whether the host has a program.
func (h *Hook) IsSet() bool { return h != nil && h.Program != "" }

// A Move is what the program is told. A dry run has no ID.
type Move struct {
	VM   string `json:"vm"`
	UUID string `json:"uuid"`
	ID   string `json:"id"`
	From string `json:"from"`
	To   string `json:"to"`

	// Disks is the ID of the local disks with which a domain that is shut off moves here.
	Disks string `json:"disks,omitzero"`
}

// Definitions are a domain's XML. Live is empty if it is shut off, and Persistent if it is transient.
type Definitions struct {
	Live, Persistent string
	Ports            []libvirt.Port // that a manager has connected on the source; nobody has vetted them
}

type verb string

const (
	check   verb = "check"
	prepare verb = "prepare"
	commit  verb = "commit"
	undo    verb = "undo"
	leave   verb = "leave"
)

// The files in a call's working directory.
const (
	liveFile       = "live.xml"
	persistentFile = "persistent.xml"
	portsFile      = "ports.json"
	providesFile   = "provides"
)

// tryAgain is the exit code EX_TEMPFAIL.
const tryAgain = 75

// These exit codes are how shells, flock and timeout report a signal.
const firstSignal, lastSignal = 128 + 1, 128 + 64

// Check asks whether this host may take a domain. It returns the edits that Prepare would make, and
// the names of what Prepare would provide. It repeats a check whose obstacle may pass, since a plan has
// no next attempt.
func (h *Hook) Check(ctx context.Context, move Move, offered Definitions) (edited Definitions, provides []string, err error) {
	patience := checkPatience
	if deadline, limited := ctx.Deadline(); limited {
		patience = min(patience, time.Until(deadline)-leftToOtherChecks)
	}
	for began := time.Now(); ; {
		edited, provides, err = h.checkOnce(ctx, move, offered)
		if err == nil || fleet.IsIncompatible(err) || time.Since(began) > patience || !wait.For(ctx, firstRetry) {
			return edited, provides, err
		}
	}
}

func (h *Hook) checkOnce(ctx context.Context, move Move, offered Definitions) (edited Definitions, provides []string, err error) {
	if err := os.MkdirAll(h.checksDir(), 0o700); err != nil {
		return edited, nil, err
	}
	dir, err := os.MkdirTemp(h.checksDir(), "")
	if err != nil {
		return edited, nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := offered.write(dir, func(path string, text []byte) error { return os.WriteFile(path, text, 0o600) }); err != nil {
		return edited, nil, err
	}
	if err := h.call(ctx, check, move, dir); err != nil {
		return edited, nil, err
	}
	names, err := readResult(dir, providesFile)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return edited, nil, err
	}
	edited, err = offered.readEdits(dir)
	return edited, strings.FieldsFunc(names, func(r rune) bool { return r == '\n' }), err
}

func (h *Hook) checksDir() string { return filepath.Join(h.dir, "checks") }

// each calls do for the definitions that the domain has.
func (d *Definitions) each(do func(file string, text *string) error) (err error) {
	if d.Live != "" {
		err = do(liveFile, &d.Live)
	}
	if d.Persistent != "" && err == nil {
		err = do(persistentFile, &d.Persistent)
	}
	return err
}

func (d Definitions) write(dir string, writeFile func(string, []byte) error) error {
	if len(d.Ports) > 0 {
		text, _ := json.Marshal(d.Ports) // they have come as JSON, or will go so
		if err := writeFile(filepath.Join(dir, portsFile), text); err != nil {
			return err
		}
	}
	return d.each(func(file string, text *string) error { return writeFile(filepath.Join(dir, file), []byte(*text)) })
}

func (d Definitions) readEdits(dir string) (Definitions, error) {
	offered := d
	err := d.each(func(file string, text *string) (err error) {
		if *text, err = readResult(dir, file); err == nil && *text == "" {
			err = fleet.Incompatible(fmt.Errorf("its move hook has left %s empty", file))
		}
		return err
	})
	if err != nil {
		return d, err
	}
	if err := libvirt.CheckSameHardware(offered.Persistent, d.Persistent); err != nil {
		return d, fleet.Incompatible(fmt.Errorf("its move hook must not change the hardware in %s, where %w", persistentFile, err))
	}
	return d, nil
}

func readResult(dir, name string) (string, error) {
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_RDONLY|unix.O_NONBLOCK, 0)
	var text []byte
	if err == nil {
		defer file.Close()
		text, err = io.ReadAll(io.LimitReader(file, maxResult+1))
	}
	if len(text) > maxResult {
		err = fmt.Errorf("the file has over %v", fleet.Bytes(maxResult))
	}
	if err != nil {
		return "", fleet.Incompatible(fmt.Errorf("its move hook has left no usable %s: %w", name, err))
	}
	return string(text), nil
}

// call runs the program. Its limit and its lock are held by other processes, so both outlast this
// agent: the next one's undo waits for this one's prepare. Only a check ends with ctx.
func (h *Hook) call(ctx context.Context, v verb, move Move, dir string) error {
	seconds := fmt.Sprintf("%.3f", h.Timeout.Seconds())
	argv := []string{"timeout", "--signal=KILL", seconds, h.Program, string(v)}
	if v != check {
		argv = append([]string{"flock", "--close", "--wait", seconds, "--conflict-exit-code", fmt.Sprint(tryAgain), dir}, argv...)
		ctx = context.WithoutCancel(ctx)
	}
	var said lastWords
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr, cmd.WaitDelay = dir, &said, outputWait
	cmd.Cancel = func() error { return cmd.Process.Signal(unix.SIGALRM) } // as if the time were up
	cmd.SysProcAttr = &unix.SysProcAttr{Setpgid: true}
	cmd.Env = append(cmd.Environ(), "FERRY_VM="+move.VM, "FERRY_UUID="+move.UUID, "FERRY_MOVE="+move.ID, "FERRY_FROM="+move.From, "FERRY_TO="+move.To)
	began := time.Now()
	if err := cores.Start(cmd); err != nil {
		return fmt.Errorf("start the move hook: %w", err)
	}
	switch err := cmd.Wait(); {
	case err == nil, errors.Is(err, exec.ErrWaitDelay): // it may have started a daemon
		return nil
	case time.Since(began) >= h.Timeout:
		return fmt.Errorf("its move hook's %s did not end within %v%v", v, h.Timeout, said)
	default:
		code := cmd.ProcessState.ExitCode()
		refuses := code > 0 && code != tryAgain && (code < firstSignal || code > lastSignal)
		return fleet.IncompatibleIf(refuses, fmt.Errorf("its move hook's %s failed (%w)%v", v, err, said))
	}
}

// lastWords keeps the end of the program's standard error.
type lastWords []byte

func (w *lastWords) Write(text []byte) (int, error) {
	*w = append(*w, text...)
	*w = append((*w)[:0], (*w)[max(len(*w)-maxQuoted, 0):]...)
	return len(text), nil
}

// String is one printable line that can follow a sentence.
func (w lastWords) String() string {
	words := strings.FieldsFunc(strings.ToValidUTF8(string(w), ""), func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	if len(words) == 0 {
		return ""
	}
	return ": " + strings.Join(words, " ")
}
