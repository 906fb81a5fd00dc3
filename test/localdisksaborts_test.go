package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

var aborts = flag.Int("aborts", 1000, "how many moves of local disks to abort")

// Each move is cancelled at a drawn instant, up to the time that a whole one takes. The guest never
// stops writing, and would lose its count if its QEMU crashed.
func TestLocalDisksOutlastManyAbortsUnderLoad(t *testing.T) {
	t.Parallel()
	kinds := []string{"raw", "qcow2", "qcow2", "domain", "domain", "domain", "domain", "domain"}
	for seed, kind := range kinds {
		t.Run(fmt.Sprint(kind, "-", seed), func(t *testing.T) {
			random, count := rand.New(rand.NewPCG(uint64(seed), 0)), (*aborts+len(kinds)-1)/len(kinds)
			if kind != "domain" {
				g := newFlushingGuest(t, kind)
				host, _ := g.abortMoves("log", count, random)
				g.wantEveryRecord(host)
				return
			}
			d := newFlushingDomain(t)
			d.wantDisksOnlyOn(d.abortMoves("db-0", count, random))
		})
	}
}

// abortMoves ends with a whole move, and with a power cut of both hosts.
func (g *flushingGuest) abortMoves(vm string, count int, random *rand.Rand) (host, other string) {
	g.ferry("move", vm, "--to", "r1h0")
	began := time.Now()
	g.ferry("move", vm, "--to", "r0h0")
	whole, moves := time.Since(began), 0
	host, other = "r0h0", "r1h0"
	for n := 0; g.count(`"outcome":"aborted"`) < count; n++ {
		job, ended := fmt.Sprint("job", n), make(chan result, 1)
		go func() { ended <- g.try("move", vm, "--to", other, "--id", job, "--deadline", "2m") }()
		for begun := g.count(`"phase":"staging"`); g.count(`"phase":"staging"`) == begun && len(ended) == 0; {
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(time.Duration(random.Float64() * float64(whole)))
		g.try("cancel", job)
		<-ended
		var now listedVM
		g.eventually("the VM's host answers a poll", func() bool {
			now = g.vm(vm)
			return now.State != "unknown"
		})
		if now.State != "running" && now.State != "moving" {
			g.t.Fatalf("after %s the VM is %+v", job, now)
		} else if now.Host == other {
			host, other, moves = other, host, moves+1
		}
		g.awaitNewFlushes()
		if n > 10*count {
			g.t.Fatalf("only %d of %d moves were aborted", g.count(`"outcome":"aborted"`), n)
		}
	}
	g.awaitFlushes()
	g.ferry("move", vm, "--to", other)
	g.awaitFlushes()
	g.ferry("lab", "power", "off", host, other)
	g.ferry("lab", "power", "on", host, other)
	g.t.Log("the cancel came too late for", moves, "moves")
	return other, host
}

// count is how often the agents have logged some text.
func (g *flushingGuest) count(text string) (n int) {
	for _, host := range []string{"r0h0", "r1h0"} {
		n += strings.Count(string(must.Get(os.ReadFile(filepath.Join(g.dir, "logs", host+".log")))), text)
	}
	return n
}
