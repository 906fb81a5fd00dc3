package plan

import (
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file plans for the drives that hold local disks: their space, their speed, and the spares on
// them. The links need nothing extra, because the disks' data is part of a profile's NonZero, and
// so counts as cold pages.

const (
	// changedSinceSpare is the share of a disk that is taken to differ from its spare. It is a guess.
	changedSinceSpare = 0.05

	// flushesInPause counts the flushes that a pause waits for: of the last writes, and of the
	// label.
	flushesInPause = 2
)

// Disks describes a VM's local disks. It is zero if the VM has none, or if its host has not said.
type Disks struct {
	Size    fleet.Bytes // without their holes
	SpareAt string      // the host from which they came, which may have kept its copy

	// Drives has the drive of the source, and of each destination that has been asked, by host.
	Drives map[string]Drive
}

// A Drive is the drive of one host that would hold most of a VM's disks. A rate of zero means that
// the rate is not known.
type Drive struct {
	ID          uint64      // among its host's
	Free, Needs fleet.Bytes // for all moves, and for this VM's
	Has         fleet.Bytes // of the disks, as a spare or as base images
	Shared      bool        // the host sees the source's own files, as agents on one machine do

	Read, Write fleet.Rate
	Flush       time.Duration
}

// toSend is how much of the disks a host lacks.
func (d Disks) toSend(to string) fleet.Bytes {
	if d.Drives[to].Shared {
		return 0
	}
	return d.Size - scale(min(d.Drives[to].Has, d.Size), 1-changedSinceSpare)
}

// TimeAtDrives is how much longer a copy takes than its link needs. The destination reads its spare, the
// source reads the disks while the destination writes what differs, and then both read them again.
func (d Disks) TimeAtDrives(from, to string, link fleet.Rate) time.Duration {
	at := func(rate fleet.Rate, size fleet.Bytes) time.Duration {
		if rate <= 0 {
			return 0
		}
		return min(rate.Time(size), fleet.Forever/4)
	}
	source, destination, sent := d.Drives[from], d.Drives[to], d.toSend(to)
	firstPass := max(at(source.Read, d.Size), at(destination.Write, sent), at(link, sent)) - at(link, sent)
	return at(destination.Read, destination.Has) + firstPass + max(at(source.Read, d.Size), at(destination.Read, d.Size))
}

// driveObjects says why the host's drive will not do for the move, beside the others that are booked there.
func (n *node) driveObjects(m *Transfer) (kind Kind, detail string) {
	drive, asked := m.Disks.Drives[n.Name]
	if !asked {
		return "", ""
	}
	if flushesInPause*drive.Flush > m.VM.Policy.MaxSilence {
		return Policy, fmt.Sprintf("a flush takes %v on %s, and the pause has %d", drive.Flush.Round(time.Millisecond), n.Name, flushesInPause)
	}
	left := drive.Free
	for other := range n.disks { // any order
		if theirs := other.Disks.Drives[n.Name]; other != m && theirs.ID == drive.ID && other.Stage == Queued { // the host has counted the others
			left -= theirs.Needs
		}
	}
	if drive.Needs > max(left, 0) {
		return Room, fmt.Sprintf("they need %v on %s, whose drive has %v beside the other disks that go there", drive.Needs, n.Name, max(left, 0))
	}
	return "", ""
}

func (n *node) hasDriveFor(m *Transfer) bool {
	if m.Disks.Size == 0 {
		return true
	}
	kind, _ := n.driveObjects(m)
	return kind == ""
}

func (n *node) bookDisks(m *Transfer) {
	if m.Disks.Size == 0 {
		return
	}
	if n.disks == nil {
		n.disks = map[*Transfer]bool{}
	}
	n.disks[m] = true
	m.costs.outdated = m.costs.outdated || m.disksGoTo != n.Name || m.disksToSend != m.Disks.toSend(n.Name)
	m.disksGoTo, m.disksToSend = n.Name, m.Disks.toSend(n.Name)
}

// DisksToSend is the part of the move's first pass that is local disks.
func (m *Transfer) DisksToSend() fleet.Bytes {
	if m.prepared {
		return 0
	}
	return m.disksToSend
}

// spareOfDisks returns the host that has a spare of the move's disks, if that is as good a host as any.
func (p *placer) spareOfDisks(m *Transfer) *node {
	if m.Disks.SpareAt == "" {
		return nil
	}
	to := p.nodes[m.Disks.SpareAt]
	drive, asked := m.Disks.Drives[m.Disks.SpareAt]
	if to == nil || asked && drive.Has == 0 || to.Health != Sound || to.isLastResort() || m.Job.Preferences != nil && m.Job.Preferences.of(to.Host) != Preferred || !p.stillGood(m, to) {
		return nil
	}
	return to
}

// noDrive returns a blocker if some host is ruled out for the move only by its drive.
func noDrive(m *Transfer, hosts []*node) (b Blocker, found bool) {
	for _, n := range hosts {
		switch kind, detail := n.driveObjects(m); {
		case m.Barred[n.Name] != "":
		case kind == Room:
			return Blocker{kind, m, "no host has space for the local disks of " + m.VM.Name, detail, "free some space there, or " + moreHosts(m)}, true
		case kind == Policy:
			b, found = Blocker{kind, m, fmt.Sprintf("no host's drive is fast enough for the max_silence of %s, %v", m.VM.Name, m.VM.Policy.MaxSilence), detail, "raise max_silence, or " + moreHosts(m)}, true
		}
	}
	return b, found
}

// waitForDrives books both drives of a move, and returns how long it waits for them. Moves take turns at a host's drive.
func (s *simulation) waitForDrives(f *flow) time.Duration {
	if f.disksToSend == 0 {
		return 0
	}
	if s.drivesBusy == nil {
		s.drivesBusy = map[string]time.Duration{}
	}
	end := min(max(s.now, s.drivesBusy[f.From], s.drivesBusy[f.To])+f.Disks.TimeAtDrives(f.From, f.To, f.rate), fleet.Forever/2)
	s.drivesBusy[f.From], s.drivesBusy[f.To] = end, end
	return end - s.now
}
