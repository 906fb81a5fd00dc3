package door

import (
	"bytes"
	"encoding/xml"
	"io"
	"regexp"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
)

// This file says what a call may do, and to which domain.

const remoteProgram, qemuProgram = 0x20008086, 0x20008087

// An effect is the most that a call may do to a domain.
type effect int

const (
	switchesImages effect = iota // so does any call that the door does not know
	edits                        // changes what the next boot will use, but gives the running guest no other image
	savesMemory                  // saves the memory that the next start is to use, or discards it
	freezes                      // the guest's file systems
	readsRecords                 // of snapshots and checkpoints
	suspends
	shutsDown
	destroys
	starts
	restores // starts the domain whose memory is in a file
	harmless // leaves the next boot as it is
)

// harmlessToQEMU matches the commands of QEMU's monitor that only ask, or only read and write a disk.
var harmlessToQEMU = regexp.MustCompile(`^\s*((info|x|xp|qemu-io)\s|\{\s*"execute"\s*:\s*"(query-|qom-get|qom-list))`)

func effectOf(call *frame) effect {
	const monitorCommand, agentCommand, monitorEvents = 1, 3, 4
	switch {
	case call.Program == remoteProgram:
		return effects[call.Procedure]
	case call.Program != qemuProgram, call.Procedure == monitorEvents:
		return harmless
	}
	c := call.arguments()
	c.domain()
	switch command := c.text(); {
	case call.Procedure == agentCommand && bytes.Contains(command, []byte("guest-fsfreeze-freeze")):
		return freezes
	case call.Procedure == agentCommand, call.Procedure == monitorCommand && harmlessToQEMU.Match(command):
		return harmless
	}
	return switchesImages
}

// domain reads a domain's name and UUID.
func (c *cursor) domain() (d virt.Domain) {
	d.Name = string(c.text())
	copy(d.UUID[:], c.take(uint64(len(d.UUID))))
	c.number()
	return d
}

// takesXML is true of the calls that define or create a domain.
func takesXML(call *frame) bool {
	return call.is(domainDefineXML) || call.is(domainDefineXMLFlags) || call.is(domainCreateXML) || call.is(domainCreateXMLFiles)
}

// subjectsOf returns the domains that a call could be about. Most calls begin with a domain, and
// one about a snapshot or a checkpoint has that name first. Any other gives nonsense, which names no domain.
func subjectsOf(call *frame) []virt.Domain {
	first, second := call.arguments(), call.arguments()
	if takesXML(call) {
		return []virt.Domain{domainIn(string(first.text()))}
	}
	second.text()
	return []virt.Domain{first.domain(), second.domain()}
}

func domainIn(definition string) virt.Domain {
	var named struct {
		Name string `xml:"name"`
		UUID string `xml:"uuid"`
	}
	decoder := xml.NewDecoder(strings.NewReader(definition))
	decoder.CharsetReader = asItIs
	_ = decoder.Decode(&named) // what precedes an error still counts
	// libvirt takes hyphens and spaces anywhere. It makes a UUID up if there is none.
	id, _ := uuid.Parse(notHex.ReplaceAllString(named.UUID, ""))
	return virt.Domain{Name: named.Name, UUID: virt.UUID(id)}
}

var notHex = regexp.MustCompile(`[^0-9a-fA-F]`)

// asItIs serves for any encoding that extends ASCII, as far as a UUID goes.
func asItIs(_ string, text io.Reader) (io.Reader, error) { return text, nil }

// tiesDomainToClient reports whether a call starts a domain that libvirt destroys when the connection closes.
func tiesDomainToClient(call *frame) bool {
	return flagsOfStart(call)&virt.DomainStartAutodestroy != 0
}

// flagsOfStart is zero for any other call.
func flagsOfStart(call *frame) virt.DomainCreateFlags {
	if effectOf(call) != starts || call.is(domainCreate) || len(call.body) < 4 { // that one has no flags
		return 0
	}
	flags := cursor(call.body[len(call.body)-4:])
	return virt.DomainCreateFlags(flags.number())
}
