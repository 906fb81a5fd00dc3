package disk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

func TestStorageThatCannotFenceAHostIsRefused(t *testing.T) {
	defer func(real string) { recoverLostLocks = real }(recoverLostLocks)
	recoverLostLocks = filepath.Join(t.TempDir(), "recover_lost_locks")
	for _, test := range []struct{ kind, options, recovers, want string }{
		{"nfs4", "vers=4.2,local_lock=none", "N", ""},
		{"nfs", "vers=4.0,local_lock=flock", "N", ""},
		{"nfs4", "vers=4.2,local_lock=none", "Y", "takes lost locks again"},
		{"nfs", "vers=3,local_lock=none", "N", "NFS version 3"},
		{"nfs4", "vers=4.2,local_lock=posix", "N", "other hosts cannot see"},
		{"cifs", "vers=3.1.1,nobrl", "N", "other hosts cannot see"},
		{"cifs", "vers=3.1.1", "Y", ""},
		{"ext4", "rw", "Y", ""},
	} {
		must.Do(t, os.WriteFile(recoverLostLocks, []byte(test.recovers+"\n"), 0o600))
		mount := &procfs.MountInfo{FSType: test.kind, SuperOptions: map[string]string{}}
		for option := range strings.SplitSeq(test.options, ",") {
			name, value, _ := strings.Cut(option, "=")
			mount.SuperOptions[name] = value
		}
		if err := CheckMount(mount); (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

// Bug 610.
func TestNoGuestBootsOnASoftMount(t *testing.T) {
	defer func() { listMounts = procfs.GetMounts }()
	path := filepath.Join(t.TempDir(), "disk.raw")
	must.Do(t, os.WriteFile(path, make([]byte, 1<<16), 0o600))
	for _, option := range []string{"hard", "soft", "softerr"} {
		listMounts = func() ([]*procfs.MountInfo, error) {
			mounts, err := procfs.GetMounts()
			for _, m := range mounts {
				m.SuperOptions[option] = ""
			}
			return append(mounts, &procfs.MountInfo{SuperOptions: map[string]string{"soft": ""}}), err // which holds no disk
		}
		_, errFirstBoot := Identify(guestfile.Anywhere, path)
		for step, err := range map[string]error{"a first boot": errFirstBoot, "a restart": CheckBoot(guestfile.Anywhere, path, "", 0), "an arrival from a hard mount": CheckHardMount(path)} {
			if (err == nil) != (option == "hard") || err != nil && !strings.Contains(err.Error(), "mounted soft") {
				t.Errorf("with the option %s, the check before %s gives %v", option, step, err)
			}
		}
		must.Do(t, Check(guestfile.Anywhere, path, "")) // a guest that runs on such a mount can leave for another
	}
}
