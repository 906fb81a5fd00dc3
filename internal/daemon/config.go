package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"

	"github.com/spf13/pflag"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/strict"
)

// Config holds the settings that every daemon has.
type Config struct {
	Name     string
	Addr     netip.Addr
	Data     string
	Certs    string
	Store    []netip.Addr
	LogLevel slog.Level

	MetricsPort uint16 // zero means fleet.MetricsPort
}

// AddFlags binds the settings to flags.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Name, "name", "", "this node's name (default: the one in its certificate)")
	flags.TextVar(&c.Addr, "addr", netip.Addr{}, "this node's IPv4 `address`")
	flags.StringVar(&c.Data, "data", "", "the `directory` for this node's data")
	flags.StringVar(&c.Certs, "certs", "", "the `directory` with this node's certificates")
	flags.Var((*Addrs)(&c.Store), "store", "the addresses of all the store's members")
	flags.Uint16Var(&c.MetricsPort, "metrics-port", fleet.MetricsPort, "the `port` of /metrics and /healthz; daemons that share an address need one each")
	flags.TextVar(&c.LogLevel, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
}

// Validate fails if a setting is missing.
func (c *Config) Validate() error {
	if !c.Addr.Is4() || c.Data == "" || c.Certs == "" || len(c.Store) == 0 {
		return errors.New("a daemon needs --addr (IPv4), --data, --certs and --store, as flags or in its --config file")
	}
	return nil
}

// Addrs is a flag that takes addresses, with commas between them.
type Addrs []netip.Addr

// Set adds the addresses in s.
func (a *Addrs) Set(s string) error {
	for field := range strings.SplitSeq(s, ",") {
		addr, err := netip.ParseAddr(strings.TrimSpace(field))
		if err != nil {
			return fmt.Errorf("%q is not an address; write it like 10.0.0.1, with no port", field)
		}
		*a = append(*a, addr)
	}
	return nil
}

// Replace makes the list hold only these addresses.
func (a *Addrs) Replace(items []string) error {
	if *a = nil; len(items) == 0 {
		return nil
	}
	return a.Set(strings.Join(items, ","))
}

func (a Addrs) String() string {
	fields := make([]string, len(a))
	for i, addr := range a {
		fields[i] = addr.String()
	}
	return strings.Join(fields, ",")
}

// Type names the flag's value in help.
func (a Addrs) Type() string { return "addresses" }

// ApplyFile sets flags from a configuration file: YAML whose keys are the names
// of flags. A flag that was given on the command line keeps its value.
func ApplyFile(flags *pflag.FlagSet, file []byte) error {
	return strict.Read(file, "the file", strict.Settings(flags, func(key string) error {
		return fmt.Errorf("%q is not a setting; the keys are the flags that --help lists", key)
	}))
}

// ApplyKnown is ApplyFile for a reader that wants only some of a file's settings.
func ApplyKnown(flags *pflag.FlagSet, file []byte) error {
	return strict.Read(file, "the file", strict.Settings(flags, func(string) error { return nil }))
}

// ParseShared reads any daemon's configuration file for the settings that all
// daemons have.
func ParseShared(file []byte) (config Config, err error) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	config.AddFlags(flags)
	if err := ApplyKnown(flags, file); err != nil {
		return config, err
	}
	return config, config.Validate()
}
