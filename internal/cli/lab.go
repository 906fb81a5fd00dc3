package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func init() { verbs = append(verbs, labCommand) }

func labCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lab",
		Short: "Run a whole fleet on this machine",
		Long: `Run a whole fleet on this machine: the real daemons, in network namespaces
joined by shaped links. It needs root and Linux 6.7, and touches none of the
machine's own network. Its files go under $FERRY_LAB; labs with different
directories can run side by side.`,
	}
	cmd.AddCommand(labRunCommand(), labJudgeCommand(), labTimeCommand(), labUpCommand(), labDownCommand(), labExecCommand(), labPowerCommand(), labSoakCommand())
	return cmd
}

// labFlags are those of the verbs that start a lab.
type labFlags struct {
	cmd   *cobra.Command
	seed  uint64
	scale float64
	json  bool

	modelled bool
}

func addLabFlags(cmd *cobra.Command) *labFlags {
	f := &labFlags{cmd: cmd}
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "for all that is drawn at random (default: the file's, or a new one)")
	cmd.Flags().Float64Var(&f.scale, "scale", 1, "multiply link rates and dirty rates by `F`, and divide deadlines and step and fault times by it")
	// --modelled plays a file that is too large for this machine, or shows the model's error on one that is not. It is
	// off because four promises then go unchecked. See journal/modelled-hosts.md.
	cmd.Flags().BoolVar(&f.modelled, "modelled", false, "model the hosts, whatever the file says: their VMs have no memory and no traffic")
	// For why --json is off, and when to use it, see the same flag in operator.go.
	cmd.Flags().BoolVar(&f.json, "json", false, "print the result as JSON, and no progress")
	return f
}

// config reads a scenario, and settles what the flags leave open.
func (f *labFlags) config(path string) (lab.Config, error) {
	s, err := scenario.Load(path)
	if err != nil {
		return lab.Config{}, badInput(err)
	}
	return f.configOf(s)
}

func (f *labFlags) configOf(s *scenario.Scenario) (lab.Config, error) {
	if f.modelled {
		if err := s.ModelHosts(); err != nil {
			return lab.Config{}, badInput(err)
		}
	}
	if !(f.scale >= 1e-4 && f.scale <= 100) {
		return lab.Config{}, badInput(fmt.Errorf("--scale must be from 0.0001 to 100, not %v", f.scale))
	}
	s.Scale(f.scale)
	if f.cmd.Flags().Changed("seed") {
		s.Seed = f.seed
	} else if !s.Seeded {
		s.Seed = newSeed()
	}
	dir, err := filepath.Abs(client.LabDir())
	return lab.Config{Dir: dir, Scenario: s, Quiet: f.json}, err
}

// newSeed draws one that is short enough to type.
func newSeed() uint64 { return rand.Uint64N(math.MaxInt32) }

// labExit gives a lab's error its exit code.
func labExit(err error) error {
	if code, ok := errors.AsType[sandbox.ExitError](err); ok {
		return exitError{int(code), nil}
	}
	if _, ok := errors.AsType[lab.UnfitError](err); ok {
		return badInput(err)
	}
	return err
}

func labUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up FILE",
		Short: "Start a scenario's fleet and VMs, without its steps, for the other commands to use",
		Args:  cobra.ExactArgs(1),
	}
	flags := addLabFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config, err := flags.config(args[0])
		if err != nil {
			return err
		}
		if err := lab.Up(cmd.Context(), config); err != nil {
			return labExit(err)
		}
		warnIfLabIsNotTheDefault(cmd, config.Dir)
		if flags.json {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{"up": true, "dir": config.Dir, "seed": config.Scenario.Seed})
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "the lab is up, with its logs in %s\n  try: ferry vm list, ferry drain r0, ferry lab down\n", lab.LogDir(config.Dir))
		return err
	}
	return cmd
}

// warnIfLabIsNotTheDefault keeps an operator from rehearsing on a real cluster.
func warnIfLabIsNotTheDefault(cmd *cobra.Command, dir string) {
	if found, err := client.Find(); err != nil || !found.Lab {
		printNotice(cmd, "WARNING: another cluster is configured here, so commands do not reach the lab by themselves.\n  To rehearse, first run: export FERRY_CONFIG="+filepath.Join(dir, client.ConfigFile))
	}
}

func labDownCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "down", Short: "Remove the lab, and all its files", Args: cobra.NoArgs}
	// For why --json is off, and when to use it, see the same flag in operator.go.
	asJSON := cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		wasUp, err := lab.Down(client.LabDir())
		switch {
		case err != nil:
			return err
		case *asJSON:
			return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{"up": false, "was_up": wasUp})
		case wasUp:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "the lab is gone")
		default:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "no lab was up in", client.LabDir())
		}
		return err
	}
	return cmd
}

func labPowerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "power off|on|cycle NODE|RACK...",
		Short: "Fail or reboot hosts, racks or control machines of the lab that is up",
		Long: `Power cuts or restores the power of nodes of the lab that is up. A cut is the fault
"crash": the node's VMs die with it. "cycle" cuts the power and restores it, which is a reboot.
Inside a rollout's command, a cut stands for a shutdown, so the rollout takes it for no crash.`,
		Example: `  ferry lab power off r0h0 r1h0
  ferry rollout --all --run 'ferry lab power cycle $FERRY_HOSTS'`,
		Args: cobra.MinimumNArgs(2),
	}
	dark := cmd.Flags().Duration("for", time.Second, "with cycle: how long the power stays off")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		states := map[string][]bool{"off": {false}, "on": {true}, "cycle": {false, true}}[args[0]]
		switch {
		case states == nil:
			return badInput(fmt.Errorf("power can be turned off or on, or cycled, and not %q", args[0]))
		case len(states) == 1 && cmd.Flags().Changed("for"):
			return badInput(errors.New("--for is only for `ferry lab power cycle`"))
		}
		for i, on := range states {
			wait.For(cmd.Context(), time.Duration(i)**dark)
			if err := lab.SetPower(client.LabDir(), args[1:], on, os.Getenv(claimVariable) != ""); err != nil {
				return badInput(err)
			}
		}
		return nil
	}
	return cmd
}

func labExecCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "exec --tenant T --host H -- CMD...",
		Short:   "Run a program on a tenant's network, at one host of the lab",
		Example: "  ferry lab exec --tenant shop --host r1h0 -- ping 100.64.0.1",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().SetInterspersed(false)
	tenant := cmd.Flags().String("tenant", "default", "the tenant whose network the program joins")
	host := cmd.Flags().String("host", "", "the host at which the program joins that network")
	cmd.MarkFlagRequired("host")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return badInput(lab.Exec(client.LabDir(), *tenant, *host, args))
	}
	return cmd
}
