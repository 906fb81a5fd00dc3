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

// This file finds out which blocks of its local files a running domain writes. See
// journal/local-disks-of-domains.md.
//
// QEMU keeps a dirty bitmap of each file, below the image's format, which never makes the guest
// wait. Only NBD can read a bitmap, and QEMU aborts if a file grows while the file's bitmap is
// exported. So each reading moves the bits to an empty node of the file's present size, and exports
// that node.

const (
	bitmapName = "ferry-writes"
	nodePrefix = "ferry-writes-"
	nbdSocket  = "ferry.sock" // beside the domain's monitor, where QEMU is allowed a socket

	// growthTries is how often one reading begins again, because a file has grown under it. It is a guess.
	growthTries = 8
)

// ErrGrowing means that the log could not be read because an image keeps growing. A later reading
// will return the blocks.
var ErrGrowing = errors.New("the image has grown too often for its new writes to be listed")

// A WriteLog is the bitmaps of one move. It is not safe for concurrent use.
type WriteLog struct {
	conn   *Conn
	domain virt.Domain
	files  []string // the names of their nodes

	socket  string // as QEMU sees it
	root    string // of QEMU's mount namespace
	serving bool
	added   []string // the nodes of the readings since the last Tidy
}

type object = map[string]any

type blockNode struct {
	Name  string `json:"node-name"`
	Drv   string
	File  string
	Image struct {
		Size int64 `json:"virtual-size"`
	}
	Bitmaps []dirtyBitmap `json:"dirty-bitmaps"`
}

type dirtyBitmap struct {
	Name      string
	Count     int64
	Recording bool
}

// bitmap is zero if the node has none of Ferry's.
func (n blockNode) bitmap() dirtyBitmap {
	for _, b := range n.Bitmaps {
		if b.Name == bitmapName {
			return b
		}
	}
	return dirtyBitmap{}
}

func (l *WriteLog) order(command string, arguments object) error {
	text, _ := json.Marshal(object{"execute": command, "arguments": arguments}) // of plain values, so it cannot fail
	return l.conn.askQEMU(l.domain, string(text), new(struct{}))
}

func (l *WriteLog) nodes() (all []blockNode, err error) {
	err = l.conn.askQEMU(l.domain, `{"execute": "query-named-block-nodes", "arguments": {"flat": true}}`, &all)
	return all, err
}

// LogWrites starts a log of the domain's writes to the files at paths. It first removes whatever an
// earlier log has left in the domain's QEMU, so a call without paths only cleans up.
func (c *Conn) LogWrites(domain virt.Domain, paths []string) (*WriteLog, error) {
	pid, err := c.daemon.Pid(domain.Name)
	if err != nil {
		return nil, err
	}
	l := &WriteLog{conn: c, domain: domain, root: fmt.Sprintf("/proc/%d/root", pid), socket: filepath.Join(filepath.Dir(c.daemon.Monitor(domain.Name)), nbdSocket)}
	_, errSocket := os.Lstat(l.root + l.socket) // QEMU removes it with the server
	l.serving = errSocket == nil
	nodes, err := l.nodes()
	for _, node := range nodes {
		if strings.HasPrefix(node.Name, nodePrefix) {
			l.added = append(l.added, node.Name)
		} else if node.bitmap().Name != "" {
			err = errors.Join(err, l.order("block-dirty-bitmap-remove", object{"node": node.Name, "name": bitmapName}))
		}
	}
	if err := cmp.Or(err, l.Tidy(false)); err != nil {
		return nil, err
	}
	for _, path := range paths {
		found := slices.DeleteFunc(slices.Clone(nodes), func(n blockNode) bool { return n.Drv != "file" || filepath.Join("/", n.File) != path })
		if len(found) != 1 {
			return nil, fmt.Errorf("the QEMU of %s has %s open %d times, and Ferry can follow the writes of just one", domain.Name, path, len(found))
		}
		if err := l.order("block-dirty-bitmap-add", object{"node": found[0].Name, "name": bitmapName, "granularity": disk.LogBlockSize}); err != nil {
			return nil, err
		}
		l.files = append(l.files, found[0].Name)
	}
	return l, nil
}

// Take lists for each file the blocks whose writes have ended since the last call. After any error but
// ErrGrowing, some may be lost.
func (l *WriteLog) Take() ([][]int64, error) {
	written, err := l.moveBits()
	blocks := make([][]int64, len(l.files))
	for i, file := range written {
		if err == nil {
			blocks[slices.Index(l.files, file.Name)], err = l.read(l.added[len(l.added)-len(written)+i], file.Image.Size)
		}
	}
	return blocks, err
}

// writtenFiles fails if a file is no longer logged, as after its disk is unplugged.
func (l *WriteLog) writtenFiles() ([]blockNode, error) {
	nodes, err := l.nodes()
	nodes = slices.DeleteFunc(nodes, func(n blockNode) bool { return !slices.Contains(l.files, n.Name) || !n.bitmap().Recording })
	if err == nil && len(nodes) != len(l.files) {
		err = fmt.Errorf("the disks of %s were changed during its move", l.domain.Name)
	}
	return slices.DeleteFunc(nodes, func(n blockNode) bool { return n.bitmap().Count == 0 }), err
}

// moveBits returns the files that have been written. Their bits are then on the last nodes of l.added.
func (l *WriteLog) moveBits() ([]blockNode, error) {
	var before []blockNode
	var refusal error
	for range growthTries {
		written, err := l.writtenFiles()
		if err != nil || len(written) == 0 {
			return nil, cmp.Or(err, refusal)
		}
		if slices.EqualFunc(written, before, func(a, b blockNode) bool { return a.Image == b.Image }) {
			return nil, refusal
		}
		var actions []object
		for _, file := range written {
			node := fmt.Sprint(nodePrefix, len(l.added))
			if err := l.order("blockdev-add", object{"driver": "null-co", "node-name": node, "size": file.Image.Size, "read-only": true}); err != nil {
				return nil, err
			}
			l.added = append(l.added, node)
			source := object{"node": file.Name, "name": bitmapName}
			actions = append(actions,
				object{"type": "block-dirty-bitmap-add", "data": object{"node": node, "name": bitmapName, "granularity": disk.LogBlockSize, "disabled": true}},
				object{"type": "block-dirty-bitmap-merge", "data": object{"node": node, "target": bitmapName, "bitmaps": []object{source}}},
				object{"type": "block-dirty-bitmap-clear", "data": source})
		}
		// Only this refusal shows that no bit has been cleared.
		if refusal = l.order("transaction", object{"actions": actions}); refusal == nil || !strings.Contains(refusal.Error(), "different sizes") {
			return written, refusal
		}
		before = written
	}
	return nil, ErrGrowing
}

func (l *WriteLog) read(node string, size int64) ([]int64, error) {
	if err := l.serve(); err != nil {
		return nil, err
	}
	if err := l.order("block-export-add", object{"type": "nbd", "id": node, "node-name": node, "bitmaps": []string{bitmapName}}); err != nil {
		return nil, err
	}
	// The whole path is too long for a socket's address, and QEMU could have put a link there.
	socket, err := os.OpenFile(l.root+l.socket, unix.O_PATH|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	server, err := net.DialTimeout("unix", fmt.Sprint("/proc/self/fd/", socket.Fd()), CallTimeout)
	if err != nil {
		return nil, err
	}
	defer server.Close()
	_ = server.SetDeadline(time.Now().Add(CallTimeout)) // fails only if it is closed
	return disk.ReadBitmap(server, node, bitmapName, size)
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
