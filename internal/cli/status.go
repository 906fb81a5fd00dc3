package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, statusCommand) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what is scheduled, held or at risk, by whom and why",
		Long: `Status lists every maintenance that has not ended, and every cordon. A maintenance's
stage is one of:

  scheduled  its window is still to come, and nothing is reserved yet
  preparing  its VMs' memory is being copied ahead, and their room is reserved
  draining   its hosts are closed, and its VMs are leaving
  safe       its hosts may be powered off, until "ferry undrain" or until a VM is found there
  in-rollout its hosts are empty but NOT safe to power off, since a rollout will reopen them
  partial    its hosts are closed but NOT safe to power off, and no job is draining them
  returning  a return of its VMs is scheduled, prepared or under way

A schedule is AT RISK if its dry run would be refused now, if one of its sources does
not answer, or if it is paused.

It also shows the rollout that is under way. It names the hosts that do not answer, with
their VMs, the hosts that are on probation because they have failed lately or are slow,
and the VMs that are held or lost.

--json prints only the maintenances. "ferry host list --json" has each host's cordons.`,
		Args: cobra.NoArgs,
	}
	// --rollouts gives scripts a rollout's state. It is off because scripts rely on --json listing maintenances. Turn it
	// on to see how an earlier rollout ended. See journal/rollout.md.
	allRollouts := cmd.Flags().Bool("rollouts", false, "also show the rollouts that have ended; with --json, print only rollouts")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, _ []string) error {
		list, err := c.listCheckedMaintenances(ctx)
		if err != nil {
			return err
		}
		hosts, err := c.ListHosts(ctx, &ferryv1.ListHostsRequest{})
		if err != nil {
			return err
		}
		stranded, err := c.vmsOfDeadHosts(ctx, hosts.Hosts)
		if err != nil {
			return err
		}
		lost, err := c.ListVMs(ctx, &ferryv1.ListVMsRequest{State: ferryv1.Lost, Brief: true})
		if err != nil {
			return err
		}
		rollouts, err := c.rollouts(ctx)
		if err != nil {
			return err
		}
		held, err := c.ListVMHolds(ctx, &ferryv1.ListVMHoldsRequest{})
		if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented { // as it is in the last release
			return err
		}
		result := listJSON(list.Maintenances)
		if *allRollouts {
			result = listJSON(rollouts)
		}
		return c.print(result, func(w io.Writer) {
			for _, rollout := range rollouts {
				if *allRollouts || !rollout.Over() {
					show.Rollout(w, rollout)
					fmt.Fprintln(w)
				}
			}
			show.Status(w, list.Maintenances, hosts.Hosts)
			show.VMHolds(w, held.GetHolds())
			show.DeadHosts(w, hosts.Hosts, stranded)
			show.LostVMs(w, lost.Vms)
		})
	})
}

// listCheckedMaintenances first checks the places whose jobs have only just ended. The controller
// would do so within a few seconds, and until then their stages are guesses.
func (c *console) listCheckedMaintenances(ctx context.Context) (*ferryv1.ListMaintenancesResponse, error) {
	list, err := c.ListMaintenances(ctx, &ferryv1.ListMaintenancesRequest{})
	if err != nil || !slices.ContainsFunc(list.Maintenances, isUnchecked) {
		return list, err
	}
	brief, cancel := context.WithTimeout(ctx, statusCheckTimeout)
	defer cancel()
	for _, m := range list.Maintenances {
		if isUnchecked(m) {
			_, _ = c.checkPowerOff(brief, m.Place, statusCheckWait) // the controller notes the answer in the maintenance
		}
	}
	return c.ListMaintenances(ctx, &ferryv1.ListMaintenancesRequest{})
}

func isUnchecked(m *ferryv1.Maintenance) bool {
	return (m.Stage == "draining" || m.Stage == "partial") && m.Opens == nil && m.NotSafe == ""
}

func (c *console) vmsOfDeadHosts(ctx context.Context, hosts []*ferryv1.Host) (vms []*ferryv1.VM, err error) {
	for _, h := range hosts {
		if h.SeemsDead() && h.Vms > 0 {
			list, err := c.ListVMs(ctx, &ferryv1.ListVMsRequest{At: h.Name})
			if err != nil {
				return nil, err
			}
			vms = append(vms, list.Vms...)
		}
	}
	return vms, nil
}
