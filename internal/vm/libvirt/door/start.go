package door

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps a call from starting a second copy of a domain that is another host's, or from booting its old images.

// start forwards the start of another host's domain only once the leader has had that host hold the
// domain back. While this host's agent or the store is down, no domain is known to be another host's.
func (g guardedCall) start(forward func() *frame) *frame {
	return g.startFrom(g.readDefinition, forward)
}

// startFrom asks for the definition only if the domain is another host's.
func (g guardedCall) startFrom(definition func() (string, error), forward func() *frame) *frame {
	owner, _ := g.askAgent(request{Verb: findOwner, Domain: g.domain}, ownerTimeout)
	if owner == "" {
		return forward()
	}
	disks, err := definition()
	if err == nil {
		disks, err = libvirt.DisksIn(disks)
	}
	if err != nil {
		return g.refuse("%s is a domain of %s, and Ferry cannot read which disks it would have here: %v. Use `ferry vm start`, or first release it", g.domain.Name, owner, err)
	}
	token, end, err := g.files.BeginStart(g.domain, disks)
	if err != nil {
		return g.refuse("%s is a domain of %s, and Ferry cannot note its start here: %v", g.domain.Name, owner, err)
	}
	defer end()
	var answer libvirt.StartAnswer
	awaitWhile(leaveTimeout, func() bool {
		answer = g.files.AnswerTo(token)
		return !answer.IsFinal()
	})
	if answer.StaleImage != "" {
		return g.refuse("%s was not started: %s. It is a domain of %s. To boot other images all the same, first run `ferry vm release %[1]s`",
			g.domain.Name, answer.StaleImage, owner)
	}
	if !answer.Allowed {
		return g.refuse("this could be a second copy of %s, which is a domain of %s: %s. Use `ferry move` or `ferry vm start`, or first release it",
			g.domain.Name, owner, cmp.Or(answer.Refusal, "no controller has answered"))
	}
	return forward()
}

// restore is start for a call that names only a file of saved memory.
func (g guardedCall) restore(forward func() *frame) *frame {
	path, replacement := argumentsOfRestore(g.call)
	definition := g.readSavedDefinition(path)
	if definition == "" {
		return forward()
	}
	g.domain = markerOf(domainIn(definition))
	return g.startFrom(func() (string, error) { return cmp.Or(replacement, definition), nil }, forward)
}

// readDefinition returns the XML from which a start or a revert would boot.
func (g guardedCall) readDefinition() (string, error) {
	arguments := g.call.arguments()
	if takesXML(g.call) {
		return string(arguments.text()), nil
	}
	ctx, hangUp := context.WithTimeout(context.Background(), libvirt.CallTimeout)
	defer hangUp()
	daemon, err := g.daemon.Dial(ctx)
	if err != nil {
		return "", err
	}
	domain := g.domain.Domain()
	if g.call.is(revertToSnapshot) {
		return daemon.DomainSnapshotGetXMLDesc(virt.DomainSnapshot{Name: string(arguments.text()), Dom: domain}, 0)
	}
	switch saved, err := daemon.DomainHasManagedSaveImage(domain, 0); {
	case err != nil:
		return "", err
	case saved != 0 && flagsOfStart(g.call)&virt.DomainStartForceBoot == 0:
		return daemon.DomainManagedSaveGetXMLDesc(domain, 0)
	}
	return daemon.DomainGetXMLDesc(domain, virt.DomainXMLInactive)
}

// readSavedDefinition asks the daemon, which can read storage that squashes root. It returns nothing
// for a file that the daemon cannot restore either, and for a pipe, which can be read only once.
func (d *door) readSavedDefinition(path string) string {
	if file, err := os.Stat(path); !filepath.IsAbs(path) || err == nil && file.Mode()&os.ModeNamedPipe != 0 {
		return ""
	}
	ctx, hangUp := context.WithTimeout(context.Background(), libvirt.CallTimeout)
	defer hangUp()
	daemon, err := d.daemon.Dial(ctx)
	if err != nil {
		return ""
	}
	definition, _ := daemon.DomainSaveImageGetXMLDesc(path, 0)
	return definition
}

func markerOf(domain virt.Domain) libvirt.Marker {
	return libvirt.Marker{Name: domain.Name, UUID: uuid.UUID(domain.UUID).String()}
}
