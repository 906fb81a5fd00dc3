package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func init() { verbs = append(verbs, authorityCommand) }

func authorityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "authority",
		Short: "Rotate the cluster's certificate authority, while VMs run and move",
		Long: `A rotation has three stages. Finish each everywhere before you begin the next.

  trusted  "new" makes an authority. Run "trust" on every machine, and restart its daemons.
  renewed  Run "switch" on each controller's machine, and restart the controller. Daemons
           then renew their certificates by themselves. People run "ferry renew".
  retired  Run "retire" on every machine, and restart its daemons.

"check" says whether a stage is finished. docs/rotation.md has the whole procedure.`,
	}
	cmd.AddCommand(authorityNewCommand(), authorityTrustCommand(), authoritySwitchCommand(), authorityRetireCommand(), authorityCheckCommand())
	return cmd
}

func authorityNewCommand() *cobra.Command {
	return asEnrollment(&cobra.Command{
		Use:   "new DIR",
		Short: "Make the cluster's next authority",
		Long: `New creates DIR, with the new authority's certificate in ca.pem and its key in
authority.pem. Each role also gets a pass, such as host.pass, without which the new authority
renews no old certificate. New changes nothing in the cluster.

WARNING: Copy authority.pem only to the controllers, and each pass only to the holders of
its role. Lock DIR away or delete it afterwards.`,
		Args: cobra.ExactArgs(1),
	}, func(_ context.Context, e enrollment, args []string) error {
		authority, err := e.identity.NewSuccessor(args[0])
		if err != nil {
			return badInput(err)
		}
		return e.print(map[string]any{"authority": authority.Name()}, func(w io.Writer) {
			fmt.Fprintf(w, "made: %s\n  next: copy %s to every machine, with the passes of its roles, and there run `ferry authority trust`\n", authority.Name(), filepath.Join(args[0], pki.AuthorityFile))
		})
	})
}

func authorityTrustCommand() *cobra.Command {
	return asChangeOfTrust(&cobra.Command{
		Use:   "trust FILE [PASS...]",
		Short: "Make this machine trust another authority as well",
		Long: `FILE is the ca.pem that "ferry authority new" wrote. Name the pass of each role that this
machine has, too: a holder needs it to get a certificate from the new authority. A
controller needs none. Trust uses no network.`,
		Example: "  ferry authority trust ca.pem host.pass\n  ferry authority trust next/ca.pem next/operator.pass --dir ~/.config/ferry",
		Args:    cobra.MinimumNArgs(1),
	}, pki.Roles, func(holders, args []string) error {
		return forEach(holders, func(certs string) error {
			if err := pki.Trust(certs, args[0]); err != nil {
				return err
			}
			return forEach(args[1:], func(pass string) error { return pki.TakePass(certs, pass) })
		})
	})
}

func authoritySwitchCommand() *cobra.Command {
	return asChangeOfTrust(&cobra.Command{
		Use:   "switch DIR",
		Short: "Make this machine's controller sign as the new authority",
		Long: `DIR holds the authority.pem that "ferry authority new" wrote. Switch replaces the old
authority's key with it, and reissues the controller's certificate. It uses no network.

WARNING: Run "ferry authority check trusted" first. A daemon that does not trust the
new authority refuses this controller.`,
		Args: cobra.ExactArgs(1),
	}, []pki.Role{pki.Controller}, func(holders, args []string) error {
		authority, err := pki.LoadAuthority(args[0])
		if err != nil {
			return err
		}
		return forEach(holders, authority.TakeOver)
	})
}

func authorityRetireCommand() *cobra.Command {
	return asChangeOfTrust(&cobra.Command{
		Use:   "retire",
		Short: "Make this machine trust only the newest authority",
		Long: `Retire changes nothing if a certificate on this machine is still from an old authority.
It uses no network.

WARNING: Run "ferry authority check renewed" first. This machine's daemons will refuse
every daemon and every person that has not renewed.`,
		Args: cobra.NoArgs,
	}, pki.Roles, func(holders, _ []string) error {
		if err := forEach(holders, pki.CheckRetirement); err != nil {
			return exitError{exitRefused, err}
		}
		return forEach(holders, pki.Retire)
	})
}

func forEach(paths []string, do func(path string) error) error {
	for _, path := range paths {
		if err := do(path); err != nil {
			return err
		}
	}
	return nil
}

// asChangeOfTrust has cmd call change with the certificate directories of this machine's
// holders that have one of the roles, and then print what each of them trusts.
func asChangeOfTrust(cmd *cobra.Command, roles []pki.Role, change func(holders, args []string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", install.ConfigDir, "the `directory` that ferry init or ferry join wrote; for a person, ~/.config/ferry")
	return asLocal(cmd, func(_ *cobra.Command, c *console, args []string) error {
		var holders []string
		for _, role := range roles {
			certs := install.CertsDir(*dir, role)
			if _, err := os.Stat(certs); !errors.Is(err, os.ErrNotExist) {
				holders = append(holders, certs)
			}
		}
		if len(holders) == 0 {
			return badInput(fmt.Errorf("%s holds no certificate with a role among %v; name another directory with --dir", *dir, roles))
		}
		if err := change(holders, args); errors.As(err, new(exitError)) {
			return err
		} else if err != nil {
			return badInput(err)
		}
		return printTrust(c, holders)
	})
}

func printTrust(c *console, holders []string) error {
	var all []map[string]any
	var text strings.Builder
	for _, certs := range holders {
		id, err := pki.Load(certs)
		if err != nil {
			return err
		}
		all = append(all, map[string]any{"role": id.Role, "name": id.Name, "issuer": id.Issuer(), "trusted": id.Authorities()})
		fmt.Fprintf(&text, "%s has a certificate from %s, and trusts %s\n", id.Peer, id.Issuer(), strings.Join(id.Authorities(), " and "))
		if pki.LacksPass(certs) {
			fmt.Fprintf(&text, "  It cannot renew its certificate until you give %s to `ferry authority trust`.\n", id.Role.PassFile())
		}
	}
	return c.print(all, func(w io.Writer) {
		fmt.Fprintf(w, "%s  A daemon takes the change up when it is restarted.\n", &text)
	})
}

func authorityCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check trusted|renewed|retired",
		Short: "Say whether every daemon has reached a stage of the rotation",
		Long: `Check has a controller shake hands with every running daemon. It exits 0 if they have
all reached the stage, and 3 if not. The new authority is the newest that you trust
yourself, so run "ferry authority trust" on your own directory first.

Check cannot see people, nor hosts that are declared down and do not answer. Those that
miss the rotation must join again, with a token from "ferry token --name". But it waits for
a host that has not reported since a wipe or a restore of the store, until that is fenced.`,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"trusted", "renewed", "retired"},
	}
	patience := cmd.Flags().Duration("wait", 0, "how long to wait for the stage")
	return asEnrollment(cmd, func(ctx context.Context, e enrollment, args []string) error {
		authority, deadline := e.identity.NewestAuthority(), time.Now().Add(*patience)
		rests := wait.Backoff{First: firstSurveyRest, Last: lastSurveyRest}
		for {
			survey, err := e.client.Survey(ctx)
			if err != nil {
				return err
			}
			obstacles := enroll.Obstacles(survey, authority, enroll.Stages[args[0]])
			if len(obstacles) == 0 || time.Now().After(deadline) || !wait.For(ctx, rests.Next()) {
				return printStage(e.console, args[0], authority, obstacles)
			}
		}
	})
}

func printStage(c *console, stage, authority string, obstacles []string) error {
	reached := len(obstacles) == 0
	err := c.print(map[string]any{"stage": stage, "authority": authority, "reached": reached, "obstacles": obstacles}, func(w io.Writer) {
		if reached {
			fmt.Fprintf(w, "%s: every daemon has reached this stage of the rotation to %s\n", stage, authority)
		} else {
			fmt.Fprintf(w, "NOT %s: the rotation to %s has not reached this stage\n  %s\n", stage, authority, strings.Join(obstacles, "\n  "))
		}
	})
	if err == nil && !reached {
		return exitError{code: exitRefused}
	}
	return err
}
