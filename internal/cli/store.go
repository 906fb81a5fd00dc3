package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/system/priority"
)

func init() { verbs = append(verbs, storeCommand) }

func storeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run a member of the store, or check, back up or restore the store",
		Long: `The store holds the ledger: the record of which host runs each VM. Start 1, 3 or 5
members, all with the same --store list.

A member that restarts catches up from the others before it votes, even if its disk is
old or empty. If a majority restarts, the store waits for all its members, and starts again
from the most recent disk. Every host then reports which VMs it runs. Each such start is
called an incarnation. To start without a member that is lost, see "ferry store begin".`,
	}
	cmd.AddCommand(storeStatusCommand(), storeBeginCommand(), storeBackupCommand(), storeRestoreCommand())
	return asDaemon(cmd, pki.Store, func(ctx context.Context, node *daemon.Node) error {
		priority.SetLowLatency()
		return store.Run(ctx, node)
	})
}

// A storeConsole is one run of a verb on a member's machine, as that member.
type storeConsole struct {
	*console
	config daemon.Config
	id     *pki.Identity
}

func onMember(cmd *cobra.Command, run func(ctx context.Context, s storeConsole, args []string) error) *cobra.Command {
	path := cmd.Flags().String("config", install.ConfigFile(install.ConfigDir, pki.Store), "the member's configuration `file`")
	return asLocal(cmd, func(cmd *cobra.Command, c *console, args []string) (err error) {
		s := storeConsole{console: c}
		if s.config, err = install.ReadDaemon(*path); err == nil {
			s.id, err = pki.Load(s.config.Certs)
		}
		if err != nil {
			return badInput(fmt.Errorf("%w\n  try: the same command as root, on a member of the store", err))
		}
		if err := s.id.RecallRevocations(s.config.Certs); err != nil { // or a revoked member's word would count
			return err
		}
		announceCluster(cmd, fmt.Sprintf("store members %s, from %s", daemon.Addrs(s.config.Store), *path))
		return run(cmd.Context(), s, args)
	})
}

// A listedMember is a member as `ferry store status` gives it.
type listedMember struct {
	Addr        netip.Addr `json:"addr"`
	State       string     `json:"state"`
	Incarnation string     `json:"incarnation"`
	Trouble     string     `json:"trouble"`
	SetAside    []string   `json:"set_aside,omitzero"`
}

func storeStatusCommand() *cobra.Command {
	return onMember(&cobra.Command{
		Use:   "status",
		Short: "Show the state of each member, and exit 0 only if all of them are serving",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s storeConsole, _ []string) (unwell error) {
		var members []listedMember
		for i, a := range store.AskAll(ctx, daemon.Client(s.id, pki.Store, ""), s.config.Store) {
			member := listedMember{s.config.Store[i], string(a.Stage), a.Cluster.Incarnation, a.Trouble, a.SetAside}
			if a.Err != nil {
				member.State, member.Trouble = "unreachable", a.Err.Error()
			} else if a.Leads && a.Serving() {
				member.State = "leading"
			}
			members = append(members, member)
			if !a.Serving() {
				unwell = exitError{code: exitFailed}
			}
		}
		return cmp.Or(s.print(members, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "MEMBER\tSTATE\tINCARNATION\t")
			for _, m := range members {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", m.Addr, m.State, m.Incarnation, m.Trouble)
			}
			table.Flush()
			for _, m := range members {
				for _, dir := range m.SetAside {
					fmt.Fprintf(w, "%s has set aside %s, which may hold writes that the store lacks; delete it once you have no use for them\n", m.Addr, dir)
				}
			}
		}), unwell)
	})
}

func storeBeginCommand() *cobra.Command {
	var accepted daemon.Addrs
	cmd := onMember(&cobra.Command{
		Use:   "begin",
		Short: "Start the store again without members whose disks are lost",
		Long: `After a majority of its members have restarted, the store waits for all of them,
because a missing member may have the only copy of a confirmed write. If you can, start
that member, and do not use this command.

Without --without, the command changes nothing. It names the members for which the store
waits, and says what may be lost.

WARNING: If the disk of a member that is present is old or empty, the store loses every
write that only the missing members have.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s storeConsole, _ []string) error {
		client := daemon.Client(s.id, pki.Store, "")
		lacking, err := store.Lacking(ctx, client, s.config.Store)
		switch without := daemon.Addrs(lacking); {
		case err != nil:
			return exitError{exitRefused, fmt.Errorf("%w\n  nothing was changed", err)}
		case len(lacking) == 0:
			return exitError{exitRefused, errors.New("every member is present, so the store begins by itself; `ferry store status` shows how far it is\n  nothing was changed")}
		case slices.ContainsFunc(lacking, func(a netip.Addr) bool { return !slices.Contains(accepted, a) }):
			return exitError{exitRefused, fmt.Errorf("the store waits for the disks of %s\n  %s\n  nothing was changed\n  try: start or repair those members; or, to accept that, ferry store begin --without %[1]s", without, mayBeLost)}
		}
		if err := store.Waive(ctx, client, s.config.Store, lacking); err != nil {
			return err
		}
		return s.print(map[string]any{"without": lacking}, func(w io.Writer) {
			fmt.Fprintf(w, "the store is serving, without the disks of %s\n  %s\n", daemon.Addrs(lacking), mayBeLost)
		})
	})
	// --without lets the store serve although some members cannot start. It is unset because one of those may have the
	// only copy of a write. Set it if they will not be back soon. See journal/bugs/bug-01-one-lost-disk.md.
	cmd.Flags().Var(&accepted, "without", "the members whose disks to do without")
	return cmd
}

const mayBeLost = `if the members that are present have all kept their disks as they were, no write is lost
  if one has an old or empty disk, every write since then may be lost: stopped VMs, networks, cordons, schedules and history`

func storeBackupCommand() *cobra.Command {
	return onMember(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save a consistent copy of the ledger while the store runs",
		Long: `Backup replaces FILE whole, or not at all. FILE may also be a pipe, or /dev/stdout, in which
case the command's own message goes to standard error.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, s storeConsole, args []string) error {
		client := ledger.Open(s.id, s.config.Store)
		defer client.Close()
		var backup bytes.Buffer
		records, err := client.Backup(ctx, &backup)
		if err == nil {
			err = s.save(ctx, args[0], backup.Bytes())
		}
		if err != nil {
			return fmt.Errorf("back up to %s: %w", args[0], err)
		}
		return s.print(map[string]any{"file": args[0], "records": records}, func(w io.Writer) { fmt.Fprintf(w, "saved %d records in %s\n", records, args[0]) })
	})
}

func storeRestoreCommand() *cobra.Command {
	var authority string
	var loseDefinitions bool
	cmd := onMember(&cobra.Command{
		Use:   "restore FILE",
		Short: "Restore a backup to this member's disk",
		Long: `To restore a backup:

  1. Stop every member of the store.
  2. Run this command on one member.
  3. Start every member, in any order.

Each host then corrects the records of the VMs that it runs. No VM is stopped, and none
runs twice, however old the backup is.

The store waits for all its members. Start the restored one within an hour: after that,
the backup no longer overrules records that were written later.

Domains' definitions are encrypted. They open with this member's key, if it had that key at
the backup, or with the authority's, which a controller on this machine has.

WARNING: Cordons and deletions made after the backup may be forgotten, and every open
token ends. Revocations stay.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, s storeConsole, args []string) error {
		file, err := os.ReadFile(args[0])
		if err != nil {
			return badInput(err)
		}
		keys, err := pki.LoadAuthorityKeys(cmp.Or(authority, install.CertsDir(filepath.Dir(filepath.Clean(s.config.Certs)), pki.Controller)))
		if err != nil && authority != "" {
			return badInput(err)
		}
		records, err := ledger.ParseBackup(file, s.id, keys...)
		if sealed := errors.Is(err, ledger.ErrSealed); sealed && !loseDefinitions {
			return badInput(fmt.Errorf(`read %s: %w; nothing was restored
  try: --authority DIR, with a copy of a controller's /etc/ferry/controller, or any directory that has the %s of the backup's time; or if that key is lost, --lose-definitions, which restores all else`, args[0], err, pki.AuthorityKeyFile))
		} else if err != nil && !sealed {
			return badInput(fmt.Errorf("read %s: %w", args[0], err))
		}
		if err := store.Restore(ctx, s.id, s.config, records); err != nil {
			return err
		}
		return s.print(map[string]any{"records": len(records)}, func(w io.Writer) {
			fmt.Fprintf(w, "restored %d records; start every member\n", len(records))
		})
	})
	cmd.Flags().StringVar(&authority, "authority", "", "a `directory` with the authority's key (default: that of this machine's controller)")
	// --lose-definitions restores a backup whose keys are gone. It is off because no dead host's domain can then be
	// evacuated. Turn it on only if no copy of the authority is left. See journal/bugs/bug-852-secrets-in-backups.md.
	cmd.Flags().BoolVar(&loseDefinitions, "lose-definitions", false, "if no key opens the domains' definitions, restore without them")
	return cmd
}
