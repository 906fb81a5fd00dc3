package libvirt

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file takes libvirt's records of a domain's snapshots and checkpoints to another host. Their
// contents are in the images, and go wherever those do. See journal/snapshots-and-checkpoints.md.

// Records are XML. Each comes after its parent.
type Records struct {
	Snapshots []string `json:"snapshots,omitzero"`
	Current   string   `json:"current,omitzero"` // the name of a snapshot

	// Checkpoints lack the definition that the domain had then, which libvirt never uses.
	Checkpoints []string `json:"checkpoints,omitzero"`
}

// IsZero reports whether there are none.
func (r Records) IsZero() bool { return len(r.Snapshots)+len(r.Checkpoints) == 0 }

func (r Records) areSame(other Records) bool {
	return slices.Equal(r.Snapshots, other.Snapshots) && r.Current == other.Current && slices.Equal(r.Checkpoints, other.Checkpoints)
}

// WithoutSecrets is for a host that the domain may never reach.
func (r Records) WithoutSecrets() Records {
	r.Snapshots = slices.Clone(r.Snapshots)
	for i, text := range r.Snapshots {
		r.Snapshots[i] = secrets.ReplaceAllString(text, "")
	}
	return r
}

// A moment is the outline of a snapshot or a checkpoint.
type moment struct {
	text string

	Name   string `xml:"name"`
	Parent string `xml:"parent>name"`
	Memory struct {
		File string `xml:"file,attr"`
	} `xml:"memory"`
	Overlays  []fileOfDisk `xml:"disks>disk"`
	Disks     []fileOfDisk `xml:"domain>devices>disk"`
	Variables struct {
		Path   string `xml:",chardata"`
		Format string `xml:"format,attr"`
	} `xml:"domain>os>nvram"`
}

type fileOfDisk struct {
	Snapshot string    `xml:"snapshot,attr"`
	ReadOnly *struct{} `xml:"readonly"`
	Source   struct {
		File string `xml:"file,attr"`
	} `xml:"source"`
}

// momentOf is for text that the daemon or package vet has written.
func momentOf(text string) moment {
	m := moment{text: text}
	_ = xml.Unmarshal([]byte(text), &m)
	return m
}

// parentsFirst gives the same order on every host, which the daemon's own does not.
func parentsFirst(texts []string) (ordered []string) {
	children := map[string][]moment{}
	var all []moment
	for _, text := range texts {
		all = append(all, momentOf(text))
	}
	slices.SortFunc(all, func(a, b moment) int { return cmp.Compare(a.Name, b.Name) })
	for _, m := range all {
		if !slices.ContainsFunc(all, func(parent moment) bool { return parent.Name == m.Parent }) {
			m.Parent = ""
		}
		children[m.Parent] = append(children[m.Parent], m)
	}
	for next := children[""]; len(next) > 0; next = append(next[1:], children[next[0].Name]...) {
		ordered = append(ordered, next[0].text)
	}
	return ordered
}

// Records returns a domain's, even those that the daemon is owed.
func (c *Conn) Records(domain virt.Domain) (Records, error) {
	// If they were hidden and put back meanwhile, the daemon may have listed only some.
	hidings := c.daemon.Door().Counted(idOf(domain), HidingOrder)
	if owed, err := c.daemon.owedRecords(domain); err != nil || !owed.IsZero() {
		return owed, err
	}
	records, err := c.listRecords(domain)
	if c.daemon.Door().Counted(idOf(domain), HidingOrder) != hidings {
		return c.Records(domain)
	}
	return records, err
}

// listRecords begins again if a record is deleted as it is read.
func (c *Conn) listRecords(domain virt.Domain) (Records, error) {
	for try := 1; ; try++ {
		records, err := c.listRecordsOnce(domain)
		if try == recordTries || !hasCode(err, virt.ErrNoDomainSnapshot, virt.ErrNoDomainCheckpoint) {
			return records, err
		}
	}
}

func (c *Conn) listRecordsOnce(domain virt.Domain) (r Records, err error) {
	snapshots, _, errSnapshots := c.DomainListAllSnapshots(domain, 1, 0)
	checkpoints, _, errCheckpoints := c.DomainListAllCheckpoints(domain, 1, 0)
	err = cmp.Or(errSnapshots, errCheckpoints)
	for _, snapshot := range snapshots {
		text, errText := c.DomainSnapshotGetXMLDesc(snapshot, uint32(virt.DomainSnapshotXMLSecure))
		r.Snapshots, err = append(r.Snapshots, text), cmp.Or(err, errText)
	}
	for _, checkpoint := range checkpoints {
		text, errText := c.DomainCheckpointGetXMLDesc(checkpoint, uint32(virt.DomainCheckpointXMLNoDomain))
		r.Checkpoints, err = append(r.Checkpoints, text), cmp.Or(err, errText)
	}
	if err == nil && len(snapshots) > 0 {
		r.Current, err = c.currentSnapshot(domain)
	}
	if err != nil {
		return Records{}, fmt.Errorf("read the snapshots and checkpoints of %s: %w", domain.Name, err)
	}
	r.Snapshots, r.Checkpoints = parentsFirst(r.Snapshots), parentsFirst(r.Checkpoints)
	return r, nil
}

func (c *Conn) currentSnapshot(domain virt.Domain) (string, error) {
	if has, err := c.DomainHasCurrentSnapshot(domain, 0); err != nil || has == 0 {
		return "", err
	}
	current, err := c.DomainSnapshotCurrent(domain, 0)
	return current.Name, err
}

// checkFilesFollow fails if a snapshot needs a file on this host's own drives, other than the domain's
// present images. Those are copied, or else the destination proves that it has them.
func (r Records) checkFilesFollow(domain string, images []File) error {
	var refusals []error
	for _, text := range r.Snapshots {
		m := momentOf(text)
		paths := []string{m.Memory.File}
		for _, drive := range slices.Concat(m.Overlays, m.Disks) {
			if drive.ReadOnly == nil {
				paths = append(paths, drive.Source.File)
			}
		}
		for _, path := range paths {
			if disk.IsLocal(path) && !slices.ContainsFunc(images, func(f File) bool { return guestfile.IsSame(f.Path, path) }) {
				refusals = append(refusals, fmt.Errorf("the snapshot %q needs %s, which would stay on its host; move that file to shared storage and name it in "+
					"`virsh snapshot-edit %s`, or delete the snapshot", m.Name, path, domain))
				break
			}
		}
	}
	return Obstacles(refusals...)
}

// mediaOfSnapshots returns an Origin's SnapshotMedia. It leaves out those that this host lacks too.
func (c *Conn) mediaOfSnapshots(records Records, live *Definition) (media []string, _ error) {
	if len(records.Snapshots) == 0 {
		return nil, nil
	}
	open, errOpen := c.pathsOf(live)
	user, errUser := c.QEMUUser()
	for _, path := range records.media() {
		if !slices.ContainsFunc(open, func(f File) bool { return f.Path == path }) && !user.lacks(path) {
			media = append(media, path)
		}
	}
	return media, cmp.Or(errOpen, errUser)
}

func (r Records) media() (paths []string) {
	for _, text := range r.Snapshots {
		for _, drive := range momentOf(text).Disks {
			if path := drive.Source.File; drive.ReadOnly != nil && path != "" && !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// lacks is false if the storage does not answer.
func (u User) lacks(path string) bool {
	return errors.Is(disk.AwaitStorage(path, func() error { _, err := u.stat(path); return err }), os.ErrNotExist)
}

// checkSnapshotMedia takes an Origin whose records have been vetted. libvirt would end the guest before it missed such a file.
func (c *Conn) checkSnapshotMedia(origin Origin) error {
	user, err := c.QEMUUser()
	refusals := []error{err}
	for _, path := range origin.Records.media() {
		if slices.Contains(origin.SnapshotMedia, path) && user.lacks(path) {
			refusals = append(refusals, fmt.Errorf("it lacks %s, which one of the domain's snapshots has in a drive; copy that file here, or delete the snapshot", path))
		}
	}
	return Obstacles(refusals...)
}

// checkNoneInVariables is for a live move that carries only the present UEFI variables. An internal snapshot
// has a part in their file, if that is qcow2.
func (r Records) checkNoneInVariables(isLocal func(path string) bool) error {
	for _, text := range r.Snapshots {
		m := momentOf(text)
		isInternal := slices.ContainsFunc(m.Overlays, func(drive fileOfDisk) bool { return drive.Snapshot == "internal" })
		if isInternal && m.Variables.Format == "qcow2" && isLocal(m.Variables.Path) {
			return fmt.Errorf("the snapshot %q has a part in %s, which a live migration would leave on its host; delete the snapshot, or move the domain while it is shut off", m.Name, m.Variables.Path)
		}
	}
	return nil
}

// VetRecords returns an Origin's records as this host has written them, with its own addresses for their
// consoles. It takes any of the domain's definitions.
func (r *Reception) VetRecords(c *Conn, origin Origin, definition string, copied ...LocalFile) (vetted Records, err error) {
	if origin.Records.IsZero() || definition == "" {
		return vetted, nil
	}
	host, err := c.thisHost()
	if err != nil {
		return vetted, err
	}
	rules := r.Rules
	rules.Own, rules.GuestDirs = "", slices.Concat(rules.GuestDirs, r.Coming)
	_, rules = Offer{Copied: copied}.withCopies(host, rules)
	d, err := Parse(definition)
	if err != nil {
		return vetted, err
	}
	vetted.Current = origin.Records.Current
	var refusals []error
	for _, text := range origin.Records.Snapshots {
		checked, err := rules.Snapshot(host, d.Name(), d.UUID(), text, func(then string) (string, error) { return origin.Listeners.rewrite(r.Agent, then) })
		if err != nil { // the other snapshots are likely to repeat it
			return vetted, fmt.Errorf("in its snapshot %.60q, %w", momentOf(text).Name, err)
		}
		vetted.Snapshots = append(vetted.Snapshots, checked)
	}
	for _, text := range origin.Records.Checkpoints {
		checked, err := vet.Checkpoint(text)
		vetted.Checkpoints, refusals = append(vetted.Checkpoints, checked), append(refusals, err)
	}
	return vetted, Obstacles(refusals...)
}

// ReplaceRecords gives a domain those records and no others, and returns once they would outlast a power cut.
// It changes no image.
func (c *Conn) ReplaceRecords(domain virt.Domain, records Records) error {
	if err := c.ForgetRecords(domain); err != nil {
		return err
	}
	return c.addRecords(domain, records)
}

// addRecords may be repeated. It leaves a snapshot current that has been made since the records were read.
func (c *Conn) addRecords(domain virt.Domain, records Records) error {
	if records.IsZero() {
		return nil
	}
	current, err := c.currentSnapshot(domain)
	if err != nil {
		return err
	}
	setsCurrent := current == "" || slices.ContainsFunc(records.Snapshots, func(text string) bool { return momentOf(text).Name == current })
	for _, text := range records.Snapshots {
		name, flags := momentOf(text).Name, virt.DomainSnapshotCreateRedefine
		if setsCurrent && name == records.Current {
			flags |= virt.DomainSnapshotCreateCurrent
		}
		if _, err := c.DomainSnapshotCreateXML(domain, text, uint32(flags)); err != nil {
			return fmt.Errorf("libvirt cannot take the record of the snapshot %q: %w", name, err)
		}
	}
	for _, text := range records.Checkpoints {
		if _, err := c.DomainCheckpointCreateXML(domain, text, uint32(virt.DomainCheckpointCreateRedefine)); err != nil {
			return fmt.Errorf("libvirt cannot take the record of the checkpoint %q: %w", momentOf(text).Name, err)
		}
	}
	return c.daemon.eachRecordsDir(domain, func(dir string) error { return syncIfThere(dir, filepath.Dir(dir)) })
}

// ForgetRecords deletes a domain's records, and those that the daemon is owed. It changes no image.
// It also deletes the files that a transient domain leaves in a power cut, which the daemon's next start would read.
func (c *Conn) ForgetRecords(domain virt.Domain) error {
	records, err := c.listRecords(domain)
	if virt.IsNotFound(err) {
		err = nil
	}
	if err = cmp.Or(err, c.deleteSnapshots(domain, records)); err != nil {
		return err
	}
	for _, text := range slices.Backward(records.Checkpoints) {
		if err := c.DomainCheckpointDelete(virt.DomainCheckpoint{Name: momentOf(text).Name, Dom: domain}, virt.DomainCheckpointDeleteMetadataOnly); err != nil {
			return err
		}
	}
	return errors.Join(c.daemon.eachRecordsDir(domain, os.RemoveAll), c.daemon.OweRecords(domain, Records{}))
}

// deleteSnapshots takes each before its parent, so that the daemon rewrites none.
func (c *Conn) deleteSnapshots(domain virt.Domain, records Records) error {
	for _, text := range slices.Backward(records.Snapshots) {
		if err := c.DomainSnapshotDelete(virt.DomainSnapshot{Name: momentOf(text).Name, Dom: domain}, virt.DomainSnapshotDeleteMetadataOnly); err != nil {
			return err
		}
	}
	return nil
}

func (d Daemon) eachRecordsDir(domain virt.Domain, do func(dir string) error) error {
	root, err := d.root()
	if err != nil {
		return err
	}
	if !filepath.IsLocal(domain.Name) || domain.Name == "." {
		return fmt.Errorf("%.60q cannot be the name of a domain", domain.Name)
	}
	return errors.Join(do(root+"/var/lib/libvirt/qemu/snapshot/"+domain.Name), do(root+"/var/lib/libvirt/qemu/checkpoint/"+domain.Name))
}

// DropRecordsThatStay leaves a Portable without its records if another host with these rules would refuse
// them, and counts them as a loss instead. So no old snapshot keeps a domain from an evacuation.
func (r *Reception) DropRecordsThatStay(c *Conn, p *Portable, about *Portability) {
	r.Coming = p.LocalFiles
	_, err := r.VetRecords(c, p.Origin, p.Definition)
	if err := cmp.Or(p.Origin.Records.checkFilesFollow(about.Name(), p.Files), err); err != nil {
		p.Origin.Records = Records{}
		p.Origin.barOlderAgents()
		about.Loss = cmp.Or(about.Loss, fmt.Sprintf("libvirt's records of its snapshots and checkpoints (%.300v)", err))
	}
}
