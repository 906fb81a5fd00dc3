// Package fencing cuts hosts' power, and reads it, through a fence agent such as fence_ipmilan.
//
// It speaks the protocol that all of ClusterLabs' agents share: key=value lines on standard input,
// and an exit code. It calls a host off only on the agent's word, and never for want of an answer.
package fencing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"strings"
	"syscall"
)

// ErrPoweredOn says that the fence agent has reached the host's power switch, and found it on.
var ErrPoweredOn = errors.New("the fence agent reports its power as on")

// The exit codes of the action "status". Any other is a failure.
const (
	statusOn  = 0
	statusOff = 2
)

// Switches are the hosts' power switches. An *Agent is the real thing, and says what each method does.
type Switches interface {
	CheckKnows(host string) error
	ReadStatus(ctx context.Context, host string) error
	CheckOff(ctx context.Context, host string) error
	PowerOff(ctx context.Context, host string) error
}

// An Agent is an operator's fence agent. It is safe for concurrent use.
type Agent struct {
	program     string
	optionsFile string // read for each call, so that a new host needs no restart; may be empty
}

// New checks that the program can be run, and that its options are sound.
func New(program, optionsFile string) (*Agent, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return nil, fmt.Errorf("find the fence agent: %w (name only the program, and put its options into --fence-options)", err)
	}
	_, err = readOptions(optionsFile)
	return &Agent{program: path, optionsFile: optionsFile}, err
}

// PowerOff cuts the host's power, and fails unless the status is then off.
func (a *Agent) PowerOff(ctx context.Context, host string) error {
	if err := a.switchOff(ctx, host); err != nil {
		return err
	}
	return a.ReadStatus(ctx, host)
}

// CheckOff fails unless the host's status is off. It leaves a host that is on alone.
func (a *Agent) CheckOff(ctx context.Context, host string) error {
	if err := a.ReadStatus(ctx, host); err != nil {
		return err
	}
	// A shell or Python that cannot run its script exits with the code for "off" too. Only an agent
	// that works succeeds in switching off a host that is off.
	return a.switchOff(ctx, host)
}

// CheckKnows fails if the agent cannot be told which machine the host is.
func (a *Agent) CheckKnows(host string) error {
	_, err := a.optionsOf(host)
	return err
}

func (a *Agent) switchOff(ctx context.Context, host string) error {
	end, err := a.run(ctx, "off", host)
	if err == nil && end.code != 0 {
		return end
	}
	return err
}

// ReadStatus returns nil for the status off, and ErrPoweredOn for on. It changes nothing, and proves less than CheckOff.
func (a *Agent) ReadStatus(ctx context.Context, host string) error {
	switch end, err := a.run(ctx, "status", host); {
	case err != nil:
		return err
	case end.code == statusOff:
		return nil
	case end.code == statusOn:
		return ErrPoweredOn
	default:
		return end
	}
}

// An exit is how a run of the agent ended.
type exit struct {
	action string
	code   int
	said   string // see options.quote
}

func (e exit) Error() string {
	ended := fmt.Sprintf("the fence agent exited with code %d from the action %q", e.code, e.action)
	if e.said == "" {
		return ended + ", and printed nothing"
	}
	return fmt.Sprintf("%s, and said %q", ended, e.said)
}

// run has the agent carry out one action. It returns an error if the agent did not exit by itself.
func (a *Agent) run(ctx context.Context, action, host string) (exit, error) {
	options, err := a.optionsOf(host)
	if err != nil {
		return exit{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, actionTimeout, fmt.Errorf("it took over %v", actionTimeout))
	defer cancel()
	cmd := exec.CommandContext(ctx, a.program)
	cmd.Stdin = strings.NewReader(options.input(action, host))
	// An agent's children, such as ipmitool, must not cut the power long after Ferry has given up.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = outputWait
	output, err := cmd.CombinedOutput()
	said := options.quote(string(output))
	if cmd.ProcessState == nil || !cmd.ProcessState.Exited() {
		slog.Info("the fence agent did not finish", "host", host, "action", action, "said", said)
		return exit{}, fmt.Errorf("the fence agent did not finish the action %q: %w", action, cmp.Or(context.Cause(ctx), err))
	}
	end := exit{action: action, code: cmd.ProcessState.ExitCode(), said: said}
	slog.Info("ran the fence agent", "host", host, "action", action, "code", end.code, "said", said)
	return end, nil
}

func (a *Agent) optionsOf(host string) (options, error) {
	file, err := readOptions(a.optionsFile)
	if err != nil || file == nil {
		return nil, err
	}
	return file.of(host)
}
