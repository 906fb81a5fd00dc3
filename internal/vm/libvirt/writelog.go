package libvirt

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file learns from QEMU's dirty bitmaps which blocks of its local files a running domain writes.
//
// A transaction does not hold I/O threads back, so a bitmap that records is never read or cleared. Each
// file has two, which take turns. See journal/bugs/bug-501-a-cleared-bitmap.md.
//
// QEMU aborts if a failed write or a discard lies past the end of a bitmap. So bitmaps are only on nodes whose
// size bounds their requests, and never below qcow2. See journal/bugs/bug-502-a-bitmap-that-aborts-qemu.md.
//
// Only NBD can read a bitmap. Each reading moves the bits to an empty node, so that it exports no disk.

const (
	logName   = "ferry-writes" // begins the names of all the log's bitmaps and nodes
	nbdSocket = "ferry.sock"   // beside the domain's monitor, where QEMU is allowed a socket
)

// A WriteLog is the bitmaps of one move. It is not safe for concurrent use.
type WriteLog struct {
	domain string
	ask    func(question string, result any) error // its QEMU
	paths  []string
	files  []*loggedFile

	avoidsDrains bool // see Definition.suffersFromDrains

	focused bool
	others  []string // the other files and devices that QEMU has open, as it last listed them

	socket  string // as QEMU sees it
	root    string // of QEMU's mount namespace
	serving bool
	added   []string // the nodes of the readings since the last Tidy
}

type loggedFile struct {
	node            string
	size            int64
	recording, idle string       // the names of the node's bitmaps
	layout          *disk.Layout // nil if the node's offsets are the file's
}

type object = map[string]any

type blockNode struct {
	Name  string `json:"node-name"`
	Drv   string
	File  string
	Image struct {
		Size   int64 `json:"virtual-size"`
		Format struct {
			Data struct {
				File string `json:"data-file"`
			}
		} `json:"format-specific"`
	}
	Bitmaps []dirtyBitmap `json:"dirty-bitmaps"`
}

type dirtyBitmap struct {
	Name      string
	Count     int64
	Recording bool
}

// bitmap is zero if the node has none of that name.
func (n blockNode) bitmap(name string) dirtyBitmap {
	for _, b := range n.Bitmaps {
		if b.Name == name {
			return b
		}
	}
	return dirtyBitmap{}
}

func (l *WriteLog) order(command string, arguments object) error {
	text, _ := json.Marshal(object{"execute": command, "arguments": arguments}) // of plain values, so it cannot fail
	return l.ask(string(text), new(struct{}))
}

func (l *WriteLog) nodes() (map[string]blockNode, error) {
	var all []blockNode
	err := l.ask(`{"execute": "query-named-block-nodes", "arguments": {"flat": true}}`, &all)
	byName := map[string]blockNode{}
	var others []string
	for _, node := range all {
		byName[node.Name] = node
		if path := filepath.Join("/", node.File); (node.Drv == "file" || node.Drv == "host_device") && !slices.Contains(l.paths, path) {
			others = append(others, path)
		}
	}
	l.others = others
	return byName, err
}

// Probe returns a function that waits until the storage of the domain's other images answers. Call that
// before a Take outside the pause: its commands wait for every disk, and hold the guest back meanwhile.
// The function may overlap the log's methods, and cannot be interrupted.
func (l *WriteLog) Probe() func() {
	paths := l.others
	return func() {
		for _, path := range paths {
			disk.Probe(path)
		}
	}
}

// LogWrites starts a log of the domain's writes to the files at paths. It first removes whatever an
// earlier log has left in the domain's QEMU, so a call without paths only cleans up.
func (c *Conn) LogWrites(domain virt.Domain, paths []string) (*WriteLog, error) {
	pid, errPid := c.daemon.Pid(domain.Name)
	d, err := c.Definition(domain)
	if err := cmp.Or(errPid, err); err != nil {
		return nil, err
	}
	l := &WriteLog{
		domain: domain.Name, ask: func(question string, result any) error { return c.askQEMU(domain, question, result) },
		root: fmt.Sprintf("/proc/%d/root", pid), socket: filepath.Join(filepath.Dir(c.daemon.Monitor(domain.Name)), nbdSocket),
		avoidsDrains: d.suffersFromDrains(),
	}
	if err := l.begin(paths); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Close frees the log's descriptors, and asks QEMU nothing.
func (l *WriteLog) Close() {
	for _, f := range l.files {
		if f.layout != nil {
			f.layout.Close()
		}
	}
}

func (l *WriteLog) begin(paths []string) error {
	l.paths = paths
	nodes, err := l.nodes()
	if err == nil {
		err = l.removeEarlier(nodes)
	}
	for _, path := range paths {
		if err == nil {
			err = l.follow(nodes, path)
		}
	}
	return err
}

func (l *WriteLog) removeEarlier(nodes map[string]blockNode) (err error) {
	if l.serving, err = l.findServer(); err != nil {
		return err
	}
	for name, node := range nodes {
		if strings.HasPrefix(name, logName) {
			l.added = append(l.added, name)
			continue
		}
		for _, bitmap := range node.Bitmaps {
			if strings.HasPrefix(bitmap.Name, logName) {
				err = errors.Join(err, l.order("block-dirty-bitmap-remove", object{"node": name, "name": bitmap.Name}))
			}
		}
	}
	return cmp.Or(err, l.Tidy(false))
}

func (l *WriteLog) follow(nodes map[string]blockNode, path string) error {
	node, image, err := nodeToLog(nodes, path)
	if err != nil {
		return fmt.Errorf("the QEMU of %s %w", l.domain, err)
	}
	name := fmt.Sprint(logName, "-", len(l.files))
	f := &loggedFile{node: node.Name, size: node.Image.Size, recording: name + "a", idle: name + "b"}
	if image != "" {
		if f.layout, err = disk.OpenLayout(image, path); err != nil {
			return err
		}
	}
	l.files = append(l.files, f)
	return cmp.Or(l.order("block-dirty-bitmap-add", newBitmap(f.node, f.recording, true)), l.order("block-dirty-bitmap-add", newBitmap(f.node, f.idle, false)))
}

func newBitmap(node, name string, records bool) object {
	return object{"node": node, "name": name, "granularity": disk.LogBlockSize, "disabled": !records}
}

// nodeToLog also returns the path of the node's image, if that is qcow2. libvirt calls the two nodes of
// an image libvirt-N-storage and libvirt-N-format. Newer versions give a raw image only the first.
func nodeToLog(nodes map[string]blockNode, path string) (node blockNode, qcow2 string, err error) {
	var files []blockNode
	var format blockNode
	for _, n := range nodes {
		if n.Drv == "file" && filepath.Join("/", n.File) == path { // QEMU runs in /
			files = append(files, n)
		} else if filepath.Join("/", n.Image.Format.Data.File) == path {
			format = n
		}
	}
	if len(files) != 1 {
		return node, "", fmt.Errorf("has %s open %d times, and Ferry can follow the writes of just one", path, len(files))
	}
	if format.Name == "" {
		image, isLibvirts := strings.CutSuffix(files[0].Name, "-storage")
		if !isLibvirts {
			return node, "", fmt.Errorf("has %s open as %s, which is no name of libvirt's, so Ferry cannot tell its format", path, files[0].Name)
		}
		format = nodes[image+"-format"]
	}
	switch format.Drv {
	case "", "raw", "luks":
		return files[0], "", nil
	case "qcow2":
		return format, filepath.Join("/", nodes[strings.TrimSuffix(format.Name, "-format")+"-storage"].File), nil
	}
	return node, "", fmt.Errorf("writes %s as %s, and Ferry can follow only raw and qcow2 images; convert the disk with virsh blockcopy", path, format.Drv)
}

// Take lists for each file the blocks whose writes have ended since the last call. A qcow2 image's new
// cluster may be listed only once its tables name it. After an error, the log is of no more use.
func (l *WriteLog) Take() ([][]int64, error) {
	holders, err := l.moveBits()
	blocks := make([][]int64, len(l.files))
	for i, f := range l.files {
		if err == nil && holders[f] != "" {
			blocks[i], err = l.read(holders[f], f.size)
		}
		if err == nil && f.layout != nil {
			blocks[i], err = f.layout.Written(blocks[i])
		}
	}
	return blocks, err
}

// moveBits returns, for each file that has been written, the new node that holds its bits.
func (l *WriteLog) moveBits() (map[*loggedFile]string, error) {
	nodes, err := l.nodes()
	if err != nil {
		return nil, err
	}
	if copiesOnRead(nodes) {
		l.widen()
	}
	holders := map[*loggedFile]string{}
	var actions []object
	for _, f := range l.files {
		bitmap := nodes[f.node].bitmap(f.recording)
		if !bitmap.Recording || nodes[f.node].Image.Size != f.size {
			return nil, fmt.Errorf("the disks of %s were changed during its move", l.domain)
		}
		if bitmap.Count == 0 {
			continue
		}
		holders[f] = fmt.Sprint(logName, "-", len(l.added))
		if err := l.order("blockdev-add", object{"driver": "null-co", "node-name": holders[f], "size": f.size, "read-only": true}); err != nil {
			return nil, err
		}
		l.added, actions = append(l.added, holders[f]), append(actions, f.changeTurns(holders[f])...)
	}
	if len(actions) == 0 {
		return nil, nil
	}
	return holders, l.act(actions)
}

// changeTurns returns actions that QEMU takes in order. A write may end between any two.
func (f *loggedFile) changeTurns(holder string) []object {
	f.recording, f.idle = f.idle, f.recording
	full := object{"node": f.node, "name": f.idle}
	return []object{
		{"type": "block-dirty-bitmap-enable", "data": object{"node": f.node, "name": f.recording}},
		{"type": "block-dirty-bitmap-disable", "data": full},
		{"type": "block-dirty-bitmap-add", "data": newBitmap(holder, logName, false)},
		{"type": "block-dirty-bitmap-merge", "data": object{"node": holder, "target": logName, "bitmaps": []object{full}}},
		{"type": "block-dirty-bitmap-clear", "data": full},
	}
}

func (l *WriteLog) read(node string, size int64) ([]int64, error) {
	server, err := l.connect(object{"id": node, "node-name": node, "bitmaps": []string{logName}})
	if err != nil {
		return nil, err
	}
	defer server.Close()
	return disk.ReadBitmap(server, node, logName, size)
}

// connect adds an export, which lasts until Tidy, and dials QEMU's NBD server.
func (l *WriteLog) connect(export object) (net.Conn, error) {
	if err := l.serve(); err != nil {
		return nil, err
	}
	export["type"] = "nbd"
	if err := l.order("block-export-add", export); err != nil {
		return nil, err
	}
	return l.dial("unix")
}

// findServer reports whether QEMU listens on the log's socket, whose file outlives a power cut.
//
// Older QEMUs crash if their server is stopped during a client's handshake (CVE-2024-7409). So it dials
// with the wrong type of socket, which the kernel answers without QEMU.
func (l *WriteLog) findServer() (bool, error) {
	other, err := l.dial("unixgram")
	switch {
	case err == nil:
		return false, other.Close()
	case errors.Is(err, unix.EPROTOTYPE):
		return true, nil
	case errors.Is(err, unix.ECONNREFUSED), errors.Is(err, os.ErrNotExist): // QEMU replaces a dead socket
		return false, nil
	}
	return false, fmt.Errorf("look for an NBD server at %s: %w", l.socket, err)
}

func (l *WriteLog) dial(network string) (net.Conn, error) {
	// The whole path is too long for a socket's address, and QEMU could have put a link there.
	socket, err := os.OpenFile(l.root+l.socket, unix.O_PATH|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	server, err := net.DialTimeout(network, fmt.Sprint("/proc/self/fd/", socket.Fd()), CallTimeout)
	if err != nil {
		return nil, err
	}
	_ = server.SetDeadline(time.Now().Add(CallTimeout)) // fails only if it is closed
	return server, nil
}

func (l *WriteLog) serve() (err error) {
	if !l.serving {
		err = l.order("nbd-server-start", object{"addr": object{"type": "unix", "data": object{"path": l.socket}}})
		l.serving = err == nil
	}
	return err
}

// Tidy removes the nodes that Take has added, and must follow each Take outside a pause. Unless the
// next Take is soon, it leaves QEMU's one NBD server free for the operator's backups.
func (l *WriteLog) Tidy(takesSoon bool) error {
	if l.serving && (len(l.added) > 0 || !takesSoon) {
		if err := l.order("nbd-server-stop", object{}); err != nil { // unlike block-export-del, this waits for the exports to end
			return err
		}
		l.serving = false
	}
	for ; len(l.added) > 0; l.added = l.added[1:] {
		if err := l.order("blockdev-del", object{"node-name": l.added[0]}); err != nil {
			return err
		}
	}
	if takesSoon {
		return l.serve()
	}
	return nil
}
