package hook

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
	"github.com/tallowmere/ferry/internal/vm/libvirt/door"
)

// This file gathers what package claim needs to know of one start, and asks the leader for leave.

// A start is one call of `prepare`.
type start struct {
	Domain
	manner claim.Manner
	keys   []claim.Key

	records map[string]door.Record // by name; nil unless the agent has read the ledger
	silence error                  // why it has not
	readAt  time.Time

	listed   libvirt.StartByHand
	granted  []string // the names for which the leader has given leave
	askedAt  time.Time
	obstacle string // the latest, which has stood since
	since    time.Time
}

func (d Domain) newStart(manner claim.Manner) *start {
	var disks []claim.Key
	if definition, err := libvirt.Parse(string(d.Definition)); err == nil { // or else its UUID still counts
		disks = libvirt.DefaultDaemon.DiskKeys(definition)
	}
	return &start{Domain: d, manner: manner, keys: claim.KeysOf(d.UUID, disks)}
}

// subjects asks the agent only if its answer could change the verdict.
func (s *start) subjects() []claim.Subject {
	itself := claim.Subject{Name: s.Name, IsItself: true, Holding: s.Markers.HoldingOf(s.UUID)}
	if s.manner == claim.Admitted || s.manner == claim.Migrated || itself.Holding == claim.Moving || itself.Holding == claim.Unconfirmed {
		return []claim.Subject{itself}
	}
	if time.Since(s.readAt) > recordLifetime {
		s.records, s.silence = door.ReadRecords(files, s.marker(), s.keys)
		s.readAt, itself.Holding = time.Now(), s.Markers.HoldingOf(s.UUID)
	}
	index := s.Markers.IndexCopy()
	ownNames := index.Find(claim.KeysOf(s.UUID, nil))
	if adoption, adopted := s.Adoptions.Find(s.UUID); adopted {
		ownNames = append(ownNames, adoption.Name)
	} else if s.records[s.Name].UUID == s.UUID { // the index may not have it yet
		ownNames = append(ownNames, s.Name)
	}
	var subjects []claim.Subject
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(index.Find(s.keys), ownNames...)))) {
		subject, record := itself, s.records[name]
		if !slices.Contains(ownNames, name) {
			subject = claim.Subject{Holding: s.holdingOfTwin(name)}
		} else if record.UUID != "" && record.UUID != s.UUID { // another domain has taken the name
			record.Record = claim.Absent
		}
		subject.Name, subject.Record, subject.HasLeave = name, record.Record, slices.Contains(s.granted, name)
		subjects = append(subjects, subject)
	}
	return subjects
}

func (s *start) holdingOfTwin(name string) claim.Holding {
	for _, twin := range s.Markers.AllAdopted() {
		if twin.Name == name {
			return s.Markers.HoldingOf(twin.UUID)
		}
	}
	return claim.None
}

// checkNoTwinRuns keeps a claim, which is a whole host's, from serving two of its domains at once.
func (s *start) checkNoTwinRuns(subjects []claim.Subject) error {
	isFleets := func(subject claim.Subject) bool { return subject.Record != claim.Absent }
	if s.manner == claim.Admitted || s.manner == claim.Migrated || len(s.keys) == 1 || !slices.ContainsFunc(subjects, isFleets) {
		return nil
	}
	twin := files.BeginOpening(s.marker(), s.keys) // first, so that a domain that starts meanwhile is not missed
	for _, other := range libvirt.DefaultDaemon.Active() {
		if other.Name != s.Name && claim.Overlap(s.keys, libvirt.DefaultDaemon.DiskKeysOfRun(other.Name)) {
			twin = other.Name
		}
	}
	if twin != "" {
		return Refusal{fmt.Errorf("%s would be a second copy of %s, which runs on this host and writes one of its disks. "+
			"Shut that down, or make the disk <shareable/> in both", s.Name, twin)}
	}
	return nil
}

// askLeader lists the start, and looks once for the answer. It fails when the start is to wait no longer.
// That comes soon, because libvirt lists no domains while one waits for its hook.
func (s *start) askLeader(names []string) error {
	if !slices.Equal(s.listed.VMs, names) {
		disks, err := libvirt.DisksIn(string(s.Definition))
		if err == nil {
			s.listed, err = files.BeginStart(libvirt.StartByHand{Marker: s.marker(), VMs: names, Disks: disks})
		}
		if err != nil {
			return fmt.Errorf("%s could be a second copy of %s, and Ferry cannot note its start here: %w", s.Name, names[0], err)
		}
		s.askedAt = cmp.Or(s.askedAt, time.Now())
	}
	answer := files.AnswerTo(s.listed)
	if answer.Allowed {
		s.granted = append(s.granted, names...)
		return nil
	}
	if answer.StaleImage != "" {
		return fmt.Errorf("%s was not started: %s. It is a domain of %s. To boot other images all the same, first run `ferry vm release %[1]s`",
			s.Name, answer.StaleImage, cmp.Or(s.records[s.Name].Host, "another host"))
	}
	obstacle := answer.Refusal
	if obstacle == "" && s.silence != nil {
		obstacle = "this host cannot ask Ferry: " + s.silence.Error()
	}
	if obstacle != s.obstacle {
		s.obstacle, s.since = obstacle, time.Now()
	}
	if time.Since(s.askedAt) < leaveTimeout && (obstacle == "" || time.Since(s.since) < obstacleTimeout) {
		return nil
	}
	what := "this"
	if !slices.Equal(names, []string{s.Name}) || s.records[s.Name].UUID != "" && s.records[s.Name].UUID != s.UUID {
		what = s.Name + " has the UUID or a writable disk of one of Ferry's domains, so it"
	}
	return fmt.Errorf("%s could be a second copy of %s: %s. Use `ferry move` or `ferry vm start`, or first run `ferry vm release %s`",
		what, strings.Join(names, " and "), cmp.Or(obstacle, "no controller has answered"), strings.Join(names, " "))
}
