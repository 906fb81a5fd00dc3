package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, eventsCommand) }

func eventsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "events [NAME...]",
		Short: "List who changed what and when, and each move's notice and outcome",
		Long: `Lists the events that the ledger keeps, oldest first. With --json, each line is one object.

Given names, it lists only the events that mention one of them: a VM, a tenant, a host,
a job, an author, or a kind such as host.cordon.`,
	}
	request := &ferryv1.ListEventsRequest{}
	// --follow shows each event as it happens. It is off because the command then never ends. Turn it on to watch a
	// maintenance. The gain was not measured. See journal/events.md.
	follow := cmd.Flags().BoolP("follow", "f", false, "go on printing events as they happen, until interrupted")
	cmd.Flags().Int32Var(&request.Last, "last", 0, "begin with the newest so many events (default: all that are kept)")
	cmd.Flags().StringVar(&request.After, "after", "", "begin after the event with this `id`")
	cmd.MarkFlagsMutuallyExclusive("last", "after")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, names []string) error {
		if *follow {
			request.Wait = durationpb.New(followEventsWait)
		}
		for {
			page, err := c.ListEvents(ctx, request)
			if *follow && ctx.Err() != nil {
				return nil
			}
			if err != nil {
				return err
			}
			if page.Missed > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "ferry: the ledger no longer keeps the next %s\n", show.Count(int(page.Missed), "event"))
			}
			if err := c.printEvents(page.Events, names); err != nil {
				return err
			}
			if len(page.Events) > 0 {
				request.After = page.Events[len(page.Events)-1].Id
			} else if !*follow {
				return nil
			}
		}
	})
}

func (c *console) printEvents(events []*ferryv1.Event, names []string) (err error) {
	encoder := json.NewEncoder(c.out)
	encoder.SetEscapeHTML(false)
	for _, event := range events {
		switch {
		case len(names) > 0 && !slices.ContainsFunc(names, event.Mentions):
		case c.json:
			err = encoder.Encode(apiJSON{event})
		default:
			_, err = fmt.Fprintln(c.out, show.Event(event))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
