package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file tells the controller what it needs in order to follow this host's manager. See package follower.

// AdoptAll is the settings for that.
type AdoptAll struct {
	On         bool
	TenantFrom libvirt.TenantSource
	MaxSilence time.Duration // zero for the default
}

// Check fails if no domain could be adopted with these settings.
func (a AdoptAll) Check() error {
	if a.MaxSilence != 0 {
		if _, err := (&ferryv1.Policy{MaxSilence: durationpb.New(a.MaxSilence)}).Apply(fleet.DefaultPolicy); err != nil {
			return fmt.Errorf("--adopt-max-silence: %w", err)
		}
	}
	return a.TenantFrom.Check()
}

// libvirt is asked for its domains every deletedInterval, and its answer counts for deletedLifetime. Both are guesses.
const deletedInterval, deletedLifetime = time.Second, 5 * time.Second

// A managerWatch watches what becomes of the host's domains.
type managerWatch struct {
	AdoptAll
	domains  domain.Config
	released string // a directory with a file for each running domain that an operator has released
	deleted  atomic.Pointer[deletedDomains]
}

type deletedDomains struct {
	asked   time.Time
	domains []*agentv1.DeletedDomain
}

func watchManager(ctx context.Context, config Config, domains domain.Config, log *slog.Logger) *managerWatch {
	w := &managerWatch{AdoptAll: config.AdoptAll, domains: domains, released: filepath.Join(config.Run, "released")}
	go func() {
		for w.On && wait.For(ctx, deletedInterval) {
			if err := w.look(ctx); err != nil {
				log.Debug("cannot tell which domains have been deleted", "error", err)
			}
		}
	}()
	return w
}

func (w *managerWatch) look(ctx context.Context) error {
	found := &deletedDomains{asked: time.Now()}
	deleted, err := w.domains.Deleted(ctx)
	for _, m := range deleted {
		found.domains = append(found.domains, &agentv1.DeletedDomain{Name: m.Name, Uuid: m.UUID, RanHere: w.domains.Adoptions().WasEndedByOthers(m.UUID)})
	}
	w.deleted.Store(found)
	return err
}

// report is nil unless the host adopts all domains.
func (w *managerWatch) report(unmanaged []libvirt.Active) *agentv1.AdoptAll {
	if w == nil || !w.On {
		return nil
	}
	report := &agentv1.AdoptAll{MaxSilenceNs: int64(w.MaxSilence)}
	if found := w.deleted.Load(); found != nil && time.Since(found.asked) < deletedLifetime {
		report.Deleted = found.domains
	}
	for _, active := range unmanaged {
		if pid, _ := os.ReadFile(filepath.Join(w.released, active.UUID)); active.UUID != "" && string(pid) == fmt.Sprint(active.Pid) { // most have no file
			report.Released = append(report.Released, active.UUID)
		}
	}
	return report
}

// noteRelease keeps a domain from being adopted again until it next starts.
func (w *managerWatch) noteRelease(vm fleet.Spec) error {
	if w == nil || !w.On || vm.Hypervisor != fleet.Libvirt {
		return nil
	}
	pid, err := w.domains.Daemon.Pid(vm.Name)
	if errors.Is(err, os.ErrNotExist) { // it has ended
		return nil
	}
	return errors.Join(err, os.MkdirAll(w.released, 0o700), os.WriteFile(filepath.Join(w.released, vm.Domain.UUID), fmt.Append(nil, pid), 0o600))
}

// tenantOf is empty unless the host adopts all domains.
func (w *managerWatch) tenantOf(d *libvirt.Definition) string {
	if w == nil || !w.On {
		return ""
	}
	return d.Tenant(w.TenantFrom)
}
