package strict

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

// someFlags returns flags of each kind, and a function that prints those that are off their defaults.
func someFlags() (*pflag.FlagSet, func() string) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.String("rack", "r", "")
	flags.Int("vcpus", 0, "")
	flags.Bool("on", true, "")
	flags.StringSlice("dirs", []string{"/usual"}, "")
	var devices []string
	Repeatable(flags, "device", "", func(d string) error { devices = append(devices, d); return nil })
	return flags, func() string {
		set := devices
		flags.VisitAll(func(f *pflag.Flag) {
			if f.Value.String() != f.DefValue {
				set = append(set, fmt.Sprintf("%s=%s", f.Name, f.Value))
			}
		})
		return strings.Join(set, " ")
	}
}

func check(t *testing.T, input, got string, err error, want string) {
	t.Helper()
	if problem, fails := strings.CutPrefix(want, "error: "); fails != (err != nil) || fails && !strings.Contains(err.Error(), problem) || !fails && got != want {
		t.Errorf("%q gives %q, %v; want %q", input, got, err, want)
	}
}

func TestAFileTakesEffectOrIsRefused(t *testing.T) {
	for file, want := range map[string]string{
		"":                                  "",
		"# only a comment":                  "",
		"---\nrack: a\n---\n# the end\n":    "rack=a",
		"rack: a\n---\nvcpus: 2":            "error: line 2: --- begins a second",
		"\ufeffrack: a\r\nvcpus: 2\r\n":     "rack=a vcpus=2",
		"rack: null\nvcpus: ~":              "",
		"rack: 'null'":                      "rack=null",
		"rack:":                             "rack=",
		"rack: 010":                         "rack=010",
		"rack: a\u00a0":                     "rack=a",
		"rack: [a, b]":                      "error: line 1: rack takes a single value",
		"rack: []":                          "error: line 1: rack takes a single value",
		"rack: ~\nrack: b":                  "error: line 2: rack is given twice",
		"dirs: []":                          "dirs=[]",
		"dirs: /a, /b":                      "dirs=[/a,/b]",
		"dirs: ['/a,b']":                    `dirs=["/a,b"]`,
		"dirs:\n  - /a\n  -\n":              "error: item 2 of dirs has no value",
		"vcpus: 064":                        "vcpus=64",
		"vcpus: 09":                         "vcpus=9",
		"vcpus: 1.5":                        `error: line 1: vcpus takes a number (int), not "1.5"`,
		"on: No":                            "on=false",
		"on: maybe":                         "error: on must be true or false",
		"dirs:\n\t- /a":                     "error: line 2 is indented with a tab",
		"vcpus: 1\nrack:\u00a0a\non: false": "error: line 2 has a no-break space",
		"colour: red":                       "error: line 1: no colour",
	} {
		flags, show := someFlags()
		err := Read([]byte(file), "the file", Settings(flags, func(key string) error { return fmt.Errorf("no %s", key) }))
		check(t, file, show(), err, want)
	}
}

func TestAFlagTakesEffectOrIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		"--rack|a|--rack|b":      `error: --rack takes one value, and was given both "a" and "b"`,
		"--rack|a|--rack=a":      "rack=a",
		"--on|--on=false":        "error: --on takes one value",
		"--vcpus|010":            "vcpus=10",
		"--dirs|/a, /b|--dirs=c": "dirs=[/a,/b,c]",
		"--device|a|--device|b":  "a b",
		"--rack|a|--|--rack|b":   "rack=a",
	} {
		flags, show := someFlags()
		args := strings.Split(line, "|")
		err := flags.Parse(args)
		if err == nil {
			err = CommandLine(flags, args, func(string, string) error { return nil })
		}
		check(t, line, show(), err, want)
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	for text, want := range map[string]string{
		"010": "10", "08": "8", "0": "0", "'12'": "12", "1_000": "1000", "0x10": "16",
		"''": "error: must be a number", "[1]": "error: must be a number", "1,000": "error: must be a number", "1.5": "error: must be a number",
	} {
		var n int
		err := Read([]byte("n: "+text), "the file", Mapping(Keys{"n": Number(&n, 0, 1000)}))
		check(t, text, fmt.Sprint(n), err, want)
	}
}
