package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

func init() { verbs = append(verbs, storageCommand) }

func storageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "storage",
		Short: "Show or state how fast moves may read the shared storage",
		Long: `A move's destination reads the pages that hold blocks of the VM's disks, so that they need not
be sent. By default the fleet's moves begin slowly, and read as fast as leaves the storage's
latency alone. Estimates then count on no reads at all.

A stated rate is used from the start, whatever the latency, and estimates count on it. It
holds for all hosts together, and for moves that are under way. 0 forbids the reads.`,
		Example: `  ferry storage --spare 100Gbit
  ferry storage --spare auto`,
	}
	// A stated rate shortens a drain from its first second, and lets estimates count on the reads. None is assumed, since
	// only the operator knows what the tenants need. State one if a drain is refused or too slow. See journal/booking-the-storage.md.
	spare := cmd.Flags().String("spare", "", "the `rate` that the storage can spare beside its tenants, or auto")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		if len(args) > 0 {
			return badInput(fmt.Errorf("ferry storage takes no arguments\n  try: ferry storage --spare %s", args[0]))
		}
		storage, err := c.storage(ctx, *spare)
		if err != nil {
			return err
		}
		return c.print(storage, func(w io.Writer) {
			switch rate := fleet.Rate(storage.Budget).Bits(); {
			case storage.Spare == nil:
				fmt.Fprintf(w, "no rate is stated, so moves go by the storage's latency; they may now read %s\n", rate)
			case *storage.Spare == 0:
				fmt.Fprintln(w, "moves read no shared storage")
			default:
				fmt.Fprintf(w, "moves may read %s from the shared storage\n", rate)
			}
		})
	})
}

// storage returns the setting as the command leaves it.
func (c *console) storage(ctx context.Context, spare string) (*ferryv1.Storage, error) {
	if spare == "" {
		shown, err := c.GetStorage(ctx, &ferryv1.GetStorageRequest{})
		return shown.GetStorage(), err
	}
	var request ferryv1.SetStorageRequest
	if spare != "auto" {
		rate, err := fleet.ParseRate(spare)
		if err != nil {
			return nil, badInput(fmt.Errorf("%w, or as auto", err))
		}
		request.Spare = new(float64(rate))
	}
	changed, err := c.SetStorage(ctx, &request)
	return changed.GetStorage(), err
}
