package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, auditCommand) }

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Compare every endpoint's routes with the ledger, and repair them",
		Long: `Audit compares the routes that every endpoint forwards by with the ledger. An
endpoint that is behind is sent the route again. Where one is ahead, the VM's host
advertises a higher sequence. It is safe to run during a drain.

It exits 0 if every endpoint answered, and all that differed was repaired.`,
		Args: cobra.NoArgs,
	}
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, _ []string) error {
		audit, err := c.AuditRoutes(ctx, &ferryv1.AuditRoutesRequest{})
		if err == nil {
			err = c.print(apiJSON{audit}, func(w io.Writer) { showAudit(w, audit) })
		}
		if err == nil && (len(audit.Unanswered) > 0 || slices.ContainsFunc(audit.Wrong, func(r *ferryv1.WrongRoute) bool { return !r.Repaired })) {
			return exitError{code: exitFailed}
		}
		return err
	})
}

func showAudit(w io.Writer, audit *ferryv1.AuditRoutesResponse) {
	verdict := "all agree with the ledger"
	if len(audit.Wrong) > 0 {
		verdict = show.Count(len(audit.Wrong), "wrong route")
	}
	fmt.Fprintf(w, "audited %s: %s\n", show.Count(int(audit.Endpoints), "endpoint"), verdict)
	for _, r := range audit.Wrong {
		outcome := "not repaired"
		if r.Repaired {
			outcome = "repaired"
		}
		fmt.Fprintf(w, "  %s is %s, but %s had %s\n    %s: %s\n", r.Subject, r.Ledger, show.Names(r.Endpoints), r.Found, outcome, r.Remedy)
	}
	if len(audit.Unanswered) > 0 {
		fmt.Fprintf(w, "no answer from %s\n  try: start the agent or mend its link; or if the host is powered off, ferry host down %s\n",
			show.Names(audit.Unanswered), audit.Unanswered[0])
	}
}
