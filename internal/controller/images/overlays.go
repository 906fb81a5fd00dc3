package images

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A VM that wrote to another VM's backing file would ruin that VM's disk. An overlay that runs has
// its backing files locked. Those of any other are named only in its image, so a host reads that.

var errBackingFile = errors.New("a VM that wrote to it would ruin that VM's disk; give this one a copy, or an overlay made with qemu-img create -b")

var errUnreadOverlay = errors.New("the disk may be a backing file")

// backingFiles remembers what hosts have read. That cannot go out of date, since an ID covers its disk's backing files.
type backingFiles struct {
	mu sync.Mutex
	of map[fleet.DiskID][]string // fingerprints
}

func (b *backingFiles) recall(id fleet.DiskID) (fingerprints []string, known bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	fingerprints, known = b.of[id]
	return fingerprints, known
}

func (b *backingFiles) remember(id fleet.DiskID, fingerprints []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.of == nil {
		b.of = map[fleet.DiskID][]string{}
	}
	b.of[id] = fingerprints
}

func (b *backingFiles) keepOnly(ids map[fleet.DiskID]bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.of, func(id fleet.DiskID, _ []string) bool { return !ids[id] })
}

// An unreadPolicy says what becomes of an overlay that no host can read. It stands in the way
// of a new disk, but not of one that is on record: one dead host would stop every boot.
type unreadPolicy bool

const (
	refuseUnread unreadPolicy = false
	ignoreUnread unreadPolicy = true
)

// checkBacksNoVM fails if an image, which is to become a VM's own disk, is a backing file of a VM that does not run.
// The image is nil if the VM's host could not inspect it.
func (g *Guard) checkBacksNoVM(ctx context.Context, vm fleet.VM, image *agentv1.DiskLayer, unread unreadPolicy) error {
	if image == nil {
		return nil
	}
	var overlays []diskOwner
	ids := map[fleet.DiskID]bool{}
	for other, state := range g.Fleet.All() {
		mayBeOverlay := other.Guest.DiskID != "" && filepath.Ext(other.Guest.Disk) == ".qcow2"
		if mayBeOverlay && other.Name != vm.Name && !ferryv1.Runs(state) && state != ferryv1.Moving {
			overlays = append(overlays, ownerOf(other))
			ids[other.Guest.DiskID] = true
		}
	}
	g.backingFiles.keepOnly(ids)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(leader.MaxParallelVMs)
	for _, overlay := range overlays {
		calls.Go(func() error {
			backing, err := g.backingFilesOf(ctx, vm.Host, overlay)
			if slices.Contains(backing, image.Fingerprint) {
				return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the disk %s is a backing file of the VM %s, and %w", vm.Guest.Disk, overlay.name, errBackingFile))
			}
			if unread == ignoreUnread {
				return nil
			}
			return err
		})
	}
	return calls.Wait()
}

// backingFilesOf returns the fingerprints of a disk's backing files. It asks host, then the VM's own host, and
// then a few of that one's neighbours, until one has the very disk. Only the VM's own host can say that the disk is gone.
func (g *Guard) backingFilesOf(ctx context.Context, host string, overlay diskOwner) ([]string, error) {
	fingerprints, known := g.backingFiles.recall(overlay.id)
	if known {
		return fingerprints, nil
	}
	own, registered := g.Fleet.Host(overlay.host)
	hosts := []string{host}
	if own.Name != host && own.Report.Answered() {
		hosts = append(hosts, own.Name)
	}
	if registered && !own.Report.Answered() {
		for _, neighbour := range g.Fleet.Hosts(own.Rack) {
			if neighbour.Name != host && neighbour.Report.Answered() && len(hosts) <= maxNeighboursAsked {
				hosts = append(hosts, neighbour.Name)
			}
		}
	}
	onRecord, _ := overlay.id.Parts()
	unread := fmt.Errorf("its host %s does not answer, and no other that was asked has its disk; bring that host back, or delete the VM", overlay.host)
	for _, asked := range hosts {
		layers, err := g.inspectDisk(ctx, asked, &agentv1.InspectDiskRequest{Vm: overlay.name, OnlyRead: true})
		var backing []string
		for _, layer := range layers[min(1, len(layers)):] {
			backing = append(backing, layer.Fingerprint)
		}
		if len(layers) > 0 && layers[0].Fingerprint == onRecord {
			g.backingFiles.remember(overlay.id, backing)
			return backing, nil
		}
		fingerprints = append(fingerprints, backing...) // of a file that may have replaced the disk, as a backup does
		switch answered := err == nil || connect.CodeOf(err) == connect.CodeFailedPrecondition; {
		case !answered:
			unread = err
		case asked == overlay.host || !registered:
			return fingerprints, nil
		}
	}
	return fingerprints, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%w of the VM %s: %w", errUnreadOverlay, overlay.name, unread))
}
