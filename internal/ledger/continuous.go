package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/x509"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A continuous backup is a backup, followed by one gzip stream for each second's changes. Every
// stream ends with a whole write, so the file up to the end of any stream is the ledger at one instant.
const (
	continuousName      = "ferry-ledger-log-2"
	plainContinuousName = "ferry-ledger-log-1" // has nothing encrypted
	continuousSuffix    = ".backup"
)

// All of these are guesses.
const (
	appendInterval = time.Second

	// A file is rewritten once its appended changes exceed rewriteAtGrowth times the size of its
	// first snapshot, plus rewriteAtBytes.
	rewriteAtGrowth = 4
	rewriteAtBytes  = 4 << 20

	// snapshotDelay comes before the first snapshot, and after a watch has ended, so that a restarted
	// store can serve the hosts and the leader first.
	snapshotDelay = 3 * time.Second

	// maxUnwritten bounds the records that wait for a slow disk. Beyond it, the file is written afresh.
	maxUnwritten = 200_000

	keptIncarnations = 5
)

// KeepBackups keeps a backup of the whole ledger in dir, about a second behind, until ctx ends.
//
// Each incarnation of the store has its own file, so a wipe or a restore overwrites none. The oldest
// files are removed only while isWhole says that the store is not recovering from a loss.
func (c *Client) KeepBackups(ctx context.Context, dir string, isWhole func(context.Context) bool) {
	rests := wait.Backoff{First: snapshotDelay, Last: 10 * time.Minute}
	for wait.For(ctx, rests.Next()) {
		members, err := c.keepBackup(ctx, dir, isWhole, nil)
		for err == nil && len(members) > 0 {
			members, err = c.keepBackup(ctx, dir, isWhole, members)
		}
		if err == nil {
			rests.Reset()
		} else if ctx.Err() == nil {
			slog.Error("cannot keep a backup of the ledger, and will try again", "in", dir, "error", err)
		}
	}
}

// keepBackup writes a snapshot of the ledger to a file, and then appends changes. It returns
// when a new snapshot is needed, or with an error if the disk has failed. If that snapshot is to follow
// at once, next has the members' certificates for it, since asking a dead member for one takes seconds.
func (c *Client) keepBackup(ctx context.Context, dir string, isWhole func(context.Context) bool, members []*x509.Certificate) (next []*x509.Certificate, err error) {
	all, err := c.list(ctx, "")
	if err != nil {
		return nil, nil
	}
	w := &watch{prefixes: []string{""}, incarnation: all.Incarnation, revision: all.Revision}
	path := filepath.Join(dir, all.Incarnation+continuousSuffix)
	if len(members) == 0 {
		members = c.membersCertificates(ctx)
	}
	key, err := c.newBackupKey(members)
	if err := cmp.Or(err, ctx.Err()); err != nil { // or no member could open the file
		return nil, err
	}
	var packed bytes.Buffer
	if err := cmp.Or(c.pack(&packed, continuousName, key, all), durable.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	room := rewriteAtGrowth*packed.Len() + rewriteAtBytes
	if err := durable.WriteFile(path, packed.Bytes()); err != nil {
		return nil, err
	}
	if isWhole(ctx) {
		removeOldBackups(dir, path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	next, err = c.appendChanges(ctx, w, file, key, room)
	return next, errors.Join(err, file.Close())
}

// appendChanges appends the watch's changes to the file, until the watch ends, the file has grown
// by room bytes, or a member could not open it. In those two cases it goes on until it has next.
func (c *Client) appendChanges(ctx context.Context, w *watch, file *os.File, key backupKey, room int) (next []*x509.Certificate, err error) {
	ctx, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	var unwritten []*ledgerv1.Record // the watch's lock guards it
	w.deliver = func(page *ledgerv1.ReadResponse) {
		if unwritten = append(unwritten, page.Records...); len(unwritten) > maxUnwritten {
			stop()
		}
	}
	watching.Go(func() {
		defer stop()
		w.run(ctx, c.members)
	})
	full, found := make(chan struct{}), make(chan []*x509.Certificate, 1)
	noteFull := sync.OnceFunc(func() { close(full) })
	watching.Go(func() {
		defer stop()
		found <- c.awaitNextFile(ctx, key, full)
	})

	for more := true; more; {
		more = wait.For(ctx, appendInterval)
		w.mu.Lock()
		changes := &ledgerv1.ReadResponse{Records: unwritten}
		unwritten = nil
		w.mu.Unlock()
		if changes.Records = latestOf(changes.Records); len(changes.Records) == 0 {
			continue
		}
		var packed bytes.Buffer
		if err := c.pack(&packed, "", key, changes); err != nil {
			return nil, err
		}
		n, err := file.Write(packed.Bytes())
		if err := cmp.Or(err, file.Sync()); err != nil {
			return nil, err
		}
		if room -= n; room <= 0 {
			noteFull()
		}
	}
	return <-found, nil
}

// latestOf returns the last record of each key, in the order of the keys. It reorders its argument.
func latestOf(records []*ledgerv1.Record) []*ledgerv1.Record {
	slices.Reverse(records)
	slices.SortStableFunc(records, func(a, b *ledgerv1.Record) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(records, func(a, b *ledgerv1.Record) bool { return a.Key == b.Key })
}

// removeOldBackups removes all but the current file and the newest others. It ignores failures,
// because a file that stays only takes up space.
func removeOldBackups(dir, current string) {
	entries, _ := os.ReadDir(dir)
	var old []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(info.Name(), continuousSuffix) && info.Name() != filepath.Base(current) {
			old = append(old, info)
		}
	}
	slices.SortFunc(old, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range old[min(len(old), keptIncarnations-1):] {
		_ = os.Remove(filepath.Join(dir, info.Name()))
	}
}

// readContinuous reads a continuous backup. It leaves out a last stream that a crash or a copy has cut short.
func readContinuous(file []byte) (records []*ledgerv1.Record, err error) {
	var zip gzip.Reader
	for rest := bytes.NewReader(file); rest.Len() > 0; {
		isFirst := rest.Len() == len(file)
		var changes []*ledgerv1.Record
		if err = zip.Reset(rest); err == nil {
			zip.Multistream(false)
			changes, err = readRecords(bufio.NewReader(&zip))
		}
		// A power cut can leave zeros at the end of a file. A complete stream never ends in four
		// zeros, because its last four bytes are its length.
		if cutShort := errors.Is(err, io.ErrUnexpectedEOF) || err != nil && bytes.HasSuffix(file, make([]byte, 4)); cutShort && !isFirst {
			break
		} else if err != nil {
			return nil, err
		}
		records = append(records, changes...)
	}
	return slices.DeleteFunc(latestOf(records), func(r *ledgerv1.Record) bool { return len(r.Value) == 0 }), nil
}
