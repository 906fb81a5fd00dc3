package libvirt

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file proves that a dead host's saved definition of a domain still names the images that the
// guest wrote last. See journal/bugs/bug-321-an-unseen-snapshot.md.
//
// A snapshot or a block copy can switch images while no process of Ferry's runs. So QEMU itself
// logs each step towards a switch, on shared storage, before it takes the step. Ferry has QEMU log
// a random mark, and then reads the definition. The definition is valid for as long as that mark is
// the log's last entry. A new QEMU does not write to the log, so libvirt's hook deletes the log
// before any QEMU starts.

// An ImageLog says where a domain's log is, and how it ended when the definition was read.
type ImageLog struct {
	Path    string `json:"path,omitzero"`
	Mark    string `json:"mark,omitzero"`
	Failure string `json:"failure,omitzero"` // why the domain has no log

	Revision Revision `json:"revision,omitzero"`

	// These are for the host that has made the log.
	user      User
	domain    string // its UUID
	undeleted string // an earlier log, which stands in the way of this one
}

// IsSpoilt reports whether a log that Mark has returned no longer proves anything.
func (l ImageLog) IsSpoilt() bool {
	mark, _ := l.user.lastMark(l.Path)         // the log may have been deleted
	revision, _ := l.user.readRevision(l.Path) // likewise
	return mark != l.Mark || revision != l.Revision
}

// HasChangedImage reports whether one of the shared, read-only images that were described after Mark has been written or replaced.
// It passes over an image whose share has stalled.
func (l ImageLog) HasChangedImage(files []File, shares disk.Shares) bool {
	return slices.ContainsFunc(files, func(f File) bool {
		if !f.ReadOnly || f.Inode == 0 || f.Digest != "" || shares.Stalls(f.Path) {
			return false
		}
		stat, err := l.user.stat(f.Path)
		return err == nil && (stat.Ino != f.Inode || stat.Mtim.Nano() != f.Modified)
	})
}

// switchEvents are QEMU's trace events for the opening of an image, and for a block job's pivot.
var switchEvents = []string{"bdrv_open_common", "qmp_job_complete", "qmp_block_job_complete"}

const (
	// A mark is an image that QEMU tries to open, and that cannot exist.
	markPrefix = "/proc/ferry-mark-"

	// logTail is how much of a log is searched for its last entry.
	logTail = 1 << 20

	// A write sets a file's two times alike. timesDiffer is a guess, for storage that sets one after the other.
	timesDiffer = time.Second

	// logRemovalTimeout bounds the wait for storage that a domain has left. It is a guess.
	logRemovalTimeout = time.Second

	// localLogs is for a transient domain that has no image in a file. QEMU's user can enter it.
	localLogs = "/var/lib/libvirt/qemu"
)

var markInEntry = regexp.MustCompile(`"` + markPrefix + `(\w+)"`)

// lastMark is empty unless the log's last entry is a mark.
func (u User) lastMark(path string) (mark string, err error) {
	if stat, err := u.stat(path); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return "", err
	}
	log, err := u.open(path)
	if err != nil {
		return "", err
	}
	defer log.Close()
	var stat unix.Stat_t
	errStat := unix.Fstat(int(log.Fd()), &stat)
	tail, err := io.ReadAll(io.NewSectionReader(log, max(0, stat.Size-logTail), logTail))
	if err := cmp.Or(errStat, err); err != nil {
		return "", err
	}
	// QEMU ignores a failed write. See journal/bugs/bug-694-a-log-that-cannot-be-written.md.
	if !closingEntry.Match(tail) && time.Duration(stat.Ctim.Nano()-stat.Mtim.Nano()) > timesDiffer {
		return "", fmt.Errorf("the owner, mode or attributes of %s have changed since its last entry, so QEMU may have been unable to write it", path)
	}
	for entry := range strings.Lines(string(tail)) {
		if match := markInEntry.FindStringSubmatch(entry); match != nil {
			mark = match[1]
		} else if slices.ContainsFunc(switchEvents, func(event string) bool { return strings.Contains(entry, event) }) {
			mark = ""
		}
	}
	return mark, nil
}

// writesDisks reports whether the domain has a disk whose writes a stale definition could lose.
func (d *Definition) writesDisks() bool {
	return slices.ContainsFunc(d.xml.Devices.Disks, func(disk libvirtxml.DomainDisk) bool {
		return disk.ReadOnly == nil && disk.Source != nil
	})
}

// checkImagesAreLatest fails unless the guest's last writes are in the images of a saved definition.
func (h thisHost) checkImagesAreLatest(p Portable, d *Definition, fromEarlierHost bool) error {
	for _, f := range p.Files {
		// A block commit between two backing files needs no pivot. CheckFiles judges other changes.
		stat, err := h.user.stat(f.Path)
		if err == nil && f.ReadOnly && stat.Ino == f.Inode && f.Digest == "" && stat.Mtim.Nano() != f.Modified && !h.user.isMerelyTouched(f, h.conn.daemon.digests()) {
			return fmt.Errorf("%s has been written since the domain's definition was saved, as by a block commit; define and adopt the domain by hand", f.Path)
		}
	}
	if !d.writesDisks() {
		return nil
	}
	var doubt string
	switch mark, err := h.user.lastMark(p.Log.Path); {
	case fromEarlierHost:
		doubt = "that definition is from before it came to its last host"
	case p.StaleImage != "": // for a controller of the last release
		doubt = p.StaleImage
	case p.Log.Mark == "":
		doubt = "its QEMU kept no log of the images that it opened: " + cmp.Or(p.Log.Failure, "none was asked for")
	case errors.Is(err, os.ErrNotExist):
		doubt = p.Log.Path + " is gone, so it may have been started again, or switched to another image, since its definition was saved"
	case err != nil:
		doubt = err.Error()
	case mark != p.Log.Mark:
		doubt = p.Log.Path + " shows that it has opened or switched to another image since its definition was saved, as in a snapshot or a block copy"
	default:
		return nil
	}
	return fmt.Errorf("the domain's saved definition may lack the image with its last writes: %s; define and adopt the domain by hand, "+
		"or boot it from the saved definition with `ferry vm start %s --fenced --new-disk`", doubt, d.Name())
}

// An ImageLogger makes the logs of one host's domains.
type ImageLogger struct {
	Agent     netip.Addr
	Dirs      []string // for a domain that has no image on a shared file system
	Adoptions Adoptions
}

// errChanging means that a domain is to be described again in a moment.
var errChanging = errors.New("the domain is starting, switching to another image, or paused for a move")

// marking has a mutex for each domain, or one call could delete the log that another is making.
var marking sync.Map

func lockLog(id string) (unlock func()) {
	turn, _ := marking.LoadOrStore(id, new(sync.Mutex))
	turn.(*sync.Mutex).Lock()
	return turn.(*sync.Mutex).Unlock
}

// Mark has QEMU write a new mark to the domain's log. Call it before reading the definition. If the
// domain can have no log, the result has a Failure.
func (l ImageLogger) Mark(c *Conn, domain virt.Domain) (ImageLog, error) {
	defer lockLog(uuid.UUID(domain.UUID).String())()
	before, err := c.Definition(domain)
	host, errHost := c.thisHost()
	if virt.IsNotFound(err) && errHost == nil {
		_ = host.user.closeLog(l.Adoptions.imageLog(uuid.UUID(domain.UUID).String())) // or the log stays as good as it was
	}
	if err := cmp.Or(err, errHost); err != nil {
		return ImageLog{}, err
	}
	log := ImageLog{user: host.user}
	if log.Path, err = l.pathFor(host, domain, before); log.Path != "" {
		log.Mark, err = l.markAt(log.Path, host, domain, before)
	} else if !virt.IsNotFound(err) { // a transient domain that has just ended needs its log for its next boot
		err = cmp.Or(l.end(host, domain), err)
	}
	if err == nil && log.Mark != "" {
		_ = l.Adoptions.noteMarked(c.daemon, Marker{Name: domain.Name, UUID: before.UUID()}, log.Mark) // it may be shut off
	}
	if nvram := before.nvramPath(); err == nil && log.Path != "" {
		if nvram != "" && host.IsShared(nvram) {
			nvram = ""
		}
		log.Revision, err = host.user.writeRevision(log.Path, domain.Name, nvram)
	}
	after, errAfter := c.Definition(domain) // which also shows that the daemon has not gone
	if errAfter != nil {
		return log, errAfter
	}
	if errors.Is(err, errChanging) || hasCode(err, virt.ErrOperationTimeout) ||
		after.run() != before.run() || slices.ContainsFunc(after.xml.Devices.Disks, isPivoting) {
		return log, errChanging
	}
	if err != nil {
		log = ImageLog{Failure: err.Error()}
	}
	if errors.Is(err, errLogStays) {
		log.domain, log.undeleted = before.UUID(), l.Adoptions.imageLog(before.UUID())
	}
	return log, nil
}

// End deletes a domain's log, and has its QEMU stop writing there.
func (l ImageLogger) End(c *Conn, domain virt.Domain) error {
	defer lockLog(uuid.UUID(domain.UUID).String())()
	host, err := c.thisHost()
	if err != nil {
		return err
	}
	return l.end(host, domain)
}

// end deletes the log first, so that no mark outlasts the logging.
func (l ImageLogger) end(host thisHost, domain virt.Domain) error {
	id := uuid.UUID(domain.UUID).String()
	if !l.Adoptions.mayLogImages(id) {
		return nil
	}
	status, err := host.conn.Status(domain)
	if err != nil || status != Running && host.conn.daemon.Phase(domain.Name) != "" {
		return cmp.Or(err, errChanging)
	}
	storageAnswers := l.Adoptions.imageLog(id) != "" // if the next step succeeds
	if err := l.Adoptions.replaceImageLog(id, ""); err != nil {
		return err
	}
	if pid, _ := host.conn.daemon.Pid(domain.Name); status != Absent { // a domain that is shut off has none
		if err := (loggingQEMU{host, domain, pid}).stop(l.nameOfLog(id), storageAnswers); err != nil {
			return err
		}
	}
	return l.Adoptions.adopted.Remove(id + logSuffix)
}

func (l ImageLogger) nameOfLog(id string) string { return fmt.Sprintf(".ferry-%s-%s.log", id, l.Agent) }

// run is the daemon's number for this run of the domain, or zero if the domain is shut off.
func (d *Definition) run() int {
	if d.xml.ID == nil {
		return 0
	}
	return *d.xml.ID
}

// pathFor prefers the storage of an image, on which the guest depends anyway. A domain that cannot have
// a shared log gets a local one if it is transient, since its own host then boots it from the ledger's copy.
// The path is empty if the domain needs no log, or can have none.
func (l ImageLogger) pathFor(host thisHost, domain virt.Domain, d *Definition) (string, error) {
	if !d.writesDisks() {
		return "", nil
	}
	files, err := host.conn.pathsOf(d)
	persistent, errPersistent := host.conn.DomainIsPersistent(domain)
	if err := cmp.Or(err, errPersistent); err != nil {
		return "", err
	}
	name := l.nameOfLog(d.UUID())
	var dirs []string
	for _, f := range files {
		if stat, _ := host.user.stat(f.Path); f.ReadOnly || stat.Mode&unix.S_IFMT != unix.S_IFREG {
			continue
		}
		switch image, err := host.Resolve(f.Path); {
		case err != nil:
			return "", err
		case host.IsShared(image):
			dirs = append(dirs, filepath.Dir(image))
		case persistent == 0:
			return filepath.Join(filepath.Dir(image), name), nil
		default:
			return "", fmt.Errorf("%s is not on shared storage", f.Path)
		}
	}
	dirs = append(dirs, l.Dirs...)
	if i := slices.IndexFunc(dirs, host.IsShared); i >= 0 {
		return filepath.Join(dirs[i], name), nil
	} else if persistent == 0 {
		return filepath.Join(localLogs, name), nil
	}
	return "", errors.New("neither its disks nor any of guest-dirs are on a shared file system")
}

// markAt keeps a mark that still holds, since the definition in the ledger may rest on it.
func (l ImageLogger) markAt(path string, host thisHost, domain virt.Domain, d *Definition) (string, error) {
	pid, _ := host.conn.daemon.Pid(domain.Name) // a domain that is shut off has none
	mark, _ := host.user.lastMark(path)         // there may be no log yet
	if mark != "" && l.Adoptions.imageLog(d.UUID()) == path && (d.run() == 0 || host.user.checkOpen(pid, path) == nil) {
		return mark, nil
	}
	if status, _ := host.conn.Status(domain); status != Running && host.conn.daemon.Phase(domain.Name) != "" {
		return "", errChanging // its QEMU may be stopped, and a command would hold up the daemon
	}
	if mark != "" && d.run() != 0 && host.conn.askQEMU(domain, `{"execute": "query-status"}`, new(struct{})) != nil {
		return "", errChanging // QEMU may have closed the log by ending, and the mark then holds
	}
	if err := l.Adoptions.replaceImageLog(d.UUID(), path); err != nil {
		return "", err
	}
	mark = rand.Text()
	var err error
	if d.run() == 0 {
		err = host.user.look(func() error { return writeNewFile(path, closingEntryOf(mark)) })
	} else {
		err = loggingQEMU{host, domain, pid}.start(path, mark)
	}
	if logged, _ := host.user.lastMark(path); err == nil && logged != mark {
		err = errors.New("QEMU has not logged Ferry's mark last; it may lack the trace backend `log`")
	}
	return mark, err
}

func writeNewFile(path, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_SYNC, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

var errLogStays = errors.New("cannot delete the domain's earlier log of images")

// removals lets stalled storage hold only one thread for each log.
var removals singleflight.Group

// removeImageLog also removes the Revision beside the log. If it gives up, the removal may still happen later.
func removeImageLog(path string, giveUp <-chan time.Time) error {
	if path == "" {
		return nil
	}
	remove := func() (any, error) { return nil, cmp.Or(removeAsOwner(path), removeAsOwner(path+revisionSuffix)) }
	select {
	case removal := <-removals.DoChan(path, remove):
		if removal.Err != nil {
			return fmt.Errorf("%w: %w", errLogStays, removal.Err)
		}
		return nil
	case <-giveUp:
		return fmt.Errorf("%w: the storage of %s does not answer", errLogStays, path)
	}
}

// removeAsOwner acts as the file's owner if the storage squashes root. So does the hook.
func removeAsOwner(path string) error {
	err := ownerOfPath(path).look(func() error { return os.Remove(path) })
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// ownerOfPath returns the owner of a file, or of the closed directory that hides it.
func ownerOfPath(path string) User {
	var stat unix.Stat_t
	for errors.Is(unix.Lstat(path, &stat), os.ErrPermission) {
		path = filepath.Dir(path)
	}
	return User{int(stat.Uid), int(stat.Gid)}
}
