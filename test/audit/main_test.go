package audit

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

const scenario = `
name: audit
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit}
vms: [{group: first, count: 1, at: [r0], memory: 4MiB}]
steps: [{wait: 1s}]
`

// home holds the binary and the lab. It is set only inside the lab.
var home = os.Getenv("FERRY_AUDIT")

// TestMain starts a lab, and runs the tests again inside its namespaces. There
// they can signal and cut nothing but the lab, and all they start ends with it.
func TestMain(m *testing.M) {
	flag.Parse()
	if home != "" {
		m.Run()
	} else if err := runInLab(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runInLab() error {
	dir, err := os.MkdirTemp("/var/tmp", "ferry-audit-")
	if err != nil {
		return err
	}
	bin, file, lab := filepath.Join(dir, "ferry"), filepath.Join(dir, "audit.yaml"), filepath.Join(dir, "lab")
	run := func(args ...string) error {
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Env = append(os.Environ(), "FERRY_AUDIT="+dir, "FERRY_LAB="+lab, "FERRY_CONFIG="+filepath.Join(dir, "operator.yaml"))
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		return cmd.Run()
	}
	if err := os.WriteFile(file, []byte(scenario), 0o644); err != nil {
		return err
	}
	if err := run("go", "build", "-o", bin, "../../cmd/ferry"); err != nil {
		return fmt.Errorf("build ferry: %w", err)
	}
	err = run(bin, "lab", "up", file)
	if err == nil {
		err = enter(dir, run)
	}
	if err != nil {
		os.Rename(filepath.Join(lab, "logs"), filepath.Join(dir, "logs"))
		run(bin, "lab", "down")
		return fmt.Errorf("the audit failed (%w); the daemons' logs are in %s", err, dir)
	}
	defer os.RemoveAll(dir)
	return run(bin, "lab", "down")
}

func enter(dir string, run func(...string) error) error {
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
	return run(append([]string{"nsenter", "--target", init, "--pid", "--mount", "--net", "--wd=.", self}, os.Args[1:]...)...)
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
