package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
)

func clusterFlag(cmd *cobra.Command) {
	cmd.Flags().String("config", "", "the operator.yaml `file` of the cluster to use (default: $FERRY_CONFIG, or else the only cluster found in the lab's directory, ~/.config/ferry and /etc/ferry)")
}

func findCluster(cmd *cobra.Command) (client.Config, error) {
	if path := cmd.Flag("config").Value.String(); path != "" {
		return client.ReadConfig(path)
	}
	return client.Find()
}

func connectTo(config client.Config, leaderTimeout time.Duration) (*client.Client, error) {
	config.LeaderTimeout = leaderTimeout
	return client.New(config)
}

// announceCluster tells the operator which cluster the command is about to use.
func announceCluster(cmd *cobra.Command, cluster string) { printNotice(cmd, "cluster: "+cluster) }

// expiryWarning is the notice for a person whose certificate should be renewed, or
// empty. Nothing renews it for them, and an expired one cannot renew itself.
func expiryWarning(holder pki.Peer, expiry, now time.Time) string {
	switch date := expiry.Format(time.DateOnly); {
	case now.After(expiry):
		return fmt.Sprintf("WARNING: your certificate expired on %s. Ask an operator for a token from `ferry token --role %s --name %s`, and run `ferry join TOKEN`. If no operator can, see `ferry reissue --help`.", date, holder.Role, holder.Name)
	case expiry.Sub(now) < enroll.RenewWithin:
		return fmt.Sprintf("WARNING: your certificate expires on %s. Run `ferry renew` before then, or you will be locked out.", date)
	}
	return ""
}

func warnOfExpiry(cmd *cobra.Command, config client.Config) {
	if id, err := pki.Load(config.Certs); err == nil { // or else connecting reports the error
		if warning := expiryWarning(id.Peer, id.Expiry(), time.Now()); warning != "" {
			printNotice(cmd, warning)
		}
	}
}

// printNotice writes a line to standard error, even with --json, unless the line
// would then land among the JSON.
func printNotice(cmd *cobra.Command, line string) {
	if asJSON, _ := cmd.Flags().GetBool("json"); !asJSON || !oneFile(cmd.OutOrStdout(), cmd.ErrOrStderr()) {
		fmt.Fprintln(cmd.ErrOrStderr(), line)
	}
}

// oneFile reports whether a and b lead to the same file or pipe, as after 2>&1. A
// terminal does not count, since a person reads it.
func oneFile(a, b io.Writer) bool {
	stat := func(w io.Writer) (info os.FileInfo) {
		if file, ok := w.(*os.File); ok {
			info, _ = file.Stat()
		}
		return info
	}
	first, second := stat(a), stat(b)
	return os.SameFile(first, second) && first.Mode()&os.ModeCharDevice == 0
}
