package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

func (a *api) DescribeDomains(ctx context.Context, _ *connect.Request[agentv1.DescribeDomainsRequest]) (*connect.Response[agentv1.DescribeDomainsResponse], error) {
	response := &agentv1.DescribeDomainsResponse{}
	if len(a.domains.Daemon.Active()) == 0 {
		return reply(response, nil) // libvirt need not be installed
	}
	domains, err := a.domains.Daemon.Describe(ctx, a.domains.Markers)
	for _, domain := range domains {
		described := describeDomain(domain)
		described.Tenant = a.manager.tenantOf(domain.Definition)
		response.Domains = append(response.Domains, described)
	}
	return reply(response, err)
}

func describeDomain(d libvirt.Description) *agentv1.Domain {
	out := &agentv1.Domain{
		Name: d.Name(), Uuid: d.UUID(), Memory: int64(d.Memory()), Cpus: int32(d.CPUs()), Paused: d.Status != libvirt.Running && !d.IsSuspended,
	}
	for _, card := range d.Interfaces() {
		described := &agentv1.DomainInterface{Mac: card.MAC[:], Bridge: card.Bridge, Obstacle: card.Obstacle}
		for _, ip := range d.IPs[card.MAC] {
			described.Ips = append(described.Ips, ip.String())
		}
		out.Interfaces = append(out.Interfaces, described)
	}
	return out
}

func (a *api) Needs(ctx context.Context, req *connect.Request[agentv1.NeedsRequest]) (*connect.Response[agentv1.NeedsResponse], error) {
	response := &agentv1.NeedsResponse{Needs: map[string][]byte{}, LaterNeeds: map[string][]byte{}, Obstacles: map[string]string{}, Disks: a.describeStopped(ctx, req.Msg.Stopped)}
	var asks sync.WaitGroup
	var mu sync.Mutex
	for _, name := range req.Msg.Vms {
		vm, _ := a.vms.Find(name)
		if vm == nil {
			continue
		}
		asks.Go(func() {
			var needs libvirt.Needs
			err := vm.CheckKeeperVersion()
			if vm.Domain() != nil {
				needs, err = a.domains.NeedsOf(ctx, vm.Spec())
			}
			var passing error // an obstacle that comes with the needs
			if libvirt.IsOnlyBlockJob(err) {
				passing, err = err, nil
			}
			if vm.State().Unplugged {
				err = libvirt.Obstacles(fmt.Errorf("an interface of %s that was on a tenant's network has been unplugged, or has lost Ferry's tc filter; run `ferry vm release %[1]s`, and adopt it again", name), err)
			}
			var answer any
			var disks *agentv1.LocalDisks
			if err = cmp.Or(err, a.disks.CheckNotStranded(vm.Spec().DisksID())); err == nil {
				var files localdisk.Set
				files, err = a.files().ofRunning(ctx, vm)
				if known, _ := a.disks.Find(vm.Spec().DisksID()); !files.HasDisk() && known.Label.State == handover.DiskArrived {
					files = localdisk.Set{VM: name, ID: known.ID, Files: known.Files, Beside: known.Label} // they are about to get their real names
				}
				disks = a.localDisksOf(files)
				if answer, files.OnLive = files, nil; vm.Domain() != nil {
					needs.Sends, _ = json.Marshal(files) // of plain fields, so it cannot fail
					answer = json.RawMessage(needs.Encode())
				}
			}
			var later []byte
			if err != nil && needs.Type != "" {
				later = a.withFiles(ctx, vm.Spec(), needs)
			}
			mu.Lock()
			defer mu.Unlock()
			if disks != nil {
				response.Disks[name] = disks
			}
			if obstacle := cmp.Or(err, passing); obstacle != nil {
				response.Obstacles[name] = obstacle.Error()
			}
			if err == nil {
				response.Needs[name], _ = json.Marshal(answer) // of plain fields, so it cannot fail
			} else if later != nil {
				response.LaterNeeds[name] = later
			}
		})
	}
	asks.Wait()
	return reply(response, ctx.Err())
}

// withFiles encodes the needs of a domain that cannot move yet. It returns nil if the domain's files cannot be listed.
func (a *api) withFiles(ctx context.Context, vm fleet.Spec, needs libvirt.Needs) []byte {
	files, err := a.files().ofDomain(ctx, vm)
	if files.OnLive = nil; err != nil {
		return nil
	}
	needs.Sends, _ = json.Marshal(files) // of plain fields, so it cannot fail
	return needs.Encode()
}

// admitDomain names the obstacles that `ferry allow` would lift, and those behind them. It has no objection
// if the domain's host has not said what it needs. The move itself will find out.
func (a *api) admitDomain(ctx context.Context, domains domain.Config, reception *libvirt.Reception, vm fleet.Spec, text []byte) error {
	return libvirt.Obstacles(domains.Arrivals.For(vm.Name, vm.Domain.UUID).Suppose(func(rules vet.Rules) error {
		needs, err := libvirt.DecodeNeeds(text)
		if err != nil {
			return nil
		}
		reception.Rules = rules
		if err := a.admitFilesOfDomain(ctx, reception, vm, needs.Sends); err != nil {
			return err
		}
		return domains.Admit(ctx, reception, vm, needs)
	}))
}

// askMoveHook returns the hook's refusals, and gives the needs of the other domains its edits.
func (a *api) askMoveHook(ctx context.Context, domains domain.Config, needs map[string][]byte) (obstacles map[string]error) {
	obstacles = map[string]error{}
	if !a.domains.Hook.IsSet() {
		return obstacles
	}
	var checks errgroup.Group
	var mu sync.Mutex
	checks.SetLimit(hookChecksAtOnce)
	for name, text := range maps.Clone(needs) { // any order
		checks.Go(func() error {
			record, err := a.records.Read(ctx, name)
			if err == nil && record.VM.Hypervisor == fleet.Libvirt {
				text, err = domains.AskHook(ctx, record.VM.Spec, fleet.Move{From: record.VM.Host, To: a.self}, text)
			}
			mu.Lock()
			defer mu.Unlock()
			if needs[name] = text; err != nil {
				obstacles[name] = err
			}
			return nil
		})
	}
	_ = checks.Wait() // none fails
	return obstacles
}
