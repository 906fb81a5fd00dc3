package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"go/constant"
	"go/types"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/tools/go/packages"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// These tests compare the code with the record of the last release, which has keepers
// and guests running that outlive an upgrade, and daemons that are upgraded one by one.

// -record-release saves what later versions must stay compatible with. It is off because it rewrites what this test
// checks. Turn it on only for a release. There is no gain to measure. See journal/releases.md.
var recordRelease = flag.Bool("record-release", false, "rewrite test/released from this code")

// released returns the lines of a file in the record. If the record is being made, they are current.
func released(t *testing.T, name string, current []string) []string {
	path := "../../test/released/" + name
	if *recordRelease {
		must.Do(t, os.WriteFile(path, []byte(strings.Join(current, "\n")+"\n"), 0o644))
	}
	return strings.Split(strings.TrimSpace(string(must.Get(os.ReadFile(path)))), "\n")
}

func TestTheLastReleaseAndThisCodeAcceptEachOthersProtocol(t *testing.T) {
	theirs := released(t, "protocol.txt", []string{"speaks " + daemon.Protocol, "accepts " + strings.Join(daemon.AcceptedProtocols, " ")})
	speaks, accepts := strings.Fields(theirs[0])[1], strings.Fields(theirs[1])[1:]
	if !slices.Contains(daemon.AcceptedProtocols, speaks) || !slices.Contains(accepts, daemon.Protocol) {
		t.Errorf("the last release speaks protocol %s and accepts %v; this code speaks %s and accepts %v. No VM could move between the two, "+
			"and the store could lose its majority in an upgrade. See daemon.AcceptedProtocols.", speaks, accepts, daemon.Protocol, daemon.AcceptedProtocols)
	}
}

// Each of these guests has another branch of the code describe its machine.
var sampleGuests = []fleet.Guest{
	{CPUs: 1, Machine: "pc-q35-7.2", CPU: "Nehalem", Accelerator: fleet.TCG},
	{CPUs: 1, Machine: "pc-q35-7.2", CPU: "Nehalem", Accelerator: fleet.KVM, NetQueues: 1, Disk: "/disk"},
	{CPUs: 8, Machine: "pc-q35-7.2", CPU: "Skylake-Server", Accelerator: fleet.KVM, NetQueues: 4, Devices: "virtio-rng-pci"},
}

// A destination builds a guest's machine from its spec, and loads into it the state of a machine that an
// older version built. So the record holds specs as the release wrote them, each followed by its machine.
func TestAGuestOfTheLastReleaseGetsTheSameMachine(t *testing.T) {
	var current []string
	for _, guest := range sampleGuests {
		spec := fleet.Spec{Name: "db", Memory: fleet.GiB, Hypervisor: fleet.QEMU, Guest: guest}
		current = append(current, string(must.Get(json.Marshal(spec))), machineOf(spec))
	}
	for pair := range slices.Chunk(released(t, "machines.txt", current), 2) {
		var spec fleet.Spec
		must.Do(t, json.Unmarshal([]byte(pair[0]), &spec))
		if now := machineOf(spec); now != pair[1] {
			t.Errorf("a guest that is running would get another machine at its destination, and might not move. "+
				"Give the change only to new guests, by a field of fleet.Guest such as NetQueues.\nspec: %s\nwas:  %s\nnow:  %s", pair[0], pair[1], now)
		}
	}
}

func machineOf(spec fleet.Spec) string {
	args := qemu.NewCommandLine(spec, nil).Args[1:]
	if spec.Guest.Disk != "" {
		args = append(args, "-device", qemu.DiskDevice)
	}
	return strings.Join(args, " ")
}

// A new agent loads its programs around the tables that the old one has filled, and cannot start if one differs.
func TestTheForwarderCanTakeOverTheTablesOfTheLastRelease(t *testing.T) {
	object := must.Get(ebpf.LoadCollectionSpec("../../internal/network/forwarder/forward_bpfel.o"))
	shapes := map[string]string{}
	for name, table := range object.Maps {
		if !strings.HasPrefix(name, ".") { // those hold a program's variables, and are not taken over
			shapes[name] = fmt.Sprintf("%s %v, %d entries, flags %d, key %d%s, value %d%s", name, table.Type, table.MaxEntries, table.Flags,
				table.KeySize, layoutOf(table.Key), table.ValueSize, layoutOf(table.Value))
		}
	}
	for _, was := range released(t, "tables.txt", slices.Sorted(maps.Values(shapes))) {
		name, _, _ := strings.Cut(was, " ")
		if now, kept := shapes[name]; kept && !isSameOrLarger(now, was) {
			t.Errorf("an upgraded agent could not take over a table of the forwarder. Give the table a new name, and fill it from the old one.\nwas: %s\nnow: %s", was, now)
		}
	}
}

// isSameOrLarger compares the shapes of two tables. An agent enlarges one that is only too small.
func isSameOrLarger(now, was string) bool {
	entries := regexp.MustCompile(`(\d+) entries`)
	size := func(shape string) int { return must.Get(strconv.Atoi(entries.FindStringSubmatch(shape)[1])) }
	return entries.ReplaceAllString(now, "") == entries.ReplaceAllString(was, "") && size(now) >= size(was)
}

// layoutOf gives the offset of each field of a struct.
func layoutOf(typ btf.Type) (layout string) {
	if fields, isStruct := btf.As[*btf.Struct](typ); isStruct {
		for _, field := range fields.Members {
			layout += fmt.Sprintf(" %s@%d", field.Name, field.Offset.Bytes())
		}
	}
	return layout
}

// The types that one version writes as JSON and another reads. A record is also signed, or
// compared byte for byte, so its old values must be written exactly as before.
var (
	jsonRecords  = []string{"fleet.VM", "fleet.Host"}
	jsonMessages = []string{
		"vm/keeper.greeting", "vm/keeper.request", "vm/keeper.reply", "vm/keeper.state", "vm/keeper.exported", "vm/qemu.exported", "vm/standin.exported",
		"agent/localvm.Label", "vm/qemu/disk.Identity",
		"vm/domain.note", "vm/domain.request", "vm/domain.reply", "vm/libvirt.Offer", "vm/libvirt.Needs", "move/stream.Acceptance",
		"move/stream.Hello", "move/stream.frame", "store/roster.Report", "ledger.Tombstone", "ledger.Leader",
	}
)

// newKeeperRequests says, for each request that the last release's keepers do not know, how
// their VMs move without it. `make test-upgrade` must bear that out.
var newKeeperRequests = map[string]string{}

func TestMessagesOfTheLastReleaseMeanTheSame(t *testing.T) {
	current := describeJSON(t, slices.Concat(jsonRecords, jsonMessages))
	old := released(t, "messages.txt", current)
	for _, problem := range incompatibilities(old, current) {
		t.Error(problem)
	}
}

func incompatibilities(old, current []string) (problems []string) {
	for _, line := range old {
		if !slices.Contains(current, line) {
			problems = append(problems, fmt.Sprintf("the last release has `%s`, and this code has not; fields and values may be added, but never changed", line))
		}
	}
	for _, line := range current {
		path, _, _ := strings.Cut(line, " ")
		parent := path[:max(strings.LastIndex(path, "."), 0)]
		inOldRecord := slices.ContainsFunc(jsonRecords, func(root string) bool { return strings.HasPrefix(path, root+".") }) &&
			slices.ContainsFunc(old, func(line string) bool { return strings.HasPrefix(line, parent+" ") })
		request, isRequest := strings.CutPrefix(line, "vm/keeper.request.Op = ")
		switch {
		case slices.Contains(old, line):
		case inOldRecord && strings.HasSuffix(line, alwaysWritten):
			problems = append(problems, fmt.Sprintf("%s is new, and must be `omitzero`: existing permits and records were written without it", path))
		case isRequest && newKeeperRequests[strings.Trim(request, `"`)] == "":
			problems = append(problems, fmt.Sprintf("running keepers refuse the request %s; make their VMs move without it, and say how in newKeeperRequests", request))
		}
	}
	return problems
}

func TestIncompatibleMessagesAreFound(t *testing.T) {
	old := []string{"fleet.VM object", "fleet.VM.name string" + alwaysWritten, `vm/keeper.request.Op = "pause"`}
	for change, want := range map[string]int{
		"fleet.VM.color string":                      0,
		"fleet.VM.color string" + alwaysWritten:      1,
		"fleet.VM.new.color string" + alwaysWritten:  0,
		"vm/keeper.reply.Now string" + alwaysWritten: 0,
		`vm/keeper.request.Op = "dance"`:             1,
	} {
		if problems := incompatibilities(old, append(slices.Clone(old), change)); len(problems) != want {
			t.Errorf("adding `%s` has the problems %q, and must have %d", change, problems, want)
		}
	}
	if len(incompatibilities(old, old[:2])) != 1 {
		t.Error("a request was removed unnoticed")
	}
}

const alwaysWritten = ", always written"

// describeJSON gives a line for each field of the types, and for each value of an enumeration.
func describeJSON(t *testing.T, roots []string) (lines []string) {
	var paths []string
	for _, root := range roots {
		dir, _, _ := strings.Cut(root, ".")
		paths = append(paths, module+"internal/"+dir)
	}
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, paths...)
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatal("cannot load the packages:", err)
	}
	for i, root := range roots {
		_, name, _ := strings.Cut(root, ".")
		p := loaded[slices.IndexFunc(loaded, func(p *packages.Package) bool { return p.PkgPath == paths[i] })]
		object := p.Types.Scope().Lookup(name)
		if object == nil {
			t.Fatalf("there is no type %s; if it was renamed, rename it here and in test/released/messages.txt", root)
		}
		lines = append(lines, describeValue(root, object.Type(), "")...)
	}
	slices.Sort(lines)
	return lines
}

func describeValue(path string, typ types.Type, note string) []string {
	methods := types.NewMethodSet(types.NewPointer(typ))
	if methods.Lookup(nil, "MarshalText") != nil || methods.Lookup(nil, "MarshalJSON") != nil {
		return []string{path + " text" + note}
	}
	switch under := typ.Underlying().(type) {
	case *types.Struct:
		return append(describeFields(path, under), path+" object"+note)
	case *types.Pointer:
		return describeValue(path, under.Elem(), note)
	case interface{ Elem() types.Type }:
		return append(describeValue(path+"[]", under.Elem(), ""), path+" collection"+note)
	}
	return append(describeConstants(path, typ), fmt.Sprint(path, " ", typ.Underlying(), note))
}

func describeFields(path string, object *types.Struct) (lines []string) {
	for i := range object.NumFields() {
		field := object.Field(i)
		name, options, _ := strings.Cut(reflect.StructTag(object.Tag(i)).Get("json"), ",")
		if inner, isStruct := field.Type().Underlying().(*types.Struct); isStruct && field.Embedded() && name == "" {
			lines = append(lines, describeFields(path, inner)...)
			continue
		}
		if name == "-" || !field.Exported() {
			continue
		}
		if name == "" {
			name = field.Name()
		}
		note := alwaysWritten
		if strings.Contains(options, "omit") {
			note = ""
		}
		lines = append(lines, describeValue(path+"."+name, field.Type(), note)...)
	}
	return lines
}

// describeConstants names a number as well, so that reordering an `iota` is noticed. The
// constants of wider numbers are units, and not the values of an enumeration.
func describeConstants(path string, typ types.Type) (lines []string) {
	named, isNamed := types.Unalias(typ).(*types.Named)
	if !isNamed || named.Obj().Pkg() == nil || !slices.Contains([]string{"string", "int", "uint8"}, typ.Underlying().String()) {
		return nil
	}
	scope := named.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		switch c, isConstant := scope.Lookup(name).(*types.Const); {
		case !isConstant || !types.Identical(c.Type(), typ):
		case c.Val().Kind() == constant.String:
			lines = append(lines, fmt.Sprint(path, " = ", c.Val()))
		default:
			lines = append(lines, fmt.Sprintf("%s = %s (%s)", path, c.Val(), name))
		}
	}
	return lines
}

func TestTheChangelogBeginsWithThisRelease(t *testing.T) {
	changelog := readFile(t, os.DirFS("../.."), "CHANGELOG.md")
	if newest := strings.Replace(changelog, "\n## Unreleased\n", "", 1); !strings.HasPrefix(newest[strings.Index(newest, "\n## "):], "\n## "+daemon.Release+"\n") {
		t.Errorf("the newest release in CHANGELOG.md is not %s", daemon.Release)
	}
}
