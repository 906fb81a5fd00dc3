package qemubench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A domain is a guest that `virsh migrate --live` moves. Its time includes starting the destination, as Ferry's does.
type domain struct {
	name     string
	from, to libvirtd.Daemon
	tuning   Tuning
}

// startLibvirt empties dir, which must lie outside the sandbox's /run: each daemon has its own.
func (h *hosts) startLibvirt(ctx context.Context, dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return wait.Each([]*host{h.source, h.destination}, func(host *host) error {
		return libvirtd.Daemon(host.Name).Start(ctx, libvirtd.Host{Disk: filepath.Join(dir, host.Name)}, host.ns.Start)
	})
}

func bootDomain(ctx context.Context, h *hosts, spec fleet.Spec, tuning Tuning) (mover, error) {
	d := domain{spec.Name, libvirtd.Daemon(h.source.Name), libvirtd.Daemon(h.destination.Name), tuning}
	return d, cmp.Or(d.from.Boot(ctx, spec), d.from.Virsh(ctx, "migrate-setmaxdowntime", d.name, fmt.Sprint(tuning.downtimeLimit())))
}

func (d domain) move(ctx context.Context) (arrived bool, err error) {
	var args []string
	if d.tuning.AutoConverge {
		args = append(args, "--auto-converge")
	}
	if d.tuning.Multifd {
		args = append(args, "--parallel", "--parallel-connections", fmt.Sprint(multifdChannels))
	}
	if err = d.from.Migrate(ctx, d.name, d.to, destinationAddr, args...); ctx.Err() != nil {
		return false, nil
	}
	return err == nil, err
}
