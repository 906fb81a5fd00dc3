package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// A Reception decides whether this host takes domains. A dry run and a move make the same checks.
type Reception struct {
	Rules vet.Rules
	Agent netip.Addr // the address of this host's agent
	Pins  *Pins      // for a dry run; a move has its CPUs before it comes here

	// Coming lists, for a dry run, the images that the moves will copy here.
	Coming []string

	// MayBeOutdated means that the Portables are the ledger's copies, and the domains may have changed
	// since. FromEarlierHost means that the domains may also have run on another host since.
	// SavedAtShutdown means that a reboot has just saved them, so one that has no ImageLog will do.
	MayBeOutdated, FromEarlierHost, SavedAtShutdown bool

	// MustBeUnedited refuses a saved definition whose Revision is no longer the latest.
	MustBeUnedited bool

	lookup  *NameLookup // nil until it has been timed
	planned []claims    // of the domains that have passed so far
}

// Admit makes a dry run's checks. It fails if this host could not run a domain beside the domains
// that r has already admitted.
func (r *Reception) Admit(c *Conn, needs Needs) error {
	if _, err := c.capabilities(needs); err != nil {
		return fmt.Errorf("its libvirt cannot run a %s domain on the machine type %s: %w", needs.Type, needs.Machine, err)
	}
	rules := r.Rules
	isComing := func(f File) bool { return slices.Contains(r.Coming, filepath.Clean(f.Path)) }
	if slices.ContainsFunc(needs.Files, isComing) { // a move that brings no disk has no Offer.Copied
		rules.GuestDirs = slices.Concat(rules.GuestDirs, r.Coming)
	}
	if _, _, err := c.VetNeeds(rules, needs); err != nil {
		return err
	}
	needs.Files, needs.ReadOnlyFiles = slices.DeleteFunc(needs.Files, isComing), slices.DeleteFunc(needs.ReadOnlyFiles, isComing)
	needs.Origin.forget(r.Coming)
	needs.Origin.Surroundings = needs.Origin.Surroundings.withoutOwnDirs(r.Rules)
	offer, err := r.Pins.try(c, r.Rules, needs.offer(), r.planned)
	if err == nil {
		_, _, err = r.check(c, offer, needs)
	}
	if err != nil {
		return err
	}
	return c.checkLinks(needs)
}

// Receive checks a real move's offer, and writes the UEFI variables that come with local disks. It
// returns the offer with the definitions that this host is to use.
func (r *Reception) Receive(c *Conn, offer Offer) (Offer, Disks, error) {
	for _, f := range offer.Copied {
		offer.Origin.forget([]string{f.Path})
	}
	offer, err := c.Vet(r.Rules, offer)
	if err == nil {
		err = MakeOwnDirs(r.Rules, offer.Origin)
	}
	if err != nil {
		return offer, Disks{}, err
	}
	running, err := Parse(offer.Running)
	if err != nil {
		return offer, Disks{}, err
	}
	platform := running.platform()
	platform.CPU = offer.CPU
	offer, disks, err := r.check(c, offer, platform)
	if err == nil {
		err = cmp.Or(c.RefreshPools(offer.Running), c.RefreshPools(offer.Persistent))
	}
	if err == nil {
		err = c.takeVariables(offer, running)
	}
	return offer, disks, err
}

// check names every reason why this host cannot run an offer that has been vetted.
func (r *Reception) check(c *Conn, offer Offer, platform Needs) (_ Offer, disks Disks, err error) {
	var runningErr, persistentErr, recordsErr error
	offer.Running, runningErr = offer.Origin.Listeners.rewrite(r.Agent, offer.Running)
	offer.Persistent, persistentErr = offer.Origin.Listeners.rewrite(r.Agent, offer.Persistent)
	for i, f := range offer.Files {
		offer.Files[i].Local = slices.Contains(offer.Copied, LocalFile{Path: filepath.Clean(f.Path)})
	}
	disks, filesErr := c.CheckFiles(offer.AllFiles())
	surroundings := offer.Origin.Surroundings
	if filesErr != nil { // the next boot's disks would repeat that, or wait for the same storage
		surroundings = surroundings.withoutFiles()
	}
	surroundingsErr := c.checkSurroundings(offer.Running, offer.Persistent, surroundings, slices.Concat(offer.ReadOnlyFiles, offer.Origin.Images))
	if filesErr == nil && surroundingsErr == nil {
		filesErr = r.checkImages(c, offer.Origin)
	}
	offer.Origin.Records, recordsErr = r.VetRecords(c, offer.Origin, offer.Running, offer.Copied...)
	claimed := claimsOf(offer.Running, offer.Persistent)
	err = Obstacles(
		cmp.Or(recordsErr, c.checkSnapshotMedia(offer.Origin)),
		cmp.Or(runningErr, persistentErr),
		c.checkOtherHost(platform),
		c.checkCPU(platform),
		c.checkAutostartOnce(offer.Origin),
		checkNoSavedMemory(offer),
		c.checkOwnsVariables(offer.Running, offer.Persistent),
		filesErr,
		surroundingsErr,
		cmp.Or(checkPorts(offer.Running, offer.Origin.Ports), offer.Origin.CheckNoOldPorts(offer.Running)),
		c.daemon.checkNoOldLease(offer.Running, offer.Origin.Learners),
		c.checkClaims(r.Rules, claimed, r.planned),
	)
	if err != nil {
		return offer, disks, err
	}
	r.planned = append(r.planned, claimed)
	return offer, disks, nil
}

// savedMemories has the files of `virsh managedsave`, by their domains' names.
const savedMemories = "/var/lib/libvirt/qemu/save/"

// checkNoSavedMemory refuses a host that once saved the domain. libvirt keeps that file without a
// definition, and the domain's next start there would restore old memory over newer disks.
func checkNoSavedMemory(offer Offer) error {
	if offer.Persistent == "" {
		return nil // libvirt will never start it again
	}
	definition, err := Parse(offer.Persistent)
	if err != nil {
		return err
	}
	path := savedMemories + filepath.Base(definition.xml.Name) + ".save"
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && info.IsDir() { // see starts.go
		return nil
	}
	return cmp.Or(err, fmt.Errorf("it has saved memory of %s, which its next start would restore over newer disks; delete %s", definition.xml.Name, path))
}

// MarkIfLasting marks this host's refusal of a domain as [fleet.Incompatible]. It does not mark a
// transient refusal: when the daemon has gone, the storage has failed, or an earlier copy is still
// ending.
func (c *Conn) MarkIfLasting(domain virt.Domain, refusal error) error {
	errno, isErrno := errors.AsType[unix.Errno](refusal)
	if refusal == nil || isErrno && !errno.Is(os.ErrNotExist) && !errno.Is(os.ErrPermission) {
		return refusal
	}
	if hasCode(refusal, virt.ErrOperationTimeout, virt.ErrOperationInvalid, virt.ErrOperationAborted) {
		return refusal
	}
	if status, err := c.Status(domain); err != nil || status != Absent {
		return refusal
	}
	return fleet.Incompatible(refusal)
}

// IsUnsupported reports whether the daemon has rejected a definition as invalid or unsupported.
func IsUnsupported(err error) bool {
	return hasCode(err, virt.ErrConfigUnsupported, virt.ErrXMLError, virt.ErrXMLDetail)
}

func hasCode(err error, codes ...virt.ErrorNumber) bool {
	said, is := errors.AsType[virt.Error](err)
	return is && slices.Contains(codes, virt.ErrorNumber(said.Code))
}
