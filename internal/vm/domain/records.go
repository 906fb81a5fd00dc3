package domain

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file is the keeper's part in carrying libvirt's records of snapshots and checkpoints. The source has
// its own until it gives up the definition, and the destination has its copy before the guest can run there.

// begin is libvirt.Conn.Begin. For a domain that has snapshots it ends the job again, since libvirt takes their
// records back only then. CheckUnchanged covers the time until the next job, as it does for any domain.
func (k *domainKeeper) begin(job *libvirt.Conn, n note) (offer libvirt.Offer, err error) {
	domain := n.handle()
	if count, err := job.DomainSnapshotNum(domain, 0); err != nil {
		return offer, err
	} else if count == 0 {
		return job.Begin(domain, n.Config.Addr)
	}
	if err := k.lockAndEdit(func(n *note) { n.Owed.Records = true }); err != nil {
		return offer, err
	}
	if err := job.HideSnapshots(domain); err != nil {
		return offer, err
	}
	if offer, err = job.Begin(domain, n.Config.Addr); err != nil {
		return offer, err
	}
	if err := job.ForgetThatGuestRuns(domain, offer.Cookie); err != nil {
		return offer, err
	}
	return offer, k.payRecords(job, domain)
}

func (k *domainKeeper) payRecords(daemon *libvirt.Conn, domain virt.Domain) error {
	if daemon == nil {
		return libvirt.ErrNoAnswer
	}
	if err := daemon.PayRecords(domain); err != nil {
		return err
	}
	return k.lockAndEdit(func(n *note) { n.Owed.Records = false })
}

// takeRecords replaces whatever records this host has of an arriving domain. libvirt has nowhere to
// keep those of a transient domain until its job has ended.
func (k *domainKeeper) takeRecords(job *libvirt.Conn, n note, records libvirt.Records) error {
	domain := n.handle()
	if !n.Config.movesAsTransient(n.Spec) {
		err := job.ReplaceRecords(domain, records)
		return fleet.IncompatibleIf(libvirt.IsUnsupported(err), err)
	}
	if err := job.ForgetRecords(domain); err != nil || records.IsZero() {
		return err
	}
	return cmp.Or(k.lockAndEdit(func(n *note) { n.Owed.Records = true }), n.Config.Daemon.OweRecords(domain, records))
}

// tryRecords finds out whether this host's libvirt will take the snapshots of a transient domain, by defining
// that for a moment. Call it while the marker would have that definition removed.
func tryRecords(job *libvirt.Conn, n note, offer libvirt.Offer) error {
	if len(offer.Origin.Records.Snapshots) == 0 {
		return nil
	}
	_, err := job.DomainDefineXML(offer.Running)
	if err == nil {
		err = job.ReplaceRecords(n.handle(), offer.Origin.Records)
	}
	if err := job.Undefine(n.handle()); err != nil {
		return err
	}
	return fleet.IncompatibleIf(libvirt.IsUnsupported(err), err)
}

// packRecords is for libvirt.Marker.ReplacedRecords.
func packRecords(daemon *libvirt.Conn, domain virt.Domain) (string, error) {
	records, err := daemon.Records(domain)
	text, _ := json.Marshal(records) // of plain fields, so it cannot fail
	return string(text), err
}

func restoreReplacedRecords(daemon *libvirt.Conn, marker libvirt.Marker) error {
	if marker.ReplacedRecords == "" { // the keeper that wrote the marker has replaced none
		return nil
	}
	var records libvirt.Records
	if err := json.Unmarshal([]byte(marker.ReplacedRecords), &records); err != nil {
		return fmt.Errorf("read the marker of %s: %w", marker.Name, err)
	}
	return daemon.ReplaceRecords(marker.Domain(), records)
}

// expectRecords comes before the definition of a domain that arrives shut off, and PayRecords after it.
// So the domain is never found here without its records. A transient one that boots at home gets its own back.
func (c Config) expectRecords(daemon *libvirt.Conn, domain virt.Domain, s libvirt.ShutOff, copied []string) error {
	reception := c.NewReception()
	reception.Rules.GuestDirs = slices.Concat(reception.Rules.GuestDirs, copied)
	records, err := reception.VetRecords(daemon, s.Origin, s.Definition)
	if c.Arrivals.Own != "" {
		records, err = c.Adoptions().KeptRecords(uuid.UUID(domain.UUID).String())
	}
	if err != nil {
		return err
	}
	if err := daemon.ForgetRecords(domain); err != nil {
		return err
	}
	return c.Daemon.OweRecords(domain, records)
}
