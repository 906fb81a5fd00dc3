package cgroup

import (
	"os"
	"testing"
	"testing/fstest"
)

// Bug 888.
func TestTheTightestLimitAboveAGroupSetsItsRoom(t *testing.T) {
	mounted := t.TempDir()
	if err := os.CopyFS(mounted, fstest.MapFS{
		"machine.slice/memory.max":          {Data: []byte("1000\n")},
		"machine.slice/memory.stat":         {Data: []byte("anon 100\nfile 800\nshmem 200\nanon_thp 50\n")},
		"machine.slice/vm.scope/memory.max": {Data: []byte("max\n")},
		"memory/memory.limit_in_bytes":      {Data: []byte("9223372036854771712\n")},
		"memory/lab/memory.limit_in_bytes":  {Data: []byte("500\n")},
		"memory/lab/memory.stat":            {Data: []byte("rss 1\ntotal_rss 100\ntotal_rss_huge 7\ntotal_shmem 150\n")},
	}); err != nil {
		t.Fatal(err)
	}
	for groups, want := range map[string]int64{"0::/machine.slice/vm.scope\n": 700, "4:memory:/lab\n0::/\n": 250, "4:memory:/\n0::/other\n": unlimited, "": unlimited} {
		if got := roomIn(mounted, groups); got != want {
			t.Errorf("%q has room for %d bytes, want %d", groups, got, want)
		}
	}
}
