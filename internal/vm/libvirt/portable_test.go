package libvirt

import (
	"os"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Bug 995. The agent saves a definition anew, with whatever file it then finds, only for a medium.
func TestABaseIsNoMedium(t *testing.T) {
	cd := File{Path: "/cd", ReadOnly: true}
	p := Portable{Files: []File{{Path: "/top"}, {Path: "/named", ReadOnly: true}, {Path: "/unnamed", ReadOnly: true}, cd}}
	p.Definition = `<domain><devices>
		<disk><source file='/top'/><backingStore><source file='/named'/></backingStore><target dev='vda'/></disk>
		<disk><source file='/cd'/><target dev='hdc'/><readonly/></disk></devices></domain>`
	if media := p.Media(); !slices.Equal(media, []File{cd}) {
		t.Errorf("the media are %v", media)
	}
}

func TestAMediumOnAStalledShareIsNotTouched(t *testing.T) {
	log := ImageLog{user: User{UID: os.Geteuid(), GID: os.Getegid()}}
	replaced := []File{{Path: "/etc/passwd", ReadOnly: true, Inode: 1}}
	for _, stalled := range []bool{false, true} {
		if seen := log.HasChangedImage(replaced, disk.Shares{"/etc": func() bool { return stalled }}); seen == stalled {
			t.Errorf("the share has stalled: %t; the file was looked at: %t", stalled, seen)
		}
	}
}
