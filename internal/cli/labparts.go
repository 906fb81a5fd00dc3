package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/multimachine"
)

// partFlags spread a run over several machines.
type partFlags struct {
	cmd      *cobra.Command
	part     int
	peers    []string
	services int
}

func addPartFlags(cmd *cobra.Command) *partFlags {
	f := &partFlags{cmd: cmd}
	cmd.Flags().StringSliceVar(&f.peers, "peers", nil, fmt.Sprintf("spread the run over these `machines`, which reach each other on TCP and UDP port %d", multimachine.Port))
	cmd.Flags().IntVar(&f.part, "part", 0, "this machine's place in --peers, from 0; part 0 leads, and gives the verdict")
	cmd.Flags().IntVar(&f.services, "service-machines", 0, "keep the first `N` of --peers for the control plane and the probers (default: those left over when each host, or else each rack, has one)")
	return f
}

func (f *partFlags) apply(config *lab.Config) (err error) {
	switch {
	case len(f.peers) == 0 && f.cmd.Flags().Changed("part"):
		return badInput(errors.New("--part needs --peers, the addresses of all the machines in order"))
	case f.services < 0 || f.services > 0 && f.services >= len(f.peers):
		return badInput(fmt.Errorf("--service-machines must leave at least one of the %d machines in --peers for the racks, so it cannot be %d", len(f.peers), f.services))
	case len(f.peers) == 0:
		return nil
	case f.part < 0 || f.part >= len(f.peers):
		return badInput(fmt.Errorf("--part must be from 0 to %d, one for each of --peers, not %d", len(f.peers)-1, f.part))
	}
	if config.Peers, err = multimachine.Resolve(f.cmd.Context(), f.peers); err != nil {
		return badInput(err)
	}
	config.ServiceMachines = f.services
	// The machines may share a file system.
	config.Part, config.Dir = f.part, filepath.Join(config.Dir, fmt.Sprint("part", f.part))
	return nil
}

// done ends a part other than 0, which has no verdict or report of its own.
func (f *partFlags) done(config lab.Config, asJSON bool) error {
	out := f.cmd.OutOrStdout()
	if asJSON {
		return json.NewEncoder(out).Encode(map[string]any{"part": config.Part, "record": config.Record})
	}
	_, err := fmt.Fprintf(out, "part %d is played, and its record is in %s; part 0 gives the verdict\n", config.Part, config.Record)
	return err
}
