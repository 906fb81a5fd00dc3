package cli

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/qemubench"
)

func init() { benchmarks = append(benchmarks, benchSilenceCommand) }

func benchSilenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "silence [GUEST...]",
		Short: "Compare the silence of Ferry's moves with virsh's and QEMU's",
		Long: `Move one guest over a 10Gbit link, with each contender in turn: Ferry and plain QEMU,
and then Ferry and virsh migrate --live with the guest as libvirt's domain. The rivals
are tuned for the shortest pause, and do not encrypt. The figure is the longest time
in a whole move for which a client got no answer. A move that is refused is a miss.

  tiny   has no operating system, so that only the move causes silence; needs gcc
  linux  has at least two vCPUs; emulation adds its own warm-up to every contender

Both write 20MB/s. It takes root, and about a minute for each round of each case.`,
		Example:   "  ferry bench silence tiny --only 'libvirt|virsh' --rounds 10",
		ValidArgs: []string{"tiny", "linux"},
		Args:      cobra.OnlyValidArgs,
	}
	rounds := cmd.Flags().Int("rounds", 30, "how many times each contender moves each case")
	cpus := cmd.Flags().IntSlice("cpus", []int{1, 8}, "the vCPUs of each case")
	maxSilence := cmd.Flags().Duration("max-silence", fleet.DefaultPolicy.MaxSilence, "Ferry's policy")
	memory := new(fleet.GiB)
	cmd.Flags().Var(sizeValue(memory), "memory", "the guest's `size`")
	runTrials := trialFlags(cmd, qemubench.SilenceTable)
	cmd.RunE = func(_ *cobra.Command, guests []string) error {
		if *memory < 512*fleet.MiB || *maxSilence <= 0 || *rounds < 1 || slices.ContainsFunc(*cpus, func(n int) bool { return n < 1 }) {
			return badInput(errors.New("--memory must be at least 512MiB, and --rounds, --cpus and --max-silence more than zero"))
		}
		if len(guests) == 0 {
			guests = cmd.ValidArgs
		}
		var cases []qemubench.Case
		for _, guest := range guests {
			for _, n := range slices.Compact(slices.Sorted(slices.Values(*cpus))) {
				cases = append(cases, qemubench.SilenceCase(guest == "tiny", *memory, n, *maxSilence))
			}
		}
		return runTrials(cases, *rounds)
	}
	return cmd
}
