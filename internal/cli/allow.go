package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
)

func init() { verbs = append(verbs, allowCommand) }

func allowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allow [ENTRY...]",
		Short: "Show or change what libvirt's domains may use, on every host",
		Long: `A host takes a domain from another host only if the domain uses nothing but ordinary devices,
files in the usual places, and what is allowed here or in its agent's domains-may-use.
A dry run prints the command that its domains need. Allow adds entries, and prints the whole list.

A change holds for every later check, with no restart. It does not affect a domain that runs.
Any host can give any of its domains whatever is allowed, so allow no more than they need.`,
		Example: `  ferry allow rbd://10.0.5.1:6789/vms volume-secrets 'logs:/var/lib/nova/instances/{uuid}'
  ferry allow --remove volume-secrets`,
	}
	remove := cmd.Flags().Bool("remove", false, "take the entries out of the list")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		entries, err := c.allow(ctx, args, *remove)
		if err != nil {
			return err
		}
		return c.print(append([]string{}, entries...), func(w io.Writer) {
			for _, entry := range entries {
				fmt.Fprintln(w, entry)
			}
			if len(entries) == 0 {
				fmt.Fprintln(c.status, "nothing is allowed beyond the defaults, and each agent's own domains-may-use")
			}
		})
	})
}

// allow returns the fleet's list as the command leaves it.
func (c *console) allow(ctx context.Context, entries []string, remove bool) ([]string, error) {
	if remove && len(entries) == 0 {
		return nil, badInput(errors.New("name the entries to remove; `ferry allow` lists them"))
	}
	if !remove && len(entries) > 0 {
		if _, err := mayuse.Edit(nil, entries, nil); err != nil {
			return nil, badInput(err)
		}
		changed, err := c.Allow(ctx, &ferryv1.AllowRequest{Add: entries})
		if _, risky := mayuse.Divide(entries); err == nil && len(risky) > 0 {
			c.warnOf([]string{fmt.Sprintf("keep %q %s", risky, mayuse.Risk)})
		}
		return changed.GetEntries(), err
	}
	list, err := c.ListAllowed(ctx, &ferryv1.ListAllowedRequest{})
	if err != nil || !remove {
		return list.GetEntries(), err
	}
	for _, entry := range entries {
		if !slices.Contains(list.Entries, entry) { // a mistyped one would stay allowed
			return nil, badInput(fmt.Errorf("%q is not in the list, so nothing was removed; `ferry allow` shows the list", entry))
		}
	}
	changed, err := c.Allow(ctx, &ferryv1.AllowRequest{Remove: entries})
	return changed.GetEntries(), err
}
