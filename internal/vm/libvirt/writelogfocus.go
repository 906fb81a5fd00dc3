package libvirt

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Focus makes Take quick for each qcow2 image whose tables are of at least that size: see disk.Layout.Focus.
// It has QEMU flush those images, which does not hold the guest back. The next Take is still slow.
//
// A block job that began and ended between two readings would go unnoticed. So once the log IsFocused, call
// Focus again whenever libvirt's migration job has begun, which bars block jobs.
func (l *WriteLog) Focus(least fleet.Bytes) error {
	l.widen()
	return l.Refocus(least)
}

// Refocus is like Focus, but if the log IsFocused, the next Take reads only the old focus. Those after it
// pass over the tables of the writes that have been taken so far. It does not make up for a block job.
func (l *WriteLog) Refocus(least fleet.Bytes) error {
	nodes, err := l.nodes()
	if err != nil || copiesOnRead(nodes) {
		return err
	}
	for _, f := range l.files {
		if f.layout == nil || f.layout.TableBytes() < least {
			continue
		}
		if err := l.flush(f.node); err != nil {
			return fmt.Errorf("flush a disk of %s: %w", l.domain, err)
		}
		f.layout.Focus()
		l.focused = true
	}
	return nil
}

// IsFocused reports whether Take passes over any table.
func (l *WriteLog) IsFocused() bool { return l.focused }

func (l *WriteLog) widen() {
	for _, f := range l.files {
		if f.layout != nil {
			f.layout.Widen()
		}
	}
	l.focused = false
}

// copiesOnRead reports whether QEMU may fill an image in a way that no bitmap records, as a pull does too.
func copiesOnRead(nodes map[string]blockNode) bool {
	for _, node := range nodes {
		if node.Drv == "copy-on-read" {
			return true
		}
	}
	return false
}

// flush exports a node read-only for a moment. Every flush that the monitor offers stops QEMU's main loop.
func (l *WriteLog) flush(node string) error {
	const export = logName + "-flush"
	server, err := l.connect(object{"id": export, "name": export, "node-name": node})
	if err != nil {
		return err
	}
	defer server.Close()
	var status struct{ Running bool }
	if err := l.ask(`{"execute": "query-status"}`, &status); err != nil {
		return err
	} else if !status.Running { // an export makes QEMU take back an image that it has let go of
		return fmt.Errorf("%s has been paused", l.domain)
	}
	if err := disk.FlushExport(server, export); err != nil {
		return err
	}
	return l.Tidy(false)
}
