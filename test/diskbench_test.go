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

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// BenchmarkDisk gives the figures in journal/disks.md. One emulated guest runs each load, under
// plain QEMU with cache=none and under Ferry. For alternating runs, use -benchtime 1x and repeat it.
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
		recipe := linux.Recipe{Ferry: filepath.Join(dir, "diskload"), Script: "until [ -b /dev/vda ]; do sleep 1; done; ferry " + load.arguments}
		image := must.Get(recipe.Build(filepath.Join(dir, "initrd")))
		g := &diskGuest{TB: b, dir: dir, image: filepath.Join(dir, "disk."+load.format), spec: diskGuestSpec(image)}
		g.spec.Memory = 256 * fleet.MiB
		run := func(contender string, measure func(b *testing.B, path string)) {
			b.Run(load.name+"/"+contender, func(b *testing.B) {
				g.TB = b
				g.qemuImg("create", "-f", load.format, "-o", "preallocation="+load.preallocation, g.image, load.size)
				defer os.Remove(g.image)
				path := g.image
				if load.latency > 0 {
					storage := mountImage(b, g.image)
					storage.latency.Store(int64(load.latency))
					path = storage.path
				}
				measure(b, path)
				b.ReportMetric(0, "ns/op")
			})
		}
		run("plain", func(b *testing.B, path string) {
			g.measurePlain(b, fmt.Sprintf("if=none,id=disk,cache=none,format=%s,file=%s", load.format, path))
		})
		// The quorum driver reads into its own buffer, and so would keep tracking true for life.
		run("quorum", func(b *testing.B, path string) {
			g.measurePlain(b, fmt.Sprintf("if=none,id=disk,cache=none,driver=quorum,vote-threshold=1,children.0.driver=%s,children.0.file.filename=%s", load.format, path))
		})
		run("ferry", g.measureFerry)
	}
}

type diskLoad struct {
	name, arguments             string
	format, size, preallocation string
	latency                     time.Duration
}

var diskLoadLine = regexp.MustCompile(`rate (\d+) gap ([\d.]+)\s`)

// watchLoad does something, and returns the median rate and the longest gap, in milliseconds,
// from then until the guest has printed so many more lines.
func (g *diskGuest) watchLoad(console func() string, lines int, do func()) (rate, gap float64) {
	printed := func() [][]string { return diskLoadLine.FindAllStringSubmatch(console(), -1) }
	first := len(printed())
	do()
	for end := len(printed()) + lines; len(printed()) < end; {
		time.Sleep(100 * time.Millisecond)
	}
	var rates []float64
	for _, line := range printed()[first:] {
		rates = append(rates, must.Get(strconv.ParseFloat(line[1], 64)))
		gap = max(gap, must.Get(strconv.ParseFloat(line[2], 64)))
	}
	slices.Sort(rates)
	return rates[len(rates)/2], gap
}

const warmUpLines, measuredLines = 2, 7

func (g *diskGuest) measurePlain(b *testing.B, drive string) {
	log := must.Get(os.Create(filepath.Join(g.dir, "console")))
	defer log.Close()
	c := qemu.NewCommandLine(g.spec, guestfile.Anywhere)
	c.Args = slices.DeleteFunc(c.Args, func(argument string) bool { return argument == "-S" })
	c.Add("-object", fmt.Sprintf("memory-backend-memfd,id=ram,size=%d", g.spec.Memory), "-netdev", "hubport,id=net,hubid=0")
	c.Add("-drive", drive, "-device", "virtio-blk-pci,drive=disk")
	c.Stdout = log
	must.Do(b, c.Start())
	defer c.Wait()
	defer c.Process.Kill()

	console := func() string { return string(must.Get(os.ReadFile(log.Name()))) }
	g.watchLoad(console, warmUpLines, func() {})
	rate, gap := g.watchLoad(console, measuredLines, func() {})
	b.ReportMetric(rate, "IOPS")
	b.ReportMetric(gap, "gap-ms")
}

func (g *diskGuest) measureFerry(b *testing.B, path string) {
	vm := g.launch(path, false)
	console := func() string { return g.console(vm) }
	g.awaitDirect(vm)
	g.watchLoad(console, warmUpLines, func() {})
	rate, gap := g.watchLoad(console, measuredLines, func() {})
	b.ReportMetric(rate, "IOPS")
	b.ReportMetric(gap, "gap-ms")

	_, gap = g.watchLoad(console, 1, func() { must.Do(b, vm.PrepareTracking(b.Context())) })
	b.ReportMetric(gap, "switch-gap-ms")
	rate, _ = g.watchLoad(console, measuredLines, func() {})
	b.ReportMetric(rate, "moving-IOPS")

	g.prepare(vm)
	began := time.Now()
	must.Do(b, vm.Pause(time.Hour))
	must.Get(vm.SaveDevices())
	must.Do(b, vm.Resume(nil))
	b.ReportMetric(time.Since(began).Seconds()*1000, "pause-ms")
	b.ReportMetric(must.Get(vm.DiskStatus()).WaitedInPause.Seconds()*1000, "storage-in-pause-ms")
	g.watchLoad(console, 2, func() {})

	must.Do(b, vm.EndTracking())
	_, gap = g.watchLoad(console, 1, func() { g.awaitDirect(vm) })
	b.ReportMetric(gap, "back-gap-ms")
}
