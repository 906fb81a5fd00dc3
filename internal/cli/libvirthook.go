package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/hook"
)

// The stub of libvirt's hook runs `libvirt-hook OPERATION MARKERS UUID`, or `libvirt-hook daemon MARKERS PID`.
func init() {
	hidden("libvirt-hook", 3, func(cmd *cobra.Command, args []string) error {
		operation, markers, subject := args[0], libvirt.Markers(args[1]), args[2]
		if operation == "daemon" {
			return hook.DaemonStarts(markers, subject)
		}
		err := hook.Run(operation, markers, subject, cmd.InOrStdin())
		if errors.As(err, new(hook.Refusal)) {
			return exitError{exitRefused, err}
		}
		return err
	})
}
