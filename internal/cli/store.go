package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
)

func init() { verbs = append(verbs, storeCommand) }

func storeCommand() *cobra.Command {
	return asDaemon(&cobra.Command{
		Use:   "store",
		Short: "Run one member of the store, which holds the ledger",
		Long: `Run one member of the store, which holds the ledger.

Start 1, 3 or 5 members with the same --store list. A member that restarts, with
its disk or without, catches up from the others before it votes. If a majority
restarts, the store begins again from the best disk, as a new incarnation.`,
	}, pki.Store, store.Run)
}
