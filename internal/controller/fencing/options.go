package fencing

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/ferry/internal/system/strict"
)

// options are what an agent reads on its standard input, besides the action.
type options map[string]string

// An optionsFile tells the agent how to reach each host's power switch.
type optionsFile struct {
	path   string
	common options
	hosts  map[string]options // which add to the common options, and override them
}

// hostMark stands for a host's name in an option's value.
const hostMark = "{host}"

var (
	optionName = regexp.MustCompile(`^[a-zA-Z][\w-]*$`)
	secretName = regexp.MustCompile(`(?i)pas+(w|phrase|$)|pwd|secret|token|key|community|credential`)
)

// readOptions returns nil if the operator has named no file.
func readOptions(path string) (*optionsFile, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the fence agent's options: %w", err)
	}
	file := &optionsFile{path: path, common: options{}, hosts: map[string]options{}}
	readHost := func(host, value *yaml.Node) error {
		file.hosts[host.Value] = options{}
		return file.hosts[host.Value].reader()(host.Value, value)
	}
	err = strict.ReadSecrets(text, "the file", strict.Mapping(strict.Keys{"options": file.common.reader(), "hosts": strict.Pairs(readHost)}))
	if err := cmp.Or(err, file.checkHostsDiffer()); err != nil {
		return nil, fmt.Errorf("the fence agent's options, %s: %w", path, err)
	}
	return file, nil
}

func (o options) reader() strict.Reader {
	return strict.Pairs(func(key, node *yaml.Node) error {
		var value string
		switch err := strict.Text(&value)(key.Value, node); {
		case err != nil:
			return fmt.Errorf("%w (put quotes around a value that begins with %s)", err, hostMark)
		case !optionName.MatchString(key.Value):
			return strict.ErrorAt(key.Line, "an option's name has only letters, digits, _ and -, and begins with a letter")
		case key.Value == "action", key.Value == "nodename":
			return strict.ErrorAt(key.Line, "Ferry sets %s itself", key.Value)
		case value == "", strings.ContainsAny(value, "\r\n"):
			return strict.ErrorAt(key.Line, "%s needs a value of one line", key.Value)
		}
		o[key.Value] = value
		return nil
	})
}

// checkHostsDiffer refuses to give two hosts one switch. Fencing either would cut the power of the
// same machine, and the status of that machine would pass for the other's.
func (f *optionsFile) checkHostsDiffer() error {
	owners := map[string]string{}
	for _, host := range slices.Sorted(maps.Keys(f.hosts)) {
		own, _ := f.of(host) // which fails only for a host that is not listed
		lines := own.lines()
		if other, taken := owners[lines]; taken {
			return fmt.Errorf("%s and %s have the same options, and so the same power switch; give each its own ip or plug", other, host)
		}
		owners[lines] = host
	}
	return nil
}

// of returns a host's options. It fails unless they single that host out.
func (f *optionsFile) of(host string) (options, error) {
	own, singlesOut := f.hosts[host]
	all := maps.Clone(f.common)
	maps.Copy(all, own)
	for key, value := range all {
		singlesOut = singlesOut || !secretName.MatchString(key) && strings.Contains(value, hostMark)
		all[key] = strings.ReplaceAll(value, hostMark, host)
	}
	if !singlesOut {
		return nil, fmt.Errorf("%s does not say which power switch is %s's; list the host under hosts, or use %s in an option", f.path, host, hostMark)
	}
	return all, nil
}

// input is all that the agent reads. As under Pacemaker, a host's plug has the host's name by default.
func (o options) input(action, host string) string {
	input := fmt.Sprintf("action=%s\nnodename=%s\n", action, host)
	if o["plug"] == "" && o["port"] == "" { // port is the older name of plug
		input += fmt.Sprintf("plug=%s\n", host)
	}
	return input + o.lines()
}

func (o options) lines() string {
	var lines strings.Builder
	for _, key := range slices.Sorted(maps.Keys(o)) {
		fmt.Fprintf(&lines, "%s=%s\n", key, o[key])
	}
	return lines.String()
}
