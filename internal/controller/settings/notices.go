package settings

import (
	"bytes"
	"context"
	"log/slog"
	"strings"

	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// noticePrefix is followed by a VM's name, in the key of a notice. A notice says that the VM's host may have
// yet to obey a change of its virtual IPs. It is stored before that change, so any leader can deliver it.
// Its value only tells one command's notice from the next.
const noticePrefix = "notice/"

func (e *Editor) storeNotices(ctx context.Context, vms []fleet.VM, notice []byte) error {
	var documents []ledger.Document
	for _, vm := range vms {
		documents = append(documents, ledger.Document{Key: noticePrefix + vm.Name, Value: notice})
	}
	return e.Ledger.PutAllDocuments(ledger.Observe(ctx, nil), documents) // a notice alone changes nothing
}

// endNotice removes a notice that has been delivered, unless a later command has replaced it.
func (e *Editor) endNotice(ctx context.Context, vm string, notice []byte) error {
	return e.Ledger.UpdateDocument(ctx, noticePrefix+vm, func(stored []byte) ([]byte, error) {
		if bytes.Equal(stored, notice) {
			return nil, nil
		}
		return stored, nil
	})
}

// KeepDeliveringNotices tells each host that is back of the virtual IPs that were changed while it
// was away. It returns when the term ends.
func (e *Editor) KeepDeliveringNotices(ctx context.Context) {
	for wait.For(ctx, tellAgainInterval) {
		if err := e.deliverNotices(ctx); err != nil {
			slog.Debug("cannot tell a host of a change of virtual IPs yet", "error", err)
		}
	}
}

func (e *Editor) deliverNotices(ctx context.Context) error {
	notices, err := e.Ledger.Documents(ctx, noticePrefix)
	if len(notices) == 0 {
		return err
	}
	e.changing.Lock() // or a host could read its record before the change that a notice announces
	err = e.Fleet.Sync(ctx)
	e.changing.Unlock()
	if err != nil {
		return err
	}
	return leader.ForEach(notices, func(_ int, notice ledger.Document) error {
		name := strings.TrimPrefix(notice.Key, noticePrefix)
		if vm, exists := e.Fleet.VM(name); exists && !vm.Stopped {
			if host, _ := e.Fleet.Host(vm.Host); host.HasAgent() && !host.Report.Answered() {
				return nil
			}
			if err := e.tellHost(ctx, vm); err != nil {
				return err
			}
		}
		return e.endNotice(ctx, name, notice.Value)
	})
}
