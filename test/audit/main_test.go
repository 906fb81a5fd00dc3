package audit

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// scenario takes the number of racks, and the rest of the fleet.
const scenario = `
name: audit
fleet: {racks: %d, hosts_per_rack: 2, host_memory: 1GiB, %s}
vms: [{group: first, count: 1, at: [r0], memory: 4MiB}]
steps: [{wait: 1s}]
`

// A labPlan says what lab a test needs.
type labPlan struct {
	racks int
	fleet string // its links and extra endpoints, in a scenario's words
	older bool   // it begins with the binary of the commit that -from names
}

var upgradeFrom = flag.String("from", "85a756e2", "the commit from which the stories of upgrades begin")

// home holds the binary and the lab. It is set only inside the lab.
var home = os.Getenv("FERRY_AUDIT")

// enterLab reports whether the test is running inside a lab. If not, it starts one, and runs the
// test again inside that lab's namespaces. There the test can signal and cut nothing but the
// lab, and all that it starts ends with the lab.
func enterLab(t *testing.T, plan labPlan) bool {
	if home != "" {
		return true
	}
	t.Parallel()
	if err := runInLab(t, plan); err != nil {
		t.Error(err)
	}
	return false
}

func runInLab(t *testing.T, plan labPlan) error {
	dir, err := os.MkdirTemp("/var/tmp", "ferry-audit-")
	if err != nil {
		return err
	}
	if err := os.Chmod(dir, 0o755); err != nil { // QEMU is not root
		return err
	}
	bin, file, lab := filepath.Join(dir, "ferry"), filepath.Join(dir, "audit.yaml"), filepath.Join(dir, "lab")
	output := t.Output()
	run := func(args ...string) error {
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Env = append(os.Environ(), "FERRY_AUDIT="+dir, "FERRY_LAB="+lab, "FERRY_CONFIG="+filepath.Join(dir, "operator.yaml"))
		cmd.Stdout, cmd.Stderr = output, output
		cmd.WaitDelay = time.Minute // a test that panics leaves its children holding the output
		return cmd.Run()
	}
	if err := os.WriteFile(file, fmt.Appendf(nil, scenario, plan.racks, cmp.Or(plan.fleet, "host_link: 1Gbit")), 0o644); err != nil {
		return err
	}
	if err := run("go", "build", "-o", bin, "../../cmd/ferry"); err != nil {
		return fmt.Errorf("build ferry: %w", err)
	}
	if err := run("env", "CGO_ENABLED=0", "go", "build", "-ldflags=-s", "-o", filepath.Join(dir, "guest"), "./guest"); err != nil {
		return fmt.Errorf("build the guests' program: %w", err)
	}
	first := bin
	if plan.older {
		first += ".old"
		const build = `mkdir "$2.src" && git -C ../.. archive "$1" | tar -xC "$2.src" && go build -C "$2.src" -trimpath -o "$2" ./cmd/ferry`
		if err := run("sh", "-c", build, "build", *upgradeFrom, first); err != nil {
			return fmt.Errorf("build ferry at %s: %w", *upgradeFrom, err)
		}
	}
	err = run(first, "lab", "up", file)
	if err == nil {
		err = enter(dir, t.Name(), run)
	}
	if err != nil {
		os.Rename(filepath.Join(lab, "logs"), filepath.Join(dir, "logs"))
		run(bin, "lab", "down")
		return fmt.Errorf("the audit failed (%w); the daemons' logs are in %s", err, dir)
	}
	defer os.RemoveAll(dir)
	return run(bin, "lab", "down")
}

func enter(dir, test string, run func(...string) error) error {
	config, err := os.ReadFile(filepath.Join(dir, "lab", "operator.yaml"))
	if err != nil {
		return err
	}
	namespace := regexp.MustCompile(`netns: /proc/(\d+)/.*`)
	if err := os.WriteFile(filepath.Join(dir, "operator.yaml"), namespace.ReplaceAll(config, nil), 0o644); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	init := string(namespace.FindSubmatch(config)[1])
	command := []string{"nsenter", "--target", init, "--pid", "--mount", "--net", "--wd=.", self}
	return run(slices.Concat(command, os.Args[1:], []string{"-test.run=^" + strings.ReplaceAll(test, "/", "$/^") + "$", "-test.count=1", "-test.testlogfile="})...)
}

// must is for the audit's own machinery, whose failure says nothing of Ferry.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func get[T any](v T, err error) T {
	must(err)
	return v
}
