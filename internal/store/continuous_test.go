package store_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func TestAContinuousBackupOutlastsAWipeAndRestoresTheLatestRecords(t *testing.T) {
	t.Parallel()
	ctx, dir, s := t.Context(), t.TempDir(), storetest.Start(t)
	client, id := s.Client(pki.Controller, "controller"), s.Identity(pki.Store, "store")
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { client.KeepBackups(ctx, dir, func(context.Context) bool { return true }) })
	jobsIn := func(file []byte) (string, error) {
		records, err := ledger.ParseBackup(file, id)
		var jobs []string
		for _, record := range records {
			if _, name, isJob := strings.Cut(record.Key, "jobs/"); isJob {
				jobs = append(jobs, name+"="+string(record.Value))
			}
		}
		return strings.Join(jobs, " "), err
	}
	await := func(want string) (path string, file []byte) {
		t.Helper()
		path = filepath.Join(dir, must.Get(client.Incarnation(ctx))+".backup")
		patient, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		must.Do(t, wait.Until(patient, func() error {
			file, _ = os.ReadFile(path) // there may be none yet
			if got, err := jobsIn(file); got != want {
				return fmt.Errorf("the backup has %q, want %q: %v", got, want, err)
			}
			return nil
		}))
		return path, file
	}
	for i := range 9 {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint("earlier-", i, ".backup")), nil, 0o600))
	}

	must.Do(t, client.PutDocuments(ctx, []ledger.Document{{Key: "jobs/a", Value: []byte("1")}, {Key: "jobs/b", Value: []byte("1")}}))
	_, before := await("a=1 b=1")
	must.Do(t, client.PutDocuments(ctx, []ledger.Document{{Key: "jobs/a"}, {Key: "jobs/b", Value: []byte("2")}, {Key: "jobs/c", Value: []byte("2")}}))
	path, after := await("b=2 c=2")

	for end := len(before); end < len(after)-8; end++ {
		for _, cut := range [][]byte{after[:end], append(slices.Clone(after[:end]), make([]byte, len(after)-end)...)} {
			if got, err := jobsIn(cut); got != "a=1 b=1" {
				t.Fatalf("a backup that is cut short at %d of %d bytes has %q: %v", end, len(after), got, err)
			}
		}
	}
	after[len(after)-6]++ // in its checksum
	if _, err := jobsIn(after); err == nil {
		t.Error("a damaged backup was read")
	}

	s.Wipe()
	must.Do(t, client.PutDocument(ctx, "jobs/d", []byte("3")))
	await("d=3")
	pruning, cancel := context.WithTimeout(ctx, time.Minute) // old files go only once the new one is durable
	defer cancel()
	must.Do(t, wait.Until(pruning, func() error {
		if files := must.Get(filepath.Glob(filepath.Join(dir, "*.backup"))); len(files) != 5 {
			return fmt.Errorf("the backups are %v", files)
		}
		return nil
	}))
	s.Restore(must.Get(os.ReadFile(path)))
	if jobs := must.Get(client.Documents(ctx, "jobs/")); fmt.Sprintf("%s", jobs) != "[{jobs/b 2} {jobs/c 2}]" {
		t.Errorf("the restored store has %s", jobs)
	}
}
