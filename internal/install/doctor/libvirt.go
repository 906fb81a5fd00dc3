package doctor

import (
	"context"
	"errors"
	"os"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// examineLibvirt finds nothing on a host that has no libvirt, or whose agent leaves it alone.
func examineLibvirt(ctx context.Context, daemon libvirt.Daemon, markers libvirt.Markers) []Finding {
	if _, err := os.Stat(string(daemon)); err != nil {
		return nil
	}
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	conn, err := daemon.Dial(ctx)
	if err == nil {
		err = conn.CheckHook(markers)
	}
	if errors.Is(err, libvirt.ErrNoAnswer) {
		err = warning{err}
	}
	return []Finding{finding("libvirt", "obeys Ferry's hook", err)}
}
