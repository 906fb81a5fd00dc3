package guestbench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// This file compares Ferry with `virsh migrate --copy-storage-all`. The domain is the lab's own guest,
// which flushes each of its client's writes to its disk. The second half of that disk is full.

// DisksVerb is the hidden verb that must call CompareDisks.
const DisksVerb = "bench-disks-inside"

// The further contenders.
const (
	Shared = "ferry, shared disk"
	Return = "ferry return"
)

// DisksConfig says what to compare. Role is not used.
type DisksConfig struct {
	DomainsConfig
	Size fleet.Bytes
	Text bool // the data compress; otherwise they are random
}

// A DisksResult is all the runs.
type DisksResult struct {
	Moves   []DomainMove `json:"moves"`
	Changed fleet.Bytes  `json:"changed"` // before each return, and after each preparation

	// The client's flushed writes a second, in each run.
	WritesAtRest   []float64 `json:"writes_at_rest"`
	WritesPrepared []float64 `json:"writes_prepared"`
}

type diskComparison struct {
	comparison
	DisksResult
	size fleet.Bytes
}

// CompareDisks runs within the sandbox that has been made for dir.
func CompareDisks(ctx context.Context, dir string, config DisksConfig) (DisksResult, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c := diskComparison{comparison: comparison{config: config.DomainsConfig, asks: service.Write}, size: config.Size}
	s, err := scenario.Parse(fmt.Appendf(nil, domainsFleetFile+domainsWithDisks, config.Runs, config.Link/fleet.Mbit, config.Size/fleet.MiB))
	if err != nil {
		return c.DisksResult, err
	}
	s.Fleet.Drives = false // which would measure the lab's FUSE server
	if c.run, err = newRun(layout.New(layout.Config{Dir: dir, Scenario: s}), fail); err == nil {
		err = c.Boot(ctx)
	}
	if err == nil {
		c.virshFlags, err = libvirtd.EnableTLS()
	}
	if c.virshFlags = append(c.virshFlags, "--copy-storage-all"); err == nil {
		c.vms = c.VMs
		err = cmp.Or(c.joinBridges(), c.awaitGuests(ctx))
	}
	for run := 0; run < config.Runs && err == nil; run++ {
		local := c.named(fmt.Sprint("local-", run))
		if config.Text {
			err = c.fillWithText(local)
		}
		err = cmp.Or(err, c.compare(ctx, c.named(fmt.Sprint("shared-", run)), local))
	}
	return c.DisksResult, err
}

func (c *diskComparison) named(name string) fleet.Spec {
	return c.VMs[slices.IndexFunc(c.VMs, func(vm fleet.VM) bool { return vm.Name == name })].Spec
}

func (c *diskComparison) fileOn(host int, domain fleet.Spec) string {
	return filepath.Join(c.DiskDir(c.Hosts[host]), layout.LocalDisksOnDrive, domain.Name+".raw")
}

func (c *diskComparison) compare(ctx context.Context, shared, local fleet.Spec) (failure error) {
	do := func(step func() error) {
		if failure == nil {
			failure = step()
		}
	}
	keep := func(move DomainMove, err error) error {
		c.Moves = append(c.Moves, move)
		return err
	}
	move := func(contender string, domain fleet.Spec, to string) {
		do(func() error {
			return keep(c.timeOrder(ctx, contender, domain, &ferryv1.Order{Move: []string{domain.Name}, To: to}))
		})
	}
	move(Shared, shared, away)
	move(Unprepared, local, away)
	move(Shared, shared, home)
	do(func() error { return c.changeOnePercent(ctx, away, local) })
	move(Return, local, home)
	do(func() error { return c.changeOnePercent(ctx, home, local) })
	move(Return, local, away)

	do(func() error { return c.countWrites(local, &c.WritesAtRest) })
	do(func() error {
		return keep(c.drainPreparedAfter(ctx, local, func() error {
			return cmp.Or(c.countWrites(local, &c.WritesPrepared), c.changeOnePercent(ctx, away, local))
		}))
	})
	do(func() error {
		return cmp.Or(os.WriteFile(c.fileOn(1, local), nil, 0o600), os.Truncate(c.fileOn(1, local), int64(c.size)))
	})
	do(func() error { return keep(c.migrate(ctx, local)) })
	_ = libvirtd.Daemon(away).Virsh(ctx, "destroy", local.Name) // its guest may have crashed
	return failure
}

// fillWithText replaces the random bytes by lines of a log, which zstd shrinks to about a third.
func (c *diskComparison) fillWithText(domain fleet.Spec) error {
	file, err := os.OpenFile(c.fileOn(0, domain), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for offset, line := c.size/2, 0; offset < c.size && err == nil; offset += fleet.MiB {
		var text []byte
		for ; len(text) < int(fleet.MiB); line++ {
			text = fmt.Appendf(text, "10.0.%d.7 GET /items?page=%d status=200 request=%s\n", line%251, line, rand.Text())
		}
		_, err = file.WriteAt(text[:min(fleet.MiB, c.size-offset)], int64(offset))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// changeOnePercent has the domain's QEMU write random bytes to every hundredth piece of the data.
func (c *diskComparison) changeOnePercent(ctx context.Context, host string, domain fleet.Spec) error {
	const piece = 64 * fleet.KiB
	path, data := filepath.Join(c.Dir, "piece"), make([]byte, piece)
	c.Changed = 0
	for offset := c.size / 2; offset < c.size; offset += 100 * piece {
		rand.Read(data)
		write := fmt.Sprintf(`qemu-io -d virtio-disk0/virtio-backend "write -q -s %s %d %d"`, path, int64(offset), int64(piece))
		if err := cmp.Or(os.WriteFile(path, data, 0o644), libvirtd.Daemon(host).Virsh(ctx, "qemu-monitor-command", "--hmp", domain.Name, write)); err != nil {
			return err
		}
		c.Changed += piece
	}
	return nil
}

// countWrites has the guest flush one write after another.
func (c *diskComparison) countWrites(domain fleet.Spec, rates *[]float64) error {
	return c.Local.Namespace(clientsHost, c.port.Spec.Name).Do(func() error {
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(domain.IP, service.Port)))
		if err != nil {
			return err
		}
		defer conn.Close()
		var count uint64
		for message, err := make([]byte, service.Size), conn.SetDeadline(time.Now().Add(countWritesFor)); err == nil; count++ {
			service.Request{ID: count, Op: service.Write, Value: count}.Put(message)
			if _, err = conn.Write(message); err == nil {
				_, err = conn.Read(message)
			}
		}
		*rates = append(*rates, float64(count-1)/countWritesFor.Seconds())
		return nil
	})
}

// String has a row for each move, and then the medians.
func (r DisksResult) String() string {
	of := func(figure func(DomainMove) float64, contenders ...string) float64 {
		var all []float64
		for _, m := range r.Moves {
			if slices.Contains(contenders, m.Contender) {
				all = append(all, figure(m))
			}
		}
		return median(all)
	}
	took := func(m DomainMove) float64 { return m.Took.Seconds() }
	silence := func(m DomainMove) float64 { return m.Silence.Seconds() * 1000 }
	diskSent := func(m DomainMove) (sent float64) {
		for _, attempt := range m.Attempts {
			sent += float64(attempt.DiskSent)
		}
		return sent
	}
	var text strings.Builder
	writeRows(&text, r.Moves)
	fmt.Fprintf(&text, "silence: %.0f ms with a local disk, %.0f ms with a shared one, and %.0f ms by virsh\n", of(silence, Unprepared, Return, Prepared), of(silence, Shared), of(silence, Virsh))
	fmt.Fprintf(&text, "time: %.2f of virsh's unprepared, and %.2f prepared\n", of(took, Unprepared)/of(took, Virsh), of(took, Prepared)/of(took, Virsh))
	fmt.Fprintf(&text, "a return sends %.2f times the %v that were changed\n", of(diskSent, Return)/float64(r.Changed), r.Changed)
	fmt.Fprintf(&text, "flushed writes a second: %.0f while a prepared copy waits, and %.0f before\n", r.WritesPrepared, r.WritesAtRest)
	return text.String()
}
