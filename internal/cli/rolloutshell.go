package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

const (
	// claimVariable tells `ferry host check` and `ferry undrain` that a rollout's command has called them.
	claimVariable = "FERRY_CLAIM"

	// detachedVariable tells `ferry attach` that nobody reads its output.
	detachedVariable = "FERRY_DETACHED"
)

// A rackShell runs a rollout's command. A command that is cut short leaves its rack in doubt, so
// neither a closed terminal nor the first interruption ends one.
type rackShell struct {
	command     string
	out, errOut io.Writer
	writing     sync.Mutex
	hangUps     chan os.Signal  // has a signal once the terminal is gone
	tolerated   context.Context // ends at the second interruption
	close       context.CancelFunc
}

// newRackShell returns a shell that must be closed. The context ends at the first interruption.
func newRackShell(ctx context.Context, cmd *cobra.Command, asJSON bool, command string) *rackShell {
	s := &rackShell{command: command}
	s.out, s.errOut = s.share(cmd.OutOrStdout()), s.share(cmd.ErrOrStderr())
	if asJSON {
		s.out = s.errOut
	}
	s.tolerated, s.close = context.WithCancel(context.Background())
	s.hangUps = make(chan os.Signal, 1)
	signal.Notify(s.hangUps, syscall.SIGHUP, syscall.SIGPIPE)
	go func() {
		defer signal.Stop(s.hangUps)
		select {
		case <-s.tolerated.Done():
		case <-ctx.Done():
			again, stop := signal.NotifyContext(s.tolerated, os.Interrupt, syscall.SIGTERM)
			defer stop()
			fmt.Fprintln(s.errOut, "waiting for the commands that are running; interrupt again to end them")
			<-again.Done()
			s.close()
		}
	}()
	return s
}

func (s *rackShell) run(rack, claim string, hosts []string) error {
	shell := exec.CommandContext(s.tolerated, "/bin/sh", "-c", s.command)
	shell.Env = append(os.Environ(), "FERRY_RACK="+rack, "FERRY_HOSTS="+strings.Join(hosts, " "), claimVariable+"="+claim)
	shell.Stdout, shell.Stderr, shell.WaitDelay = s.out, s.errOut, backgroundProcessWait
	shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) }
	err := shell.Run()
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	}
	// A shell reports a signal that ended its last command as 128 and more, and ssh a lost connection as 255.
	if state := shell.ProcessState; state != nil && (s.tolerated.Err() != nil || !state.Exited() || state.ExitCode() > 128) {
		return fmt.Errorf("%w; %w", err, client.ErrCutShort)
	}
	return err
}

// share returns a writer that the commands and the progress can all use. It never fails, since the terminal may be gone.
func (s *rackShell) share(w io.Writer) io.Writer { return &sharedWriter{w, &s.writing} }

type sharedWriter struct {
	w  io.Writer
	mu *sync.Mutex
}

func (s *sharedWriter) Write(text []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = s.w.Write(text)
	return len(text), nil
}

// attendInBackground starts a process that runs the order's command, if it has one.
func (c *console) attendInBackground(cmd *cobra.Command, order *ferryv1.RolloutOrder) error {
	if order.Command == "" {
		return nil
	}
	attach := exec.Command("/proc/self/exe", "attach", order.Id, "--run", order.Command)
	attach.Args[0], attach.SysProcAttr = os.Args[0], &syscall.SysProcAttr{Setsid: true}
	attach.Env = append(os.Environ(), detachedVariable+"=1")
	if config := cmd.Flag("config"); config.Changed {
		attach.Args = append(attach.Args, "--config", config.Value.String())
	}
	log, err := os.CreateTemp("", "ferry-rollout-"+order.Id+"-*.log")
	if err == nil {
		defer log.Close()
		attach.Stdout, attach.Stderr = log, log
		err = attach.Start()
	}
	if err != nil {
		return fmt.Errorf("rollout %s has begun, but nothing runs its command: %w\n  try: repeat this command without --detach", order.Id, err)
	}
	printNotice(cmd, fmt.Sprintf("process %d runs the command, and writes to %s", attach.Process.Pid, log.Name()))
	return attach.Process.Release()
}
