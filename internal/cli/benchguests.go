package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/lab/guestbench"
	"github.com/tallowmere/ferry/internal/lab/guestbench/load"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
)

type guestsRun struct {
	guestbench.Config
	JSON bool
}

func init() {
	benchmarks = append(benchmarks, benchGuestsCommand)
	hidden(load.Verb, 2, func(_ *cobra.Command, args []string) error { return load.Run(args[0], args[1]) })
	sandboxed(guestbench.InsideVerb, func(cmd *cobra.Command, dir string, run guestsRun) error {
		result, err := guestbench.Inside(cmd.Context(), dir, run.Config)
		switch {
		case err != nil:
			return err
		case run.JSON:
			return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
		return err
	})
}

func benchGuestsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "guests",
		Short: "Drain four guests that run PostgreSQL, a JVM, Redis and a quiet service",
		Long: `Build four Linux guests from this machine's Debian packages, and boot them in a
lab. Prepare their drain, wait, and drain them; then drain them again unprepared.
Report the bytes on the wire, the forecast, and the cores that compression took.

A run takes root, 2 cores, 8GiB of memory, 8GB of disk and about 50 minutes.`,
		Example: "  ferry bench guests --wait 10m --refresh 17.6Mbit",
		Args:    cobra.NoArgs,
	}
	run := guestsRun{Config: guestbench.Config{Refresh: guestbench.RacksRefresh}}
	cmd.Flags().DurationVar(&run.Age, "age", 10*time.Minute, "how long the guests work first, which gives them a history")
	cmd.Flags().DurationVar(&run.Wait, "wait", 30*time.Minute, "how long the prepared copies wait")
	cmd.Flags().Var(rateValue(&run.Refresh), "refresh", "the most that is sent during the wait; the default is these guests' part of a tenth of a real rack's uplink")
	// For why --json is off, and when to use it, see the same flag in operator.go.
	cmd.Flags().BoolVar(&run.JSON, "json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return benchWithGuests(cmd, guestbench.InsideVerb, run) }
	return cmd
}

// benchWithGuests runs a hidden verb in a sandbox, with a directory for the guests' disks.
func benchWithGuests(cmd *cobra.Command, verb string, run any) error {
	if err := guestbench.Check(); err != nil {
		return badInput(err)
	}
	return benchInSandbox(cmd, verb, run)
}

// newBenchDir makes a directory for one benchmark, which may remove it with all that is in it.
func newBenchDir() (string, error) {
	dir, err := filepath.Abs(client.LabDir())
	if err = cmp.Or(err, os.MkdirAll(dir, 0o755)); err == nil {
		dir, err = os.MkdirTemp(dir, "bench")
	}
	if err != nil {
		return "", badInput(fmt.Errorf("make the benchmark's directory: %w (set FERRY_LAB to another)", err))
	}
	return dir, os.Chmod(dir, 0o755) // guests and databases do not run as root
}

func benchInSandbox(cmd *cobra.Command, verb string, run any) error {
	dir, err := newBenchDir()
	if err != nil {
		return err
	}
	input, _ := json.Marshal(run) // of plain fields
	if _, err := sandbox.Start(cmd.Context(), []string{verb, dir}, bytes.NewReader(input)); err != nil {
		cmd.PrintErrln("the logs are in", dir)
		return labExit(errors.Join(err, os.RemoveAll(filepath.Join(dir, guestbench.DisksDir))))
	}
	return os.RemoveAll(dir)
}
