package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
)

func init() { verbs = append(verbs, tokenCommand, renewCommand, revokeCommand) }

// An enrollment is one run of a verb about certificates.
type enrollment struct {
	*console
	client   enroll.Client
	certs    string
	identity *pki.Identity
}

func asEnrollment(cmd *cobra.Command, run func(ctx context.Context, e enrollment, args []string) error) *cobra.Command {
	clusterFlag(cmd)
	return asLocal(cmd, func(cmd *cobra.Command, c *console, args []string) error {
		config, err := findCluster(cmd)
		if err != nil {
			return badInput(err)
		}
		announceCluster(cmd, config.String())
		id, err := pki.Load(config.Certs)
		if err != nil {
			return badInput(err)
		}
		if now := time.Now(); now.After(id.Expiry()) {
			return badInput(errors.New(expiryWarning(id.Peer, id.Expiry(), now)))
		}
		if config.Lab {
			return badInput(errors.New("a lab makes its own certificates, and this command does not work on one; name a real cluster with --config"))
		}
		return run(cmd.Context(), enrollment{c, enroll.NewClient(id, config.Controllers), config.Certs, id}, args)
	})
}

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Create a token that lets a machine or a person join the cluster",
		Long: `Pass the token to "ferry join" on the new machine.

A token without --name admits any number of new hosts until it expires. A token with
--name works once, and for any role. Use one for a person, for a daemon of the control
plane, or to replace a certificate that has expired, was lost or was revoked.

A token ends early if its holder or its maker is revoked, or the authority is rotated.
One without --name also ends when any host is revoked, and one with --name when the
whole store is restarted or restored.`,
		Example: "  ferry token\n  ferry token --role viewer --name dana --expires 24h",
		Args:    cobra.NoArgs,
	}
	var holder pki.Peer
	cmd.Flags().StringVar((*string)(&holder.Role), "role", string(pki.Host), "the role to admit: host (an agent), viewer, operator, controller, reflector or store")
	cmd.Flags().StringVar(&holder.Name, "name", "", "the name to admit; required for every role except host")
	lifetime := cmd.Flags().Duration("expires", time.Hour, "how long the token is valid")
	return asEnrollment(cmd, func(ctx context.Context, e enrollment, _ []string) error {
		token, err := e.client.Invite(ctx, holder, *lifetime)
		if err != nil {
			return err
		}
		return e.print(map[string]any{"token": token.String(), "expires": time.Now().Add(*lifetime)}, func(w io.Writer) { fmt.Fprintln(w, token) })
	})
}

func renewCommand() *cobra.Command {
	return asEnrollment(&cobra.Command{
		Use:   "renew",
		Short: "Replace your key and certificate with new ones that last a year",
		Long: `Renew is for operators and viewers, and works only before the certificate has expired.
Daemons renew their own certificates, four months before they expire.
For a certificate that has expired, see "ferry token" and "ferry reissue".`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, e enrollment, _ []string) error {
		if err := e.client.Renew(ctx, e.certs); err != nil {
			return err
		}
		id, err := pki.Load(e.certs)
		if err != nil {
			return err
		}
		return e.print(map[string]any{"role": id.Role, "name": id.Name, "expires": id.Expiry()}, func(w io.Writer) {
			fmt.Fprintf(w, "renewed: %s, until %s\n", id.Peer, id.Expiry().Format(time.DateOnly))
		})
	})
}

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke ROLE NAME",
		Short: "Revoke every certificate of a machine or a person",
		Long: `Every daemon refuses the holder from now on, and closes its connections. The holder's
tokens end too, and so do those that it has made. A revoked host's VMs keep running, but
cannot be moved, and the moves to and from it are aborted. Drain the host first, unless
it has been broken into.`,
		Example: "  ferry revoke operator dana\n  ferry revoke host r0h7",
		Args:    cobra.ExactArgs(2),
	}
	// --force revokes a holder that the store does not know. It is off because a mistyped name would then seem revoked.
	// Turn it on for a certificate that ferry init made. The gain was not measured. See journal/audit.md.
	force := cmd.Flags().Bool("force", false, "revoke a holder of which the store has no record, such as one that ferry init made")
	return asEnrollment(cmd, func(ctx context.Context, e enrollment, args []string) error {
		holder := pki.Peer{Role: pki.Role(args[0]), Name: args[1]}
		if err := e.client.Revoke(ctx, holder, *force); err != nil {
			return err
		}
		return e.print(map[string]any{"role": holder.Role, "name": holder.Name}, func(w io.Writer) {
			fmt.Fprintf(w, "revoked: %s\n  to admit it again: ferry token --role %s --name %s\n", holder, holder.Role, holder.Name)
		})
	})
}
