package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, auditCommand) }

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Check the ledger and every endpoint's routes, and repair them",
		Long: `Audit first checks the ledger: that no two VMs share an address, and that every VM
runs on the host that its record names. It then compares the routes that every
endpoint forwards by with the ledger. An endpoint that is behind is sent the route
again. Where one is ahead, the VM gets a higher sequence. A route that no VM has
is removed. Audit is safe to run during a drain.

It exits 0 if every endpoint answered, and all that was wrong was repaired.`,
		Args: cobra.NoArgs,
	}
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, _ []string) error {
		audit, err := c.AuditRoutes(ctx, &ferryv1.AuditRoutesRequest{})
		if err == nil {
			err = c.print(apiJSON{audit}, func(w io.Writer) { showAudit(w, audit) })
		}
		if err == nil && audit.Failure() != "" {
			return exitError{code: exitFailed}
		}
		return err
	})
}

func showAudit(w io.Writer, audit *ferryv1.AuditRoutesResponse) {
	var findings []string
	if n := len(audit.WrongRecords); n > 0 {
		findings = append(findings, show.Count(n, "wrong record"))
	}
	if n := len(audit.Wrong); n > 0 {
		findings = append(findings, show.Count(n, "wrong route"))
	}
	verdict := cmp.Or(strings.Join(findings, " and "), "all agree with the ledger")
	outcome := map[bool]string{true: "repaired", false: "not repaired"}
	fmt.Fprintf(w, "audited %s: %s\n", show.Count(int(audit.Endpoints), "endpoint"), verdict)
	for _, r := range audit.WrongRecords {
		fmt.Fprintf(w, "  %s\n    %s: %s\n", r.Problem, outcome[r.Repaired], r.Remedy)
	}
	for _, r := range audit.Wrong {
		fmt.Fprintf(w, "  %s is %s, but %s had %s\n    %s: %s\n", r.Subject, r.Ledger, show.Names(r.Endpoints), r.Found, outcome[r.Repaired], r.Remedy)
	}
	if len(audit.Unanswered) > 0 {
		fmt.Fprintf(w, "no answer from %s\n  try: start the agent or mend its link; or if the host is powered off, ferry host down %s\n",
			show.Names(audit.Unanswered), audit.Unanswered[0])
	}
}
