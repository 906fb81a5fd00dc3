package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/door"
)

// ferry-door.service runs `libvirt-door DATA`, with the agent's data directory.
func init() {
	hidden("libvirt-door", 1, func(_ *cobra.Command, args []string) error {
		return door.Start(libvirt.DefaultDaemon, libvirt.MarkersIn(args[0]))
	})
}
