package qemubench

import (
	"errors"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// A process is one plain QEMU.
type process struct {
	*qemu.Monitor
	pid int
}

// cpuSeconds is the time of all QEMU's threads, ended ones included, except for the guest's own.
func (p process) cpuSeconds() (float64, error) {
	var vcpus []struct {
		Thread int `json:"thread-id"`
	}
	err := p.Run(qemu.Command{Name: "query-cpus-fast", Result: &vcpus})
	proc, noProc := procfs.NewProc(p.pid)
	if err := errors.Join(err, noProc); err != nil {
		return 0, err
	}
	whole, err := proc.Stat()
	seconds := whole.CPUTime()
	for _, vcpu := range vcpus {
		thread, noThread := proc.Thread(vcpu.Thread)
		own, noStat := thread.Stat()
		seconds, err = seconds-own.CPUTime(), errors.Join(err, noThread, noStat)
	}
	return seconds, err
}

func (g *guest) cpuSeconds() (float64, error) {
	from, errFrom := g.from.cpuSeconds()
	to, errTo := g.to.cpuSeconds()
	return from + to, errors.Join(errFrom, errTo)
}

// A cost is what some migrations took at both ends, and how much memory they sent.
type cost struct {
	cpuSeconds float64
	sent       fleet.Bytes
}

// costSince is the cost of a migration that has ended.
func (g *guest) costSince(cpuBefore float64) (cost, error) {
	var migration struct {
		RAM struct {
			Sent int64 `json:"normal-bytes"`
		}
	}
	cpu, err := g.cpuSeconds()
	err = errors.Join(err, g.from.Run(qemu.Command{Name: "query-migrate", Result: &migration}))
	return cost{cpu - cpuBefore, fleet.Bytes(migration.RAM.Sent)}, err
}

// cpuPerGiB is in seconds, over the plain QEMUs that have arrived. It is zero if there are none.
func cpuPerGiB(guests []mover) float64 {
	var all cost
	for _, m := range guests {
		if g, ok := m.(*guest); ok {
			all = cost{all.cpuSeconds + g.cost.cpuSeconds, all.sent + g.cost.sent}
		}
	}
	return all.cpuSeconds * float64(fleet.GiB) / float64(max(all.sent, 1))
}
