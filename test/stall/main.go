// Stall runs a command, and freezes some of its processes now and then, as a busy host does to a
// virtual machine. `make stress` runs tests under it.
//
// It uses the freezer of cgroup version 1, because Ferry itself uses that of version 2 and tests use
// SIGSTOP. It touches only the command's own processes, and kills those that the command leaves.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

var (
	longest = flag.Duration("stall", 400*time.Millisecond, "the longest stall")
	gap     = flag.Duration("gap", 400*time.Millisecond, "the longest time between two stalls")
	part    = flag.Float64("part", 0.4, "the share of the processes that a stall takes")
	root    = flag.String("freezer", "/sys/fs/cgroup/freezer", "where the freezer is mounted")
)

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() == 0 || *longest <= 0 || *gap <= 0 {
		log.Fatal("usage: stall [-stall 400ms] [-gap 400ms] [-part 0.4] COMMAND [ARGUMENT...]")
	}
	if err := run(flag.Args()); err != nil {
		log.Fatal("stall: ", err)
	}
}

func run(argv []string) (err error) {
	all := group(filepath.Join(*root, fmt.Sprint("ferry-stall-", os.Getpid())))
	stalled := all + "/stalled"
	if err := cmp.Or(os.Mkdir(string(all), 0o755), os.Mkdir(string(stalled), 0o755)); err != nil {
		return fmt.Errorf("%w\n  try: run as root; mount -t cgroup -o freezer freezer DIR, and pass -freezer DIR", err)
	}
	defer func() { err = errors.Join(err, stalled.remove(), all.remove()) }()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The shell joins the group before the command can start any process.
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-c", `echo $$ >"$0"/cgroup.procs && exec "$@"`, string(all)}, argv...)...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	ended := make(chan error, 1)
	go func() {
		ended <- cmd.Run()
		stop()
	}()
	for wait.For(ctx, rand.N(*gap)) {
		for _, pid := range append(all.members(), stalled.members()...) {
			to := all
			if rand.Float64() < *part {
				to = stalled
			}
			_ = to.write("cgroup.procs", strconv.Itoa(pid)) // it may have ended
		}
		errFreeze := stalled.write("freezer.state", "FROZEN")
		wait.For(ctx, rand.N(*longest))
		if err := cmp.Or(errFreeze, stalled.write("freezer.state", "THAWED")); err != nil {
			return err
		}
	}
	return <-ended
}

// A group is the directory of a cgroup.
type group string

func (g group) write(file, text string) error {
	return os.WriteFile(filepath.Join(string(g), file), []byte(text), 0)
}

func (g group) members() (pids []int) {
	list, _ := os.ReadFile(filepath.Join(string(g), "cgroup.procs"))
	for _, word := range strings.Fields(string(list)) {
		if pid, _ := strconv.Atoi(word); pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// remove kills whatever is left in the group.
func (g group) remove() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return wait.Until(ctx, func() error {
		for _, pid := range g.members() {
			_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended
		}
		return os.Remove(string(g))
	})
}
