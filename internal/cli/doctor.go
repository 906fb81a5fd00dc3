package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/install/doctor"
)

func init() { verbs = append(verbs, doctorCommand) }

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that this machine can run Ferry, and that its daemons are healthy",
		Long: `On a host, or on a machine with nothing installed, doctor tests the kernel features that
Ferry needs, QEMU, KVM and each directory for guests. Such a directory should be on
storage that other hosts share, and must be mounted so that it loses no write. On a
host with libvirt, doctor checks that libvirt obeys Ferry's hook.

For each installed daemon, doctor checks the address, the certificate, the connection
to the store, and the daemon's own health. For an agent it also sends full-sized
packets to a few other hosts, to check the MTU of the paths.

It exits with code 2 if any check fails. A warning does not fail: it means that the host
can run stand-ins, but perhaps not real guests. To try a real guest, use "ferry trial".`,
		Args: cobra.NoArgs,
	}
	dir := cmd.Flags().String("dir", install.ConfigDir, "the `directory` with the daemons' configuration")
	wait := cmd.Flags().Duration("wait", 0, "how long to wait for every check to pass, as after starting a daemon")
	return asLocal(cmd, func(cmd *cobra.Command, c *console, _ []string) error {
		findings, well := examine(cmd.Context(), *dir, *wait)
		err := c.print(findings, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			for _, f := range findings {
				fmt.Fprintf(table, "%s\t%s\t%s\n", f.Verdict(), f.Check, strings.ReplaceAll(f.Detail, "\n", "\n\t\t"))
			}
			table.Flush()
		})
		if err == nil && !well {
			return exitError{code: exitBadInput}
		}
		return err
	})
}

func examine(ctx context.Context, dir string, wait time.Duration) (findings []doctor.Finding, well bool) {
	for deadline := time.Now().Add(wait); ; time.Sleep(doctorRecheckInterval) {
		findings = doctor.Examine(ctx, dir)
		well = !slices.ContainsFunc(findings, func(f doctor.Finding) bool { return !f.OK })
		if well || time.Now().After(deadline) || ctx.Err() != nil {
			return findings, well
		}
	}
}
