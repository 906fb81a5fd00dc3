package strict

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// A listValue is the value of a flag that takes a list, as pflag's slices and arrays are.
type listValue interface{ Replace(items []string) error }

const repeatable = "repeatable"

// Repeatable defines a flag that may be given many times, and calls add for each.
func Repeatable(flags *pflag.FlagSet, name, usage string, add func(string) error) {
	flags.Func(name, usage+"; may be repeated", add)
	flags.Lookup(name).Annotations = map[string][]string{repeatable: {}}
}

// CommandLine checks args, which flags has already parsed. It rejects a flag that takes one value
// and was given two, and any value for which check fails. It also reads whole numbers as decimal,
// and trims the items of lists.
func CommandLine(flags *pflag.FlagSet, args []string, check func(flag, value string) error) error {
	given := map[string]string{}
	return flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(listValue)
		if earlier, twice := given[flag.Name]; twice && earlier != value && !isList && flag.Annotations[repeatable] == nil {
			return fmt.Errorf("--%s takes one value, and was given both %q and %q", flag.Name, earlier, value)
		}
		given[flag.Name] = value
		if err := check(flag.Name, value); err != nil {
			return err
		}
		if isWhole(flag) {
			return flag.Value.Set(decimal(value))
		}
		return trimItems(flag)
	})
}

func isWhole(flag *pflag.Flag) bool {
	return strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int")
}

// trimItems drops the spaces that pflag leaves around a list's commas.
func trimItems(flag *pflag.Flag) error {
	list, ok := flag.Value.(pflag.SliceValue)
	if !ok {
		return nil
	}
	items := []string{}
	for _, item := range list.GetSlice() {
		items = append(items, strings.TrimSpace(item))
	}
	return list.Replace(items)
}

// Settings reads a mapping whose keys are the names of flags. A flag that was given on the command
// line keeps its value. A key that names no flag is passed to unknown, which may refuse it.
func Settings(flags *pflag.FlagSet, unknown func(key string) error) Reader {
	return Pairs(func(key, value *yaml.Node) error {
		flag := flags.Lookup(key.Value)
		switch {
		case flag == nil || key.Value == "config":
			if err := unknown(key.Value); err != nil {
				return ErrorAt(key.Line, "%v", err)
			}
			return nil
		case flag.Changed || isNull(value) && value.Value != "": // nothing at all after a key is an empty value
			return nil
		}
		flag.Changed = true
		return setFlag(flag, value)
	})
}

func setFlag(flag *pflag.Flag, value *yaml.Node) error {
	if list, ok := flag.Value.(listValue); ok && value.Kind == yaml.SequenceNode {
		var items []string
		if err := List(&items, Text)(flag.Name, value); err != nil {
			return err
		}
		return blame(flag, value, list.Replace(items))
	}
	var text string
	if err := Text(&text)(flag.Name, value); err != nil {
		return err
	}
	switch {
	case flag.Value.Type() == "bool":
		var on bool
		if err := Bool(&on)(flag.Name, value); err != nil {
			return err
		}
		text = strconv.FormatBool(on)
	case isWhole(flag):
		text = decimal(text)
	}
	if err := flag.Value.Set(text); err != nil {
		return blame(flag, value, err)
	}
	return trimItems(flag)
}

// blame adds the value's line and the flag's name to err. It returns nil for nil.
func blame(flag *pflag.Flag, value *yaml.Node, err error) error {
	if err == nil {
		return nil
	}
	if _, ok := err.(*strconv.NumError); ok {
		return ErrorAt(value.Line, "%s takes a number (%s), not %q", flag.Name, flag.Value.Type(), value.Value)
	}
	return ErrorAt(value.Line, "%s: %v", flag.Name, err)
}
