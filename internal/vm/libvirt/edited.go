package libvirt

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file applies a move hook's edits of a definition to the rest of the source's description of
// the domain.

// CheckSameHardware fails if an edit gives a guest other memory, vCPUs, MACs or disks. What backs them
// on the host may change. Vetting reports bad XML.
func CheckSameHardware(before, after string) error {
	was, errBefore := Parse(before)
	now, errAfter := Parse(after)
	if errBefore != nil || errAfter != nil {
		return nil
	}
	had := was.hardware()
	for i, has := range now.hardware() {
		if has != had[i] {
			return fmt.Errorf("%.200s have become %.200s", had[i], has)
		}
	}
	return nil
}

func (d *Definition) hardware() []string {
	var macs, disks []string
	for _, card := range d.Interfaces() {
		macs = append(macs, card.MAC.String())
	}
	for _, disk := range d.xml.Devices.Disks {
		if disk.Target != nil {
			disks = append(disks, disk.Target.Dev)
		}
	}
	slices.Sort(macs)
	slices.Sort(disks)
	memory := cmp.Or(d.xml.Memory, new(libvirtxml.DomainMemory))
	return []string{fmt.Sprintf("%d %s of memory", memory.Value, cmp.Or(memory.Unit, "KiB")), fmt.Sprint(d.CPUs(), " vCPUs"), fmt.Sprint("the MACs ", macs), fmt.Sprint("the disks ", disks)}
}

// Edited returns the offer with other definitions, which have yet to be vetted. A disk that has another
// path in them must still be the one that the source has open.
func (o Offer) Edited(running, persistent string) Offer {
	renamed := renamedDisks(o.Running, running)
	o.Files, o.ReadOnlyFiles = withNewPaths(o.Files, renamed), withNewPaths(o.ReadOnlyFiles, renamed)
	o.Origin.Images = withNewPaths(o.Origin.Images, renamedDisks(o.Persistent, persistent))
	found := o.Origin.Surroundings
	o.Origin.Surroundings = maps.Clone(found)
	for was, now := range renamedDisks(o.Persistent, persistent) { // any order
		for _, kind := range []dependencyKind{writableDisk, readOnlyDisk} {
			if properties, has := found[dependency{kind: kind, name: was}.String()]; has {
				o.Origin.Surroundings[dependency{kind: kind, name: now}.String()] = properties
			}
		}
	}
	o.Origin.KeepPins = !slices.Equal(claimsOf(o.Running, o.Persistent).pinned, claimsOf(running, persistent).pinned)
	o.Running, o.Persistent = running, persistent
	return o
}

// Edited is like Offer.Edited, for a dry run. provided names the files, bridges and so on that the
// hook will provide, which the dry run then does not look for.
func (n Needs) Edited(running, persistent string, provided []string) Needs {
	offer := n.offer().Edited(running, persistent)
	offer.Origin.forget(provided)
	offer.Origin = offer.Origin.WithoutPorts(provided)
	isProvided := func(name string) bool { return slices.Contains(provided, name) }
	fileIsProvided := func(f File) bool { return isProvided(f.Path) }
	n.Running, n.Persistent, n.Origin = []byte(running), []byte(persistent), offer.Origin
	n.Files, n.ReadOnlyFiles = slices.DeleteFunc(offer.Files, fileIsProvided), slices.DeleteFunc(offer.ReadOnlyFiles, fileIsProvided)
	isNotNeeded := func(name string) bool { return isProvided(name) || !strings.Contains(running, name) }
	n.Bridges, n.Networks = slices.DeleteFunc(slices.Clone(n.Bridges), isNotNeeded), slices.DeleteFunc(slices.Clone(n.Networks), isNotNeeded)
	return n
}

// Edited is Needs.Edited for a domain that is shut off.
func (s ShutOff) Edited(definition string, provided []string) ShutOff {
	s.Origin = Offer{Persistent: s.Definition, Origin: s.Origin}.Edited("", definition).Origin
	s.Origin.forget(provided)
	s.Origin, s.Definition = s.Origin.WithoutPorts(provided), definition
	return s
}

func (n Needs) offer() Offer {
	return Offer{Running: string(n.Running), Persistent: string(n.Persistent), Origin: n.Origin, Files: n.Files, ReadOnlyFiles: n.ReadOnlyFiles}
}

func withNewPaths(files []File, renamed map[string]string) []File {
	files = slices.Clone(files)
	for i, file := range files {
		files[i].Path = cmp.Or(renamed[file.Path], file.Path)
	}
	return files
}

// renamedDisks leads from each path that a disk or a backing file no longer has to its new one.
func renamedDisks(before, after string) map[string]string {
	renamed, now := map[string]string{}, pathsOfDisks(after)
	for layer, was := range pathsOfDisks(before) { // any order
		if now[layer] != "" && now[layer] != was {
			renamed[was] = now[layer]
		}
	}
	return renamed
}

// pathsOfDisks names each by its target and its depth among the backing files.
func pathsOfDisks(definition string) map[string]string {
	paths := map[string]string{}
	_, _ = vet.Walk(definition, func(p vet.Part) { // vetting reports bad XML
		for layer, depth := p, 0; p.Kind == "devices/disk" && p.Child("target").Exists() && layer.Exists(); layer, depth = layer.Child("backingStore"), depth+1 {
			paths[fmt.Sprint(p.Child("target").Get("dev"), "/", depth)] = cmp.Or(layer.Child("source").Get("file"), layer.Child("source").Get("dev"))
		}
	})
	return paths
}
