package vet

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxDepth leaves room for the longest chain of backing files.
const maxDepth = MaxLayers + 10

// An element is a piece of XML without any of the forms that two parsers could read in two
// ways: comments, entities, declarations, and text that is broken into pieces.
type element struct {
	name       string // with its prefix, if it has one
	attributes []attribute
	text       string
	children   []*element

	// tail is the text that follows the element. It is kept apart only in metadata, which libvirt merely stores.
	tail string
}

// comment is the name of an element that stands for a comment. Only metadata has any.
const comment = "!--"

type attribute struct{ name, value string }

func parse(text string) (*element, error) {
	document := new(element)
	open := []*element{document}
	for tokens := xml.NewDecoder(strings.NewReader(text)); ; {
		token, err := tokens.RawToken()
		if err == io.EOF && len(open) == 1 && len(document.children) == 1 {
			return document.children[0], nil
		}
		if err == io.EOF {
			return nil, errors.New("the XML is not one whole element")
		}
		if err != nil {
			return nil, err
		}
		inner := open[len(open)-1]
		inMetadata := len(open) > 3 && open[2].name == "metadata" || len(open) > 4 && open[1].name == "domainsnapshot" && open[3].name == "metadata"
		switch token := token.(type) {
		case xml.StartElement:
			child, err := newElement(token)
			if err != nil {
				return nil, err
			}
			if len(open) > maxDepth {
				return nil, errors.New("the XML is nested too deeply")
			}
			inner.children = append(inner.children, child)
			open = append(open, child)
		case xml.EndElement:
			if nameOf(token.Name) != inner.name {
				return nil, fmt.Errorf("the XML closes %q, which is not open", nameOf(token.Name))
			}
			inner.dropIndentation()
			open = open[:len(open)-1]
		case xml.Comment:
			if inMetadata {
				inner.children = append(inner.children, &element{name: comment, text: string(token)})
			}
		case xml.CharData:
			if inMetadata && len(inner.children) > 0 {
				inner.children[len(inner.children)-1].tail += string(token)
			} else {
				inner.text += string(token)
			}
		}
	}
}

func (e *element) dropIndentation() {
	hasWords := func(child *element) bool { return strings.TrimSpace(child.tail) != "" }
	if strings.TrimSpace(e.text) != "" || slices.ContainsFunc(e.children, hasWords) {
		return
	}
	for _, child := range e.children {
		e.text, child.tail = "", ""
	}
}

func newElement(start xml.StartElement) (*element, error) {
	e := &element{name: nameOf(start.Name)}
	seen := map[string]bool{}
	for _, given := range start.Attr {
		name := nameOf(given.Name)
		if seen[name] {
			return nil, fmt.Errorf("the XML gives %q the attribute %q twice", e.name, name)
		}
		seen[name] = true
		e.attributes = append(e.attributes, attribute{name, given.Value})
	}
	return e, nil
}

func nameOf(name xml.Name) string {
	if name.Space == "" {
		return name.Local
	}
	return name.Space + ":" + name.Local
}

func (e *element) write(out *strings.Builder) {
	if e.name == comment { // which must not pass for markup where libvirt's files are searched as text
		out.WriteString("<!--" + strings.ReplaceAll(e.text, "<", "&lt;") + "-->")
		return
	}
	escape := func(text string) { _ = xml.EscapeText(out, []byte(text)) } // a Builder does not fail
	out.WriteString("<" + e.name)
	for _, a := range e.attributes {
		out.WriteString(" " + a.name + `="`)
		escape(a.value)
		out.WriteString(`"`)
	}
	out.WriteString(">")
	escape(e.text)
	for _, child := range e.children {
		child.write(out)
		escape(child.tail)
	}
	out.WriteString("</" + e.name + ">")
}

// get returns the value of an attribute. It is empty if there is none, or no such element.
func (e *element) get(name string) string {
	if e == nil {
		return ""
	}
	if i := slices.IndexFunc(e.attributes, func(a attribute) bool { return a.name == name }); i >= 0 {
		return e.attributes[i].value
	}
	return ""
}

// child returns the first of that name, or nil.
func (e *element) child(name string) *element {
	if e == nil {
		return nil
	}
	if i := slices.IndexFunc(e.children, func(child *element) bool { return child.name == name }); i >= 0 {
		return e.children[i]
	}
	return nil
}

// checkSingle fails if two children have one name, other than those that may be repeated.
// libvirt would read the first, and another reader may take the last.
func (e *element) checkSingle(repeatable ...string) error {
	seen := map[string]bool{}
	for _, child := range e.children {
		if seen[child.name] && !slices.Contains(repeatable, child.name) {
			return fmt.Errorf("has two <%s>", child.name)
		}
		seen[child.name] = true
	}
	return nil
}
