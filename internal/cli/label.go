package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

func hostLabelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "label RACK|HOST [KEY=VALUE...]",
		Short: "Show or change hosts' labels, which a VM's policy can require",
		Long: `Label sets labels on a host, or on each host that a rack has now, and shows the result.
KEY= removes a label. Other labels stay as they are.

No move, return, create, start or evacuation puts a VM on a host that lacks a label which
the VM requires: see "ferry vm policy --require". Removing a label cancels the moves that
needed it. A VM that runs on the host already stays there, and a warning names it.`,
		Example: `  ferry host label r0 cpu=genoa licence=oracle
  ferry host label r0h3 licence=`,
		Args: cobra.MinimumNArgs(1),
	}
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		hosts, err := c.label(ctx, args[0], args[1:])
		if err != nil {
			return err
		}
		return c.print(listJSON(hosts), func(w io.Writer) { show.Labels(w, hosts) })
	})
}

func (c *console) label(ctx context.Context, place string, pairs []string) ([]*ferryv1.Host, error) {
	if len(pairs) == 0 {
		list, err := c.ListHosts(ctx, &ferryv1.ListHostsRequest{At: place})
		return list.GetHosts(), err
	}
	request := &ferryv1.LabelHostsRequest{Place: place, Labels: map[string]string{}}
	for _, pair := range pairs {
		if err := fleet.ParseLabelChanges(request.Labels, pair); err != nil {
			return nil, badInput(err)
		}
	}
	labelled, err := c.LabelHosts(ctx, request)
	c.warnOf(labelled.GetWarnings())
	return labelled.GetHosts(), err
}

func (c *console) warnOf(warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(c.status, "warning:", warning)
	}
}
