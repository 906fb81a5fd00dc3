package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file takes a domain whose disks are shared to another host, without its memory.

const (
	// MaxPortableBytes bounds a packed Portable. One of a domain with UEFI and a TPM takes under 20 kB.
	MaxPortableBytes = 512 << 10
	maxUnpackedBytes = 128 << 20 // the UEFI variables of an Arm guest are padded to 64 MiB
)

// A Portable is all that another host needs in order to boot a domain.
type Portable struct {
	ShutOff
	Transient  bool         `json:"transient,omitzero"`
	Files      []File       `json:"files,omitzero"`       // the other host must have these very ones
	LocalFiles []string     `json:"local_files,omitzero"` // those of Files that are on the host's own drives, if the domain writes any of them
	Devices    []HostDevice `json:"devices,omitzero"`
	SharedTPM  bool         `json:"shared_tpm,omitzero"` // its state is on shared storage
	Log        ImageLog     `json:"log,omitzero"`

	// StaleImage is the refusal of Recorder.CheckBoot on the domain's host, if any. No host then boots it without --new-disk.
	StaleImage string `json:"stale_image,omitzero"`

	// Images is for a start by hand while the domain's host is down.
	Images *SavedImages `json:"images,omitzero"`

	// Includes is the last change through the door that the definition is known to have. Gap is
	// Daemon.Gap: if it is set, a later change may have left no intent.
	Includes fleet.Intent `json:"includes,omitzero"`
	Gap      string       `json:"gap,omitzero"`
}

// A Portability says what stands in the way of booting a domain on another host.
type Portability struct {
	*Definition
	Obstacle  string // why no other host can
	Loss      string // what would stay behind
	LocalTPM  bool
	PackedTPM bool   // which it is only while the domain is shut off
	NVRAMPath string // if that is local

	// JudgedBy is the entries by which its snapshots were kept or dropped. It is nil if it has none.
	JudgedBy *[]string

	TransientTPM bool // libvirt deletes its state when the domain ends
	Stalled      bool // a share with one of its images does not answer; only Outline tells
}

// nextDefinition returns the definition for a domain's next boot. For a transient domain that is the running
// one. The daemon goes on showing a definition that `virsh undefine` has deleted, which gets no later edit.
func (c *Conn) nextDefinition(domain virt.Domain) (text string, transient bool, err error) {
	persistent, err := c.DomainIsPersistent(domain)
	if err != nil {
		return "", false, err
	}
	flags := virt.DomainXMLSecure | virt.DomainXMLMigratable
	if persistent != 0 {
		flags |= virt.DomainXMLInactive
	}
	if text, err = c.DomainGetXMLDesc(domain, flags); err == nil && persistent == 0 {
		text, err = withoutScratchOverlays(text)
	}
	return text, persistent == 0, err
}

// describeFromDaemon returns the part of a description that asks no storage.
func (c *Conn) describeFromDaemon(domain virt.Domain) (p Portable, about Portability, err error) {
	if p.Definition, p.Transient, err = c.nextDefinition(domain); err != nil {
		return p, about, err
	}
	about.Definition, err = Parse(p.Definition)
	saved, errSaved := c.DomainHasManagedSaveImage(domain, 0)
	if err := cmp.Or(err, errSaved); err != nil {
		return p, about, err
	}
	if saved != 0 {
		about.Loss = "its saved memory"
	}
	about.TransientTPM = p.Transient && slices.ContainsFunc(about.xml.Devices.TPMs, func(tpm libvirtxml.DomainTPM) bool {
		return tpm.Backend != nil && tpm.Backend.Emulator != nil && tpm.Backend.Emulator.PersistentState != "yes"
	})
	p.Autostart, err = c.Autostart(domain)
	return p, about, err
}

// Outline is DescribePortable without all that could wait for storage. It identifies no file, so no other host may boot from it.
func (c *Conn) Outline(domain virt.Domain, agent netip.Addr) (p Portable, about Portability, err error) {
	p, about, err = c.describeFromDaemon(domain)
	running, errRunning := c.DomainGetXMLDesc(domain, 0) // which names the backing files too
	shares, errShares := disk.ListShares()
	if err := cmp.Or(err, errRunning, errShares); err != nil {
		return p, about, err
	}
	about.Stalled = slices.ContainsFunc(slices.Sorted(maps.Values(pathsOfDisks(running))), shares.Stalls)
	about.Obstacle = "its images could not be read when it was stopped, so it must first start on its own host"
	p.Origin.Listeners, err = listenersOf(agent, "", p.Definition)
	return p, about, err
}

// DescribePortable returns what another host needs in order to boot the domain, and what stands in
// the way. agent is the address of this host's agent.
func (c *Conn) DescribePortable(domain virt.Domain, agent netip.Addr) (p Portable, about Portability, err error) {
	if p, about, err = c.describeFromDaemon(domain); err != nil {
		return p, about, err
	}
	if p.Origin, err = c.originOf(domain, agent, "", p.Definition); err != nil {
		return p, about, err
	}
	user, err := c.QEMUUser()
	active, errActive := c.DomainIsActive(domain)
	if err := cmp.Or(err, errActive); err != nil {
		return p, about, err
	}
	var errDevices, errFirmware error
	p.Firmware, errFirmware = c.firmwareState(about.Definition)
	p.Devices, errDevices = hostDevices.of(about.Definition)
	obstacle := cmp.Or(errDevices, errFirmware, c.addFiles(user, &p, &about), addNVRAM(user, &p, &about), addTPM(user, &p, &about, active != 0))
	if obstacle != nil {
		about.Obstacle = obstacle.Error()
		_, err = c.DomainIsActive(domain) // a daemon that has gone is no obstacle of the domain's
	}
	if err == nil && active != 0 {
		err = c.allowForCommits(domain, p.Files)
	}
	return p, about, err
}

// allowForCommits lists as writable each shared base into which a block job is committing the guest's
// writes. Until the pivot, the overlay has those too, so the changing base shows the guest nothing new.
func (c *Conn) allowForCommits(domain virt.Domain, files []File) error {
	running, err := c.Definition(domain)
	if err != nil {
		return err
	}
	for _, drive := range running.xml.Devices.Disks {
		if drive.Mirror == nil || drive.Mirror.Job != "active-commit" {
			continue
		}
		base := c.daemon.layerOf(drive.Mirror.Source, "").Path
		if i := slices.IndexFunc(files, func(f File) bool { return f.Path == base && f.Sample != "" }); i >= 0 {
			files[i] = File{Path: base, Inode: files[i].Inode}
		}
	}
	return nil
}

func (c *Conn) addFiles(user User, p *Portable, about *Portability) error {
	devices := about.xml.Devices
	for _, shared := range devices.Filesystems {
		if shared.Source == nil || shared.Source.Mount == nil || !(thisHost{c, user}).IsShared(shared.Source.Mount.Dir) {
			return errors.New("the domain has a file system of its host passed through")
		}
	}
	for _, module := range devices.Memorydevs {
		if module.Model == "nvdimm" || module.Model == "virtio-pmem" {
			return errors.New("the domain has persistent memory, which Ferry does not copy")
		}
	}
	images, err := c.imagesOf(about.Definition)
	var readOnly []string
	for _, image := range images {
		file, errFile := user.identify(image.Path, image.ReadOnly)
		if image.Optional && p.isMedium(image) && errors.Is(errFile, os.ErrNotExist) {
			continue
		}
		shared, errShared := user.isShared(image.Path)
		isFile := errFile == nil && file.Inode != 0
		if isFile && file.ReadOnly {
			errFile = c.addContents(user, &file)
		}
		if isLocal := isFile && !shared; isLocal && file.ReadOnly {
			readOnly = append(readOnly, file.Path)
		} else if isLocal {
			p.LocalFiles = append(p.LocalFiles, file.Path)
		}
		file.Locked = false // by then its QEMU will have ended
		// A read-only image that is away is left out. The error then keeps the domain on this host.
		if err = cmp.Or(err, errFile, errShared); file.Path != "" || !image.ReadOnly {
			file.Path = image.Path
			p.Files = append(p.Files, file)
		}
	}
	if len(p.LocalFiles) == 0 {
		return err
	}
	p.LocalFiles = append(p.LocalFiles, readOnly...)
	if p.Transient || len(p.Devices) > 0 {
		return errors.New("its disks are local, and Ferry copies none of a domain that is transient or has a passed-through device")
	}
	return err
}

// nvramPath is empty unless the domain has UEFI variables in a file.
func (d *Definition) nvramPath() string {
	if d.xml.OS == nil || d.xml.OS.NVRam == nil {
		return ""
	}
	if source := d.xml.OS.NVRam.Source; source != nil && source.File != nil {
		return source.File.File
	}
	return strings.TrimSpace(d.xml.OS.NVRam.NVRam)
}

func addNVRAM(user User, p *Portable, about *Portability) error {
	path := about.nvramPath()
	if path == "" {
		return nil
	}
	shared, err := user.isShared(path)
	if err == nil && !shared {
		about.NVRAMPath = path
		return nil
	}
	file, errFile := user.identify(path, false)
	p.Files = append(p.Files, File{Path: path, Inode: file.Inode})
	return cmp.Or(err, errFile)
}

func addTPM(user User, p *Portable, about *Portability, active bool) (err error) {
	if len(about.xml.Devices.TPMs) == 0 {
		return nil
	}
	if active {
		p.Firmware.dropTPM(about.Definition)
	}
	dir := TPMState(about.UUID())
	states, _ := filepath.Glob(filepath.Join(dir, "*", "*.permall")) // the pattern is well formed
	if len(states) == 0 || p.Transient {
		return fmt.Errorf("the domain has a TPM whose state libvirt does not keep in %s", dir)
	}
	p.SharedTPM, err = user.isShared(dir)
	about.LocalTPM, about.PackedTPM = !p.SharedTPM, !p.SharedTPM && !active
	return err
}

var imagesInStatus = regexp.MustCompile(`<nodename index='\d+'|<blockjob name='[^']*'`)

// Version returns a hash that changes whenever a domain's Portable is likely to have changed. It
// needs neither the daemon nor shared storage.
func (d Daemon) Version(domain Marker, a Adoptions, nvramPath string) uint64 {
	const state = "/var/lib/libvirt/qemu/"
	name := domain.Name
	definition := definitionFile(name)
	if _, err := os.Lstat(definition); err != nil {
		definition = filepath.Join(d.pidFiles(), name+".xml")
	}
	sum := fnv.New64a()
	for _, path := range []string{
		definition, nvramPath, always.link(name), once.link(name), filepath.Join(d.pidFiles(), name+".pid"), HookPath,
		state + "snapshot/" + name, state + "checkpoint/" + name, savedMemories + name + ".save", a.adopted.path(domain.UUID + logSuffix),
	} {
		if file, err := os.Lstat(path); err == nil {
			fmt.Fprintln(sum, path, file.Size(), file.ModTime().UnixNano())
		}
	}
	// The daemon numbers the images that it has QEMU open, and lists its block jobs.
	status, _ := os.ReadFile(filepath.Join(d.pidFiles(), name+".xml")) // the domain may be shut off
	fmt.Fprintf(sum, "%s", imagesInStatus.FindAll(status, -1))
	fmt.Fprint(sum, d.Gap())
	return sum.Sum64()
}

// Pack encodes and compresses p. Equal values give equal bytes.
func (p Portable) Pack() []byte { return gzipJSON(p) }

// Unpack reads what Pack has written on another host.
func Unpack(packed []byte) (p Portable, err error) {
	if err := gunzipJSON(packed, maxUnpackedBytes, &p); err != nil {
		return p, fmt.Errorf("read the domain's saved definition: %w", err)
	}
	return p, nil
}

// AdmitPortable checks that this host could boot a domain beside the domains that r has already
// admitted, and returns the definition to boot. It assumes that the files in Coming will exist.
func (r *Reception) AdmitPortable(c *Conn, p Portable) (string, error) {
	host, err := c.thisHost()
	if err != nil {
		return "", err
	}
	p.Files = slices.DeleteFunc(slices.Clone(p.Files), func(f File) bool { return slices.Contains(r.Coming, f.Path) })
	p.Origin.Surroundings.forget(r.Coming)
	text, err := r.AdmitShutOff(c, p.ShutOff, func(path string) string {
		if slices.Contains(r.Coming, path) {
			return ""
		}
		return path
	}, p.Files...)
	if err := cmp.Or(err, host.vetFiles(r.Rules, p.Files)); err != nil {
		return "", err
	}
	definition, _ := Parse(text) // as AdmitShutOff has
	if r.MayBeOutdated && (p.Log.Mark != "" || !r.SavedAtShutdown) {
		if err := host.checkImagesAreLatest(p, definition, r.FromEarlierHost); err != nil {
			return "", err
		}
	}
	if r.MustBeUnedited {
		if err := host.checkUnedited(p.Log, definition.Name()); err != nil {
			return "", err
		}
	}
	if _, err := c.CheckFiles(p.Files); err != nil {
		return "", err
	}
	if dir := TPMState(definition.UUID()); p.SharedTPM && !host.IsShared(dir) {
		return "", fmt.Errorf("it lacks the shared storage with the state of the domain's TPM, %s", dir)
	}
	if text, err = r.replaceDevices(c, text, p.Devices); err != nil {
		return "", err
	}
	pinned, err := r.Pins.try(c, r.Rules, Offer{Persistent: text, Origin: p.Origin}, r.planned)
	if text = pinned.Persistent; err != nil {
		return "", err
	}
	claimed := claimsOf(text)
	if err := cmp.Or(c.checkAutostartOnce(p.Origin), c.checkClaims(r.Rules, claimed, r.planned)); err != nil {
		return "", err
	}
	r.planned = append(r.planned, claimed)
	return text, nil
}

// AtHome returns p for the host on which it was saved. That host boots from whatever is at the definition's
// paths, as it would for a persistent domain. But a base that is still there must be the one under which its overlay was written.
func (p Portable) AtHome() Portable {
	p.Files = slices.DeleteFunc(slices.Clone(p.Files), func(f File) bool {
		if !f.ReadOnly || p.isMedium(f) {
			return true
		}
		return errors.Is(disk.AwaitStorage(f.Path, func() error { return unix.Access(f.Path, unix.F_OK) }), os.ErrNotExist)
	})
	p.Origin.Surroundings, p.Origin.Records = nil, Records{} // see Adoptions.KeptRecords
	return p
}

// Media lists the read-only files that the guest sees by themselves, such as CDs. Unlike a base, one may be replaced.
func (p Portable) Media() []File {
	return slices.DeleteFunc(slices.Clone(p.Files), func(f File) bool { return !p.isMedium(f) })
}

func (p Portable) isMedium(f File) (is bool) {
	for name, path := range pathsOfDisks(p.Definition) {
		is = is || f.ReadOnly && path == f.Path && strings.HasSuffix(name, "/0")
	}
	return is
}

// Edited is ShutOff.Edited.
func (p Portable) Edited(definition string, provided []string) Portable {
	files := Offer{Running: p.Definition, Files: p.Files}.Edited(definition, "").Files
	p.Files = slices.DeleteFunc(files, func(f File) bool { return slices.Contains(provided, f.Path) })
	p.ShutOff = p.ShutOff.Edited(definition, provided)
	return p
}
