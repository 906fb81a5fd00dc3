package domain

import (
	"context"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file is a running domain's part in the copy of its local disks. The agents copy them.

// RunningFiles is libvirt.Conn.RunningFiles.
func (c Config) RunningFiles(ctx context.Context, vm fleet.Spec) (files []libvirt.LocalFile, s *libvirt.ShutOff, err error) {
	err = c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) (err error) {
		files, s, err = daemon.RunningFiles(domain, c.Addr, c.Adoptions())
		return err
	})
	return files, s, err
}

// LogWrites begins a log of the guest's writes to some files. It can be read until ctx ends, but not
// while the copy is sealed.
func (c *Copy) LogWrites(ctx context.Context, paths []string) (*libvirt.WriteLog, error) {
	daemon, err := c.config.Daemon.Dial(ctx)
	if err != nil {
		return nil, err
	}
	return daemon.LogWrites(c.handle(), paths)
}

// EndWriteLog removes that log from a domain that has stayed here.
func (c Config) EndWriteLog(ctx context.Context, vm fleet.Spec) error {
	return c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
		_, err := daemon.LogWrites(domain, nil)
		return err
	})
}

// AllowSeal lets the keeper seal QEMU, in an attempt whose limits had HoldsSeal. Call it after the
// last reading of the write log.
func (s *Sending) AllowSeal() { _ = s.keeper.Send(request{Op: opSeal}) } // or else the attempt has ended

// revealCopies gives the disks that have been copied here their real names, once libvirt's hook would refuse to boot them.
func (k *domainKeeper) revealCopies(job *libvirt.Conn, n note, offer libvirt.Offer) error {
	if len(offer.Copied) == 0 {
		return nil
	}
	if err := n.checkOffer(job, offer); err != nil {
		return err
	}
	if err := n.Config.markArrival(job, n.Spec); err != nil {
		return err
	}
	if err := k.lockAndEdit(func(n *note) { n.Defined = true }); err != nil {
		return err
	}
	return k.revealUnlessEnding(offer.Copied)
}

// revealUnlessEnding holds the lock, since an agent that has had the copy discarded hides its disks only once.
func (k *domainKeeper) revealUnlessEnding(files []libvirt.LocalFile) (err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.note.Ending {
		return keeper.ErrGone
	}
	for _, f := range files {
		if err == nil && !f.ReadOnly {
			err = disk.Reveal(f.Path)
		}
	}
	return err
}

// concealCopies hides the disks that a move has copied here. Call it for a domain that does not
// run, before its marker is removed.
func concealCopies(daemon *libvirt.Conn, domain virt.Domain) error {
	text, err := daemon.DomainGetXMLDesc(domain, virt.DomainXMLInactive)
	if err != nil {
		return err
	}
	return daemon.ConcealCopies(text)
}
