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

// This file says what each of libvirt's calls may do, and to which domain. The numbers are those of
// its remote_protocol.x and qemu_protocol.x, which never change.

const remoteProgram, qemuProgram = 0x20008086, 0x20008087

const connectOpen, authList, authPolkit, revertToSnapshot, restoreWithParameters = 1, 66, 70, 192, 441

// An effect is the most that a call may do to a domain.
type effect int

const (
	switchesImages effect = iota // so does any call that the door does not know
	edits                        // changes what the next boot will use, but gives the running guest no other image
	savesMemory                  // which the next boot will use
	freezes                      // the guest's file systems
	readsRecords                 // of snapshots and checkpoints
	suspends
	shutsDown
	destroys
	starts
	restores // starts the domain whose memory is in a file
	harmless // leaves the next boot as it is
)

var effects = byProcedure(map[effect][]uint32{
	edits: {
		11, 350, 35, 231, 358, 29, 450, // define, undefine, rename, autostart
		8, 13, 160, 161, 174, 392, // attach, detach and update a device
		26, 32, 199, 225, 279, 352, 355, 356, 384, 402, // vCPUs and threads
		30, 31, 197, 204, 308, // memory
		58, 205, 219, 252, 254, 256, 366, 451, 452, // tuning
		264, 390, 389, // metadata, lifecycle actions, the definition of saved memory
		411, 417, 421, // checkpoints and backups
		62, 213, 216, 218, 302, 305, 307, // a migration, which may undefine the domain
	},
	savesMemory:  {182},
	freezes:      {335},
	suspends:     {34},
	shutsDown:    {33, 258},
	destroys:     {12, 234},
	starts:       {9, 196, 310, 10, 309},
	restores:     {54, 233, restoreWithParameters},
	readsRecords: {186, 187, 188, 189, 190, 191, 244, 246, 247, 271, 272, 274, 275, 412, 413, 414, 415, 416},
	harmless: {
		27, 28, 245, 261, 267, 55, 232, 440, 184, // reboot, resume, reset, sleep, wake, save
		53, 334, 103, 104, 211, 201, 296, 249, 343, 448, // dumps, peeks, consoles and screens
		210, 226, 295, 294, 336, 338, 357, 372, 420, 425, // orders to the guest
		164, 442, 166, 207, 300, 364, 239, 251, 386, 427, 439, 443, // jobs, their speeds, and a disk's size
		14, 15, 16, 17, 18, 19, 20, 56, 57, 64, 65, 121, 150, 151, 159, 163, 183, 194, 198, 200, 202, 206, // reads
		212, 223, 229, 230, 238, 242, 243, 253, 255, 257, 262, 263, 265, 277, 278, 280, 298, 299, 337, 349,
		351, 353, 365, 371, 387, 388, 396, 418, 422, 424, 426, 449,
		316, 344, // events and statistics
	},
})

func byProcedure(lists map[effect][]uint32) map[uint32]effect {
	all := map[uint32]effect{}
	for effect, procedures := range lists { // any order
		for _, procedure := range procedures {
			all[procedure] = effect
		}
	}
	return all
}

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
func takesXML(call *frame) bool { return call.is(10) || call.is(11) || call.is(309) || call.is(350) }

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

// argumentsOfRestore returns the path that a call of restores names, and any definition that is to replace the file's.
func argumentsOfRestore(call *frame) (path, definition string) {
	const typeString = 7
	c := call.arguments()
	if !call.is(restoreWithParameters) {
		path = string(c.text())
		if hasDefinition := c.number() != 0; hasDefinition {
			definition = string(c.text())
		}
		return path, definition
	}
	for left := c.number(); left > 0 && len(c) > 0; left-- {
		if name := string(c.text()); c.number() != typeString {
			c.number() // the only other type that the call takes is an int
		} else if value := string(c.text()); name == "file" {
			path = value
		} else if name == "dxml" {
			definition = value
		}
	}
	return path, definition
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
	const create = 9 // which has no flags
	if effectOf(call) != starts || call.is(create) || len(call.body) < 4 {
		return 0
	}
	flags := cursor(call.body[len(call.body)-4:])
	return virt.DomainCreateFlags(flags.number())
}
