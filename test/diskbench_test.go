package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// BenchmarkDisk gives the figures in journal/disks-between-moves.md; `make bench-disk` runs it. The same
// emulated guest runs each load under Ferry and under plain QEMU with cache=none. They take
// turns of a second, so that they meet the same noise.
func BenchmarkDisk(b *testing.B) {
	dir := must.Get(os.MkdirTemp(workDir, "disk-"))
	defer os.RemoveAll(dir)
	build := exec.Command("go", "build", "-o", filepath.Join(dir, "diskload"), "./testdata/diskload")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	must.Do(b, build.Run())

	for _, load := range []diskLoad{
		{"reads from 2ms storage", "read 64 69632", "raw", "256M", "full", 2 * time.Millisecond},
		{"local writes", "write 64 69632", "raw", "256M", "full", 0},
		{"allocating writes", "write 16 65536", "qcow2", "64G", "off", 0},
		{"allocating writes to 4ms storage", "write 16 65536", "qcow2", "64G", "off", 4 * time.Millisecond},
	} {
		b.Run(load.name, func(b *testing.B) {
			recipe := linux.Recipe{Ferry: filepath.Join(dir, "diskload"), Script: "until [ -b /dev/vda ]; do sleep 1; done; ferry " + load.arguments}
			g := &diskGuest{TB: b, dir: dir, spec: diskGuestSpec(must.Get(recipe.Build(filepath.Join(dir, "initrd"))))}
			g.spec.Memory = 256 * fleet.MiB
			load.measure(b, g)
			b.ReportMetric(0, "ns/op")
		})
	}
}

type diskLoad struct {
	name, arguments             string
	format, size, preallocation string
	latency                     time.Duration
}

func (l diskLoad) measure(b *testing.B, g *diskGuest) {
	vm := g.launch(l.newImage(g, "ferry"), false)
	ferry := loadedGuest{vm.Memory().Pid, func() string { return g.console(vm) }}
	contenders := map[string]loadedGuest{
		"ferry": ferry,
		"plain": g.startPlain(fmt.Sprintf("format=%s,file=%s", l.format, l.newImage(g, "plain"))),
	}
	g.awaitDirect(vm)
	for _, c := range contenders {
		c.watch(1, func() {})
		c.signal(unix.SIGSTOP)
	}
	rates := map[string][]float64{}
	for range 12 {
		for name, c := range contenders {
			reports := c.watch(3, func() { c.signal(unix.SIGCONT) })
			c.signal(unix.SIGSTOP)
			rates[name] = append(rates[name], reports.rates[1:]...) // the first spans the time that it was stopped
		}
	}
	for name := range contenders {
		b.ReportMetric(median(rates[name]), name+"-IOPS")
	}
	b.ReportMetric(100*median(rates["ferry"])/median(rates["plain"]), "%-of-plain")

	ferry.watch(1, func() { ferry.signal(unix.SIGCONT) })
	b.ReportMetric(ferry.watch(2, func() {}).gap, "usual-gap-ms")
	b.ReportMetric(ferry.watch(1, func() { must.Do(b, vm.PrepareTracking(b.Context(), time.Hour)) }).gap, "switch-gap-ms")
	b.ReportMetric(median(ferry.watch(5, func() {}).rates), "moving-IOPS")

	g.pause(vm)
	must.Do(b, vm.Resume(nil))
	b.ReportMetric(must.Get(vm.DiskStatus()).WaitedInPause.Seconds()*1000, "storage-in-pause-ms")
	ferry.watch(2, func() {})
	must.Do(b, vm.EndTracking())
	b.ReportMetric(ferry.watch(1, func() { g.awaitDirect(vm) }).gap, "back-gap-ms")
}

func (l diskLoad) newImage(g *diskGuest, name string) (path string) {
	path = filepath.Join(g.dir, name+"."+l.format)
	g.qemuImg("create", "-f", l.format, "-o", "preallocation="+l.preallocation, path, l.size)
	g.Cleanup(func() { os.Remove(filepath.Join(g.dir, name+"."+l.format)) })
	if l.latency == 0 {
		return path
	}
	storage := mountImage(g, path)
	storage.latency.Store(int64(l.latency))
	return storage.path
}

// A loadedGuest runs testdata/diskload.
type loadedGuest struct {
	pid     int
	console func() string
}

func (g *diskGuest) startPlain(drive string) loadedGuest {
	log := must.Get(os.CreateTemp(g.dir, "console"))
	defer log.Close()
	c := qemu.NewCommandLine(g.spec, guestfile.Anywhere)
	c.Args = slices.DeleteFunc(c.Args, func(argument string) bool { return argument == "-S" })
	c.Add("-object", fmt.Sprintf("memory-backend-memfd,id=ram,size=%d", g.spec.Memory), "-netdev", "hubport,id=net,hubid=0")
	c.Add("-drive", "if=none,id=disk,cache=none,"+drive, "-device", "virtio-blk-pci,drive=disk")
	c.Stdout = log
	c.SysProcAttr = &unix.SysProcAttr{Setsid: true} // as a keeper does, which gives it its own share of the cores
	must.Do(g, c.Start())
	g.Cleanup(func() { c.Process.Kill(); c.Wait() })
	return loadedGuest{c.Process.Pid, func() string { return string(must.Get(os.ReadFile(log.Name()))) }}
}

func (g loadedGuest) signal(signal unix.Signal) { unix.Kill(g.pid, signal) }

type loadReports struct {
	rates []float64
	gap   float64 // the longest, in milliseconds
}

var loadReport = regexp.MustCompile(`rate (\d+) gap ([\d.]+)\s`)

// watch does something, and returns what the guest reports meanwhile and in so many more lines.
func (g loadedGuest) watch(lines int, do func()) (r loadReports) {
	printed := func() [][]string { return loadReport.FindAllStringSubmatch(g.console(), -1) }
	first := len(printed())
	do()
	for end := len(printed()) + lines; len(printed()) < end; {
		time.Sleep(50 * time.Millisecond)
	}
	for _, line := range printed()[first:] {
		r.rates = append(r.rates, must.Get(strconv.ParseFloat(line[1], 64)))
		r.gap = max(r.gap, must.Get(strconv.ParseFloat(line[2], 64)))
	}
	return r
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
