package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/namespace"
	"github.com/tallowmere/ferry/internal/system/strict"
)

// ConfigFile is the name of the file that holds a Config.
const ConfigFile = "operator.yaml"

// A Config says how to reach a cluster, and as whom.
type Config struct {
	Controllers []netip.Addr `yaml:"controllers"`

	// Certs is the directory of an operator's or a viewer's certificates. In a
	// file it may be relative to that file.
	Certs string `yaml:"certs"`

	// Netns is the path of the network namespace to connect from, if the
	// controllers cannot be reached from this one.
	Netns string `yaml:"netns,omitempty"`

	// Lab says that the cluster is a lab, where everything is a rehearsal.
	Lab bool `yaml:"lab,omitempty"`

	// Dial opens connections, if set. It overrides Netns.
	Dial func(ctx context.Context, network, address string) (net.Conn, error) `yaml:"-"`

	// LeaderTimeout is how long a call waits for a controller to lead. Zero means
	// for as long as its context lasts.
	LeaderTimeout time.Duration `yaml:"-"`

	// Path is the file that the Config was read from, if any.
	Path string `yaml:"-"`
}

// String names the cluster for an operator.
func (c Config) String() string {
	if c.Lab {
		return fmt.Sprintf("the lab in %s (a rehearsal; no real host is touched)", filepath.Dir(c.Path))
	}
	return fmt.Sprintf("controllers %s, from %s", daemon.Addrs(c.Controllers), c.Path)
}

// LabDir is where a lab keeps its files, and while it is up a ConfigFile.
func LabDir() string { return cmp.Or(os.Getenv("FERRY_LAB"), "/var/tmp/ferry-lab") }

// Find reads the file that $FERRY_CONFIG names. Without that it looks for the lab's,
// the user's and the machine's files, and fails if they name different clusters:
// any order of preference would let a rehearsal answer for a real drain, or the reverse.
func Find() (Config, error) {
	if path := os.Getenv("FERRY_CONFIG"); path != "" {
		return ReadConfig(path)
	}
	dirs := []string{LabDir()}
	if home, err := os.UserConfigDir(); err == nil {
		dirs = append(dirs, filepath.Join(home, "ferry"))
	}
	return findIn(append(dirs, "/etc/ferry"))
}

func findIn(dirs []string) (Config, error) {
	var found []Config
	var denied error
	for _, dir := range dirs {
		config, err := ReadConfig(filepath.Join(dir, ConfigFile))
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, fs.ErrPermission):
			denied = err // as is /etc/ferry on a control machine, for all but root
		case err != nil:
			return Config{}, err
		case !slices.ContainsFunc(found, config.sameCluster):
			found = append(found, config)
		}
	}
	switch len(found) {
	case 0:
		return Config{}, cmp.Or(denied, fmt.Errorf("found no cluster: there is no %s in %s\n  try: start a lab with `ferry lab up FILE`, or name a cluster's file with --config",
			ConfigFile, strings.Join(dirs, " or ")))
	case 1:
		return found[0], nil
	}
	choices, cure := "", "pass one of these flags, or set FERRY_CONFIG to one of these files"
	for _, config := range found {
		what := "controllers " + daemon.Addrs(config.Controllers).String()
		if config.Lab {
			what, cure = "a lab, for rehearsals", cure+"; or remove the lab with `ferry lab down`"
		}
		choices += fmt.Sprintf("\n  --config %s  (%s)", config.Path, what)
	}
	return Config{}, fmt.Errorf("found %d clusters, and will not guess which one you mean; nothing was done%s\n  try: %s", len(found), choices, cure)
}

// sameCluster reports whether both belong to one cluster.
func (c Config) sameCluster(other Config) bool {
	ours, err := pki.ReadCluster(c.Certs)
	theirs, errOther := pki.ReadCluster(other.Certs)
	return err == nil && errOther == nil && ours == theirs
}

// ReadConfig reads the file at path.
func ReadConfig(path string) (Config, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read the cluster's configuration: %w (--config names the operator.yaml that `ferry init` or `ferry join` wrote)", err)
	}
	config, err := parseConfig(file)
	if err != nil {
		return Config{}, fmt.Errorf("read %s: %w", path, err)
	}
	config.Path = path
	if !filepath.IsAbs(config.Certs) {
		config.Certs = filepath.Join(filepath.Dir(path), config.Certs)
	}
	return config, nil
}

func parseConfig(file []byte) (config Config, err error) {
	keys := new(pflag.FlagSet)
	keys.Var((*daemon.Addrs)(&config.Controllers), "controllers", "")
	keys.StringVar(&config.Certs, "certs", "", "")
	keys.StringVar(&config.Netns, "netns", "", "")
	keys.BoolVar(&config.Lab, "lab", false, "")
	err = strict.Read(file, "the file", strict.Settings(keys, func(key string) error {
		return fmt.Errorf("%q is not a setting; the file takes controllers and certs", key)
	}))
	return config, err
}

// Write saves c as the ConfigFile of dir.
func (c Config) Write(dir string) error {
	file, err := yaml.Marshal(c)
	if err := cmp.Or(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, ConfigFile), file, 0o644)
}

func (c Config) dialer() func(ctx context.Context, network, address string) (net.Conn, error) {
	if c.Dial == nil && c.Netns != "" {
		return c.dialInNetns
	}
	return c.Dial
}

func (c Config) dialInNetns(ctx context.Context, network, address string) (conn net.Conn, err error) {
	ns, err := os.Open(c.Netns)
	if err != nil {
		return nil, fmt.Errorf("open network namespace %s: %w (if the lab has ended, run `ferry lab down` to clear its files)", c.Netns, err)
	}
	defer ns.Close()
	err = namespace.Inside(ns, func() error {
		conn, err = (&net.Dialer{Timeout: leaderPollTimeout}).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}
