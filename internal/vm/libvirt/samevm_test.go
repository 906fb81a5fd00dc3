package libvirt

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

func TestTwoDomainsAreTheSameVMIfTheyWriteOneDisk(t *testing.T) {
	keysOf := func(name, disk string) []claim.Key {
		return Daemon("").DiskKeys(must.Get(Parse(fmt.Sprintf("<domain><name>%s</name><devices><disk type='network'>%s</disk></devices></domain>", name, disk))))
	}
	source := func(protocol, image, hosts string) string {
		return fmt.Sprintf("<source protocol='%s' name='%s'>%s</source>", protocol, image, hosts)
	}
	db, socket := source("rbd", "pool/db", "<host name='a' port='6789'/><host name='b'/>"), source("nbd", "", "<host transport='unix' socket='/run/nbd'/>")
	for what, test := range map[string]struct {
		a, b                 string
		namesakes, strangers bool
	}{
		"one image":         {db, db, true, true},
		"a monitor of many": {db, source("rbd", "pool/db", "<host name='A'/><host name='c'/>"), true, true},
		"another cluster":   {db, source("rbd", "pool/db", "<host name='c'/>"), false, false},
		"another image":     {db, source("rbd", "pool/web", "<host name='a'/>"), false, false},
		"a reader":          {db, db + "<readonly/>", false, false},
		"a shareable disk":  {db + "<shareable/>", db + "<shareable/>", true, false},
		"a host's socket":   {socket, socket, true, false},
	} {
		if a := keysOf("db", test.a); claim.Overlap(a, keysOf("db", test.b)) != test.namesakes || claim.Overlap(a, keysOf("web", test.b)) != test.strangers {
			t.Errorf("%s is judged wrongly", what)
		}
	}
}

func TestAFileOnAShareHasOneNameOnEveryHost(t *testing.T) {
	dir := t.TempDir()
	must.Do(t, os.Symlink("a/images", dir+"/link"))
	mounts := []*procfs.MountInfo{
		{MountPoint: dir + "/a", FSType: "nfs4", Source: "filer:/vms", Root: "/"},
		{MountPoint: dir + "/b", FSType: "nfs4", Source: "filer:/vms/images", Root: "/"},
		{MountPoint: dir + "/c", FSType: "nfs4", Source: "other:/vms", Root: "/"},
		{MountPoint: dir + "/a/images/local", FSType: "ext4", Source: "/dev/sdb", Root: "/"},
	}
	want, isUnique := namesOfPath(dir+"/a/images/db", mounts)
	for path, isSame := range map[string]bool{"/b/db": true, "/link/db": true, "/a//images/./db": true, "/c/images/db": false} {
		if got, _ := namesOfPath(dir+path, mounts); !isUnique || slices.Equal(got, want) != isSame {
			t.Errorf("%s is named %q, and the image %q", path, got, want)
		}
	}
	for _, path := range []string{"/db", "/a/images/local/db"} {
		if got, _ := namesOfPath(dir+path, mounts); got != nil {
			t.Errorf("the local file %s is named %q", path, got)
		}
	}
}
