package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/pki"
)

func init() { verbs = append(verbs, reissueCommand) }

func reissueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reissue DIR",
		Short: "Replace an expired certificate without a running cluster",
		Long: `Reissue is for when "ferry token" cannot work: the certificates of the controllers,
of the store or of the only operator have expired. Run it as root on a controller's
machine, which holds the key of the cluster's authority. It uses no network.

DIR holds the old identity.pem and ca.pem. For a holder on another machine, copy that
directory here, and copy it back afterwards. The new certificate lasts a year, and has
the old one's role and name. If the old one has been revoked, so is the new one.`,
		Example: "  ferry reissue /etc/ferry/controller\n  ferry reissue /etc/ferry/store",
		Args:    cobra.ExactArgs(1),
	}
	authorityDir := cmd.Flags().String("authority", "/etc/ferry/controller", "the `directory` that holds the authority's key, authority.pem")
	return asLocal(cmd, func(_ *cobra.Command, c *console, args []string) error {
		authority, err := pki.LoadAuthority(*authorityDir)
		if err != nil {
			return badInput(fmt.Errorf("%w\n  try: run this command as root on a controller's machine, or name the key's directory with --authority", err))
		}
		id, err := authority.Reissue(args[0])
		if err != nil {
			return badInput(err)
		}
		return c.print(map[string]any{"role": id.Role, "name": id.Name, "expires": id.Expiry()}, func(w io.Writer) {
			fmt.Fprintf(w, "reissued: %s, until %s\n", id.Peer, id.Expiry().Format(time.DateOnly))
			fmt.Fprintln(w, "  A daemon uses its new certificate once it is restarted. A holder that has been revoked stays revoked.")
		})
	})
}
