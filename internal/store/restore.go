package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
)

// Restore replaces a stopped member's disk by one that holds the records, and
// outranks the others' disks. The store then begins again from it, in the same
// way as after any restart of all its members, in whatever order they start.
func Restore(ctx context.Context, id *pki.Identity, config daemon.Config, records []*ledgerv1.Record) error {
	disk := replica.Disk{Dir: config.Data, Certs: config.Certs, Identity: id, Members: sorted(config.Store)}
	members := sorted(slices.Concat(config.Store, disk.KeptMembers()))
	answers := AskAll(ctx, daemon.Client(id, pki.Store, ""), members)
	if i := slices.IndexFunc(answers, func(a Answer) bool { return a.Err == nil }); i >= 0 {
		return fmt.Errorf("the member at %s is running, and the store could carry on without the backup; stop every member first", members[i])
	}
	if err := os.MkdirAll(config.Data, 0o700); err != nil {
		return err
	}
	if err := disk.CheckRoom(false); err != nil {
		return err
	}
	position, _ := disk.Position() // a damaged disk is a reason to restore
	last, restore := id.RecallLastRestore(config.Certs), newRestore(records)
	restore.On, restore.KnewWaiver = config.Addr, max(last.Waiver, position.Waiver.Epoch, position.Restore.KnewWaiver)
	cluster := roster.Cluster{
		Origin: roster.Position{Restore: restore, PastRestores: roster.PastRestores(position)},
		Epoch:  max(position.Epoch, disk.Memo().LastEpoch, last.Epoch) + 1,
	}
	r, err := disk.Found(ctx, newCluster(cluster, 0), roster.Seat{Addr: config.Addr, Ticket: rand.Text()}, marked(records))
	if err != nil {
		return err
	}
	r.Stop()
	if err := disk.Spare(r); err != nil {
		return err
	}
	return disk.KeepRestored(r)
}

func newRestore(records []*ledgerv1.Record) roster.Restore {
	digest, now := sha256.New(), time.Now().UnixMilli()
	for _, r := range records {
		_, _ = fmt.Fprintf(digest, "%q %d %s", r.Key, len(r.Value), r.Value) // a hash takes everything
	}
	return roster.Restore{Name: fmt.Sprint(now, "-", rand.Text()[:8]), At: now, Digest: hex.EncodeToString(digest.Sum(nil)[:8])}
}

// noteLastRestore lets a later restore on this machine outrank every restore and waiver that the member has heard of, even if
// its data is lost and its clock is behind. A member that cannot write the note goes on: see roster/restore.go.
func (m *member) noteLastRestore(others []roster.Report) {
	restore, waiver := roster.LastOrders(append(slices.Clone(others), m.self)...)
	last := pki.LastRestore{Epoch: max(restore, m.lastRestore.Epoch), Waiver: max(waiver, m.lastRestore.Waiver)}
	if last == m.lastRestore {
		return
	}
	m.lastRestore = last
	if err := m.Identity.SaveLastRestore(m.Certs, last); err != nil {
		m.Log.Warn("check this machine's clock before you restore a backup on it", "error", err)
	}
}

// marked returns the records with ledgerv1.RestoreMark, and without any token. A backup may have the mark already.
func marked(records []*ledgerv1.Record) []*ledgerv1.Record {
	mark := &ledgerv1.Record{Key: ledgerv1.DocumentPrefix + ledgerv1.RestoreMark, Value: []byte(time.Now().UTC().Format(time.RFC3339))}
	others := slices.DeleteFunc(slices.Clone(records), func(r *ledgerv1.Record) bool {
		return r.Key == mark.Key || strings.HasPrefix(r.Key, ledgerv1.DocumentPrefix+ledgerv1.InvitationPrefix)
	})
	return append(others, mark)
}

// restoreLapse is how long a restored disk overrules members that have started without it.
// A member that failed to boot after a restore must not undo weeks of work when it is repaired.
const restoreLapse = time.Hour

// noteLapsedRestore goes by this machine's clock, which an earlier release noted only as the epoch. It needs the lock.
func (m *member) noteLapsedRestore() {
	restored := time.UnixMilli(cmp.Or(m.self.Disk.Restore.At, m.self.Disk.Epoch))
	if m.self.Stage == roster.Waiting && m.self.Disk.Restored && time.Since(restored) > restoreLapse {
		m.self.Disk.Restored = false
		m.self.LapsedRestore = true
	}
}
