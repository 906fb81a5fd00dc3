package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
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
		printPage := func(events []*ferryv1.Event) error { return c.printEvents(mentioning(names, events)) }
		if last := int(request.Last); last > 0 && len(names) > 0 { // the API counts all events, and not just those
			var newest []*ferryv1.Event
			request.Last = 0
			err := c.readEvents(ctx, request, io.Discard, func(events []*ferryv1.Event) error {
				newest = append(newest, mentioning(names, events)...)
				newest = newest[max(len(newest)-last, 0):]
				return nil
			})
			if err := cmp.Or(err, c.printEvents(newest)); err != nil {
				return err
			}
		}
		if *follow {
			request.Wait = durationpb.New(followEventsWait)
		}
		return c.readEvents(ctx, request, cmd.ErrOrStderr(), printPage)
	})
}

// readEvents hands on each page of events, and moves the request past it. It ends with the log, or
// with ctx if the request waits for more.
func (c *console) readEvents(ctx context.Context, request *ferryv1.ListEventsRequest, warnings io.Writer, use func([]*ferryv1.Event) error) error {
	for follows := request.Wait != nil; ; {
		page, err := c.ListEvents(ctx, request)
		if follows && ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		if page.Missed > 0 {
			fmt.Fprintf(warnings, "ferry: the ledger no longer keeps the next %s\n", show.Count(int(page.Missed), "event"))
		}
		if len(page.Events) == 0 && !follows {
			return nil
		}
		if len(page.Events) > 0 {
			request.After = page.Events[len(page.Events)-1].Id
		}
		if err := use(page.Events); err != nil {
			return err
		}
	}
}

// mentioning leaves the events that mention one of the names, or all if there are no names.
func mentioning(names []string, events []*ferryv1.Event) []*ferryv1.Event {
	return slices.DeleteFunc(events, func(event *ferryv1.Event) bool { return len(names) > 0 && !slices.ContainsFunc(names, event.Mentions) })
}

func (c *console) printEvents(events []*ferryv1.Event) (err error) {
	encoder := json.NewEncoder(c.out)
	encoder.SetEscapeHTML(false)
	for _, event := range events {
		if c.json {
			err = encoder.Encode(apiJSON{event})
		} else {
			_, err = fmt.Fprintln(c.out, show.Event(event))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
