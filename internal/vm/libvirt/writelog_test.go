package libvirt

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A bareQEMU has no guest, and one image, whose nodes are named as libvirt would name them.
type bareQEMU struct {
	*WriteLog
	t     *testing.T
	dir   string
	pid   int
	names []string // of the files that are logged
}

const topNode = "libvirt-1-format"

func startBareQEMU(t *testing.T) *bareQEMU {
	qemu := exec.CommandContext(t.Context(), "qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-object", "iothread,id=io",
		"-chardev", "socket,id=monitor,fd=3", "-mon", "monitor,mode=control")
	qemu.Dir, qemu.Stderr = t.TempDir(), t.Output()
	ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	monitor, theirs := os.NewFile(uintptr(ends[0]), "monitor"), os.NewFile(uintptr(ends[1]), "monitor")
	defer theirs.Close()
	t.Cleanup(func() { monitor.Close() })
	qemu.ExtraFiles = []*os.File{theirs}
	answers := json.NewDecoder(monitor)
	must.Do(t, qemu.Start())
	t.Cleanup(func() { _ = qemu.Wait() }) // it was killed
	ask := func(question string, result any) error {
		_, err := io.WriteString(monitor, question)
		for err == nil {
			var answer struct{ Return, Error json.RawMessage }
			if err = answers.Decode(&answer); answer.Return != nil {
				return json.Unmarshal(answer.Return, result)
			} else if answer.Error != nil {
				return fmt.Errorf("QEMU answers %s with %s", question, answer.Error)
			}
		}
		return fmt.Errorf("QEMU has died of %s: %w", question, err)
	}
	q := &bareQEMU{WriteLog: &WriteLog{domain: "db", ask: ask, root: qemu.Dir + "/", socket: nbdSocket}, t: t, dir: qemu.Dir, pid: qemu.Process.Pid}
	t.Cleanup(q.Close)
	q.do("qmp_capabilities", object{})
	return q
}

func (q *bareQEMU) do(command string, arguments object) {
	q.t.Helper()
	must.Do(q.t, q.order(command, arguments))
}

func (q *bareQEMU) shell(script string) {
	q.t.Helper()
	shell := exec.Command("sh", "-ec", script)
	shell.Dir = q.dir
	if out, err := shell.CombinedOutput(); err != nil {
		q.t.Fatalf("%s: %v: %.1000s", script, err, out)
	}
}

func (q *bareQEMU) open(format string) {
	q.do("blockdev-add", object{"driver": "file", "node-name": "libvirt-1-storage", "filename": q.dir + "/image", "discard": "unmap"})
	q.do("blockdev-add", object{"driver": format, "node-name": topNode, "file": "libvirt-1-storage", "discard": "unmap"})
}

// request takes a command of qemu-io, and stands for a guest's request. It may fail.
func (q *bareQEMU) request(format string, args ...any) {
	q.t.Helper()
	line := fmt.Sprintf("qemu-io %s %q", topNode, fmt.Sprintf(format, args...))
	must.Do(q.t, q.ask(fmt.Sprintf(`{"execute": "human-monitor-command", "arguments": {"command-line": %q}}`, line), new(string)))
}

// beginCopy logs some files, and copies the whole directory to "copy".
func (q *bareQEMU) beginCopy(names ...string) {
	var paths []string
	for _, name := range names {
		paths = append(paths, filepath.Join(q.dir, name))
	}
	q.names = names
	must.Do(q.t, q.begin(paths))
	q.take()
	q.shell("files=$(ls); mkdir copy; cp $files copy")
}

func (q *bareQEMU) take() [][]int64 {
	q.t.Helper()
	blocks, err := q.Take()
	must.Do(q.t, err)
	must.Do(q.t, q.Tidy(false))
	return blocks
}

func (q *bareQEMU) copyBlocks(blocks [][]int64) {
	for i, name := range q.names {
		from, to := must.Get(os.Open(filepath.Join(q.dir, name))), must.Get(os.OpenFile(filepath.Join(q.dir, "copy", name), os.O_WRONLY, 0))
		for _, block := range blocks[i] {
			must.Get(io.Copy(io.NewOffsetWriter(to, block*disk.LogBlockSize), io.NewSectionReader(from, block*disk.LogBlockSize, disk.LogBlockSize)))
		}
		must.Do(q.t, to.Truncate(must.Get(from.Stat()).Size()))
		from.Close()
		to.Close()
	}
}

// wantTrueCopy has QEMU let go of the image, as it does in a pause, and copies the last blocks.
func (q *bareQEMU) wantTrueCopy() {
	for jobs := []any{nil}; len(jobs) > 0; time.Sleep(time.Millisecond) {
		must.Do(q.t, q.ask(`{"execute": "query-jobs"}`, &jobs))
	}
	q.do("migrate", object{"uri": "exec:cat >/dev/null"})
	for state := (struct{ Status string }{}); state.Status != "completed"; time.Sleep(time.Millisecond) {
		if must.Do(q.t, q.ask(`{"execute": "query-migrate"}`, &state)); state.Status == "failed" {
			q.t.Fatal("QEMU cannot let go of its image")
		}
	}
	q.copyBlocks(q.take())
	q.shell(`qemu-img convert -U image true.raw; qemu-img info -U image | grep -v "disk size" >info; mv copy/* .
		qemu-img check image; qemu-img compare image true.raw; qemu-img info image | grep -v "disk size" | diff - info`)
}

// An I/O thread can end a write between any two commands, and between any two actions of a transaction.
// This test makes one at each such place, by sending the actions one by one.
func TestTheLogMissesNoWriteOfAnIOThreadOfQEMU(t *testing.T) {
	q := startBareQEMU(t)
	q.shell("truncate -s 1G image")
	q.open("raw")
	ask, unlisted, next := q.ask, map[int64]string{}, int64(0)
	q.ask = func(question string, result any) error {
		var asked struct {
			Execute   string
			Arguments struct {
				Actions []struct {
					Type string
					Data object
				}
			}
		}
		must.Do(t, json.Unmarshal([]byte(question), &asked))
		for _, action := range asked.Arguments.Actions {
			q.do(action.Type, action.Data)
		}
		if asked.Execute == "transaction" {
			return nil
		}
		if asked.Execute != "human-monitor-command" {
			q.request("write -q %d 512", next*disk.LogBlockSize)
			unlisted[next] = asked.Execute
			next++
		}
		return ask(question, result)
	}
	must.Do(t, q.begin([]string{q.dir + "/image"}))
	clear(unlisted)
	for left := 5; left > 0; left-- {
		if left == 1 { // in the pause
			q.ask = ask
		}
		for _, block := range q.take()[0] {
			delete(unlisted, block)
		}
	}
	for block, command := range unlisted {
		t.Errorf("the log has missed block %d, which was written just before %s", block, command)
	}
}

func TestTheLogKeepsACopyOfAnyQcow2ImageOfQEMU(t *testing.T) { copyAnyQcow2Image(t, false) }

func TestAFocusedLogKeepsACopyOfAnyQcow2ImageOfQEMU(t *testing.T) { copyAnyQcow2Image(t, true) }

func copyAnyQcow2Image(t *testing.T, focuses bool) {
	const size, backed = 16 << 20, "backing_file=base,backing_fmt=raw"
	for seed, test := range []struct{ name, options, then string }{
		{name: "plain", options: "compat=1.1"},
		{name: "old", options: "compat=0.10"},
		{name: "lazy counts", options: "lazy_refcounts=on"},
		{name: "preallocated", options: "preallocation=metadata"},
		{name: "small clusters", options: "cluster_size=512,refcount_bits=64"},
		{name: "large clusters", options: "cluster_size=1M," + backed},
		{name: "subclusters", options: "extended_l2=on,cluster_size=128k," + backed},
		{name: "data file", options: "data_file=$PWD/data," + backed},
		{name: "compressed", options: "compat=1.1", then: "qemu-img convert -c -O qcow2 base image"},
		{name: "snapshots", options: "compat=1.1", then: "qemu-img convert -O qcow2 base image; qemu-img snapshot -c one image; qemu-img snapshot -c two image"},
		{name: "bitmaps", options: "compat=1.1", then: "qemu-img bitmap --add image one; qemu-img bitmap --add image two"},
		{name: "pulled", options: backed},
		{name: "lazy small clusters", options: "cluster_size=512,lazy_refcounts=on"},
		{name: "full of small clusters", options: "cluster_size=512,lazy_refcounts=on,preallocation=metadata,refcount_bits=4"},
		{name: "bitmaps of small clusters", options: "cluster_size=512", then: "qemu-img bitmap --add -g 512 image one"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			q, random := startBareQEMU(t), rand.New(rand.NewPCG(uint64(seed), 0))
			q.shell(fmt.Sprintf("yes | head -c %d >base; qemu-img create -f qcow2 -o %s image %[1]d; %[3]s", size, test.options, test.then))
			q.open("qcow2")
			work := func() {
				for range random.IntN(6) {
					write := fmt.Sprint("write -q -P ", 1+random.IntN(255))
					kinds := []string{write, write, write, write + " -f", "write -q -z", "write -q -z -u", "discard -q"}
					length := 512 << random.IntN(12)
					q.request("%s %d %d", kinds[random.IntN(len(kinds))], random.IntN(size-length)&^511, length)
				}
			}
			work()
			if test.name == "data file" {
				q.beginCopy("image", "data")
			} else {
				q.beginCopy("image")
			}
			if test.name == "pulled" { // which no bitmap above the format records
				q.do("block-stream", object{"job-id": "pull", "device": topNode})
			}
			for round := range 25 {
				if work(); focuses && round%12 == 0 {
					must.Do(t, q.Focus(0))
				}
				blocks := q.take()
				work()
				q.copyBlocks(blocks)
			}
			q.wantTrueCopy()
		})
	}
}

// Bug 711. The guest's first writes, and their lazy counts, are only in QEMU's cache when the log begins.
func TestAFocusedLogOfQEMUListsLittleOfALargeImage(t *testing.T) {
	q := startBareQEMU(t)
	q.shell("qemu-img create -f qcow2 -o cluster_size=4k,lazy_refcounts=on,preallocation=metadata image 1G")
	q.open("qcow2")
	for _, request := range []string{"discard -q 100M 2M", "write -q 100M 64k", "discard -q 700M 1M", "flush", "write -q 101M 64k"} {
		q.request("%s", request)
	}
	q.beginCopy("image")
	must.Do(t, q.Focus(0))
	all := q.take()
	q.copyBlocks(all)
	q.request("write -q 300M 512k")
	few := q.take()
	if q.copyBlocks(few); len(few[0]) > len(all[0])/10 {
		t.Errorf("a small write has made the log list %d blocks, and all tables take %d", len(few[0]), len(all[0]))
	}
	q.wantTrueCopy()
}

func TestAFocusedLogOfQEMUNoticesAPull(t *testing.T) {
	q := startBareQEMU(t)
	q.shell(`qemu-img create -f qcow2 base 64M; qemu-io -c "write 40M 64k" base
		qemu-img create -f qcow2 -o cluster_size=4k -b base -F qcow2 image`)
	q.open("qcow2")
	q.request("write -q 0 1M")     // which keeps the next table apart from the header
	q.request("write -q 41M 512k") // so that the pull adds no table
	q.beginCopy("image")
	must.Do(t, q.Focus(0))
	q.copyBlocks(q.take())
	q.do("block-stream", object{"job-id": "pull", "device": topNode, "auto-finalize": false})
	q.copyBlocks(q.take())
	for q.order("job-finalize", object{"id": "pull"}) != nil {
		time.Sleep(time.Millisecond)
	}
	q.wantTrueCopy()
}

func TestADiscardPastTheEndOfALoggedFileDoesNotAbortQEMU(t *testing.T) {
	q := startBareQEMU(t)
	q.shell("qemu-img create -f qcow2 -o extended_l2=on,cluster_size=128k image 16M")
	q.open("qcow2")
	q.beginCopy("image")
	q.request("write -q 1M 4k")
	q.request("discard -q 1M 1M")
	q.wantTrueCopy()
}

func TestALoggedFileThatCannotGrowDoesNotAbortQEMU(t *testing.T) {
	q := startBareQEMU(t)
	q.shell("qemu-img create -f qcow2 image 16M")
	q.open("qcow2")
	q.beginCopy("image")
	for _, limit := range []uint64{1 << 20, unix.RLIM_INFINITY} {
		must.Do(t, unix.Prlimit(q.pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: unix.RLIM_INFINITY}, nil))
		q.request("write -q 0 4M")
		q.copyBlocks(q.take())
	}
	q.wantTrueCopy()
}

func TestTheLogEndsAtAnInternalSnapshotOfQEMU(t *testing.T) {
	q := startBareQEMU(t)
	q.shell("qemu-img create -f qcow2 image 16M")
	q.open("qcow2")
	q.beginCopy("image")
	q.do("blockdev-snapshot-internal-sync", object{"device": topNode, "name": "now"})
	if _, err := q.Take(); err == nil || !strings.Contains(err.Error(), "snapshots") {
		t.Fatalf("the log goes on, or blames something else: %v", err)
	}
}

func TestARoundFirstAsksEveryOtherImageAndDeviceOfQEMU(t *testing.T) {
	q := startBareQEMU(t)
	q.shell("truncate -s 1M base volume")
	device := strings.TrimSpace(string(must.Get(exec.Command("losetup", "--find", "--show", q.dir+"/volume").Output())))
	t.Cleanup(func() { _ = exec.Command("losetup", "--detach", device).Run() }) // which takes effect once QEMU has ended
	q.do("blockdev-add", object{"driver": "file", "node-name": "base", "filename": q.dir + "/base", "read-only": true})
	q.do("blockdev-add", object{"driver": "host_device", "node-name": "volume", "filename": device})
	must.Get(q.nodes())
	if !slices.Contains(q.others, q.dir+"/base") {
		t.Errorf("the base image is not among %q", q.others)
	}

	must.Get(os.ReadFile(device)) // into the page cache
	reads := func() string {
		return strings.Fields(string(must.Get(os.ReadFile("/sys/block/" + filepath.Base(device) + "/stat"))))[0]
	}
	before := reads()
	if q.Probe()(); reads() == before {
		t.Error("the probe has not reached the device")
	}
	before = reads()
	if err := (Disks{Files: []File{{Path: device, Device: "volume"}}}).TryStorage(); err != nil || reads() == before {
		t.Error("the test of the storage before a pause has not reached the device:", err)
	}
}

// Bug 802. A power cut leaves the socket of a log's server, and the domain may get the same directory again.
func TestALogStopsOnlyItsOwnServerOfQEMU(t *testing.T) {
	q := startBareQEMU(t)
	q.shell("truncate -s 16M image")
	q.open("raw")
	serveBackup := object{"addr": object{"type": "unix", "data": object{"path": "backup.sock"}}}
	leaveSocket := func() { must.Do(t, unix.Mknod(q.root+q.socket, unix.S_IFSOCK|0o600, 0)) }

	leaveSocket()
	must.Do(t, q.begin([]string{q.dir + "/image"}))
	q.request("write -q 0 512")
	if blocks := q.take()[0]; !slices.Equal(blocks, []int64{0}) {
		t.Errorf("the log lists the blocks %v, want the first", blocks)
	}

	must.Do(t, q.serve()) // as a log whose agent dies
	must.Do(t, q.begin(nil))
	q.do("nbd-server-start", serveBackup) // fails unless that log's server has been stopped

	leaveSocket()
	must.Do(t, q.begin(nil))
	q.do("nbd-server-stop", object{}) // fails if the backup's server has been stopped
}
