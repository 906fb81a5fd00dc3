package vet

import (
	"slices"
	"strings"
)

// A Part is one element of a definition, as Walk finds it. The zero Part stands for a missing one.
type Part struct {
	// Kind is the element's path from the root, such as devices/disk/source. All character devices
	// count as devices/serial, and a backing file counts as a disk.
	Kind string

	element *element
}

// Get returns the value of an attribute, or nothing.
func (p Part) Get(name string) string { return p.element.get(name) }

// Set changes the value of an attribute that the part has.
func (p Part) Set(name, value string) {
	for i, a := range p.element.attributes {
		if a.name == name {
			p.element.attributes[i].value = value
		}
	}
}

// Remove removes an attribute, if the part has it.
func (p Part) Remove(name string) {
	p.element.attributes = slices.DeleteFunc(p.element.attributes, func(a attribute) bool { return a.name == name })
}

// Replace takes out the children of that name, and adds another part instead, if that exists.
func (p Part) Replace(name string, with Part) {
	p.element.children = slices.DeleteFunc(p.element.children, func(child *element) bool { return child.name == name })
	if with.Exists() {
		p.element.children = append(p.element.children, with.element)
	}
}

// Text returns the element's text.
func (p Part) Text() string { return p.element.text }

// Child returns the first child of that name.
func (p Part) Child(name string) Part { return Part{p.Kind + "/" + name, p.element.child(name)} }

// Exists reports whether Child has found the part.
func (p Part) Exists() bool { return p.element != nil }

// Walk visits every element of some XML of libvirt's in order, except its metadata. It returns the
// XML as the visits have changed it. Empty text has no elements.
func Walk(text string, visit func(Part)) (string, error) {
	if text == "" {
		return "", nil
	}
	root, err := parse(text)
	if err != nil {
		return "", err
	}
	walk(root, "", visit)
	var out strings.Builder
	root.write(&out)
	return out.String(), nil
}

func walk(parent *element, prefix string, visit func(Part)) {
	for _, child := range parent.children {
		if path := prefix + child.name; path != "metadata" {
			visit(Part{kindOf(path), child})
			walk(child, path+"/", visit)
		}
	}
}
