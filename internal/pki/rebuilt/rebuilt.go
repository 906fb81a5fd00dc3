// Package rebuilt stops a rebuilt control machine, which has lost its list of revoked certificates,
// from admitting a revoked operator or viewer.
//
// A store member or controller that starts without pki.RevokedFile is either new or rebuilt, and
// one that starts in a copy of its directory may have an old file. The hosts' signed lists hold the
// revocations. Until those lists have been read, the daemon rejects every operator or viewer whose
// certificate is older than the daemon's first start.
//
// The certificates that `ferry init` made are exempt, because a new installation has no others. The
// exemption ends if the store is known to have been wiped or restored, or if the daemon first started
// long after they were made. See journal/bugs/bug-155-revocations-and-rebuilt-machines.md.
package rebuilt

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// sinceFile holds the time of the daemon's first start. It is removed when the gate opens.
const sinceFile = "uninformed-since"

// homeFile identifies the directory in which the daemon last started.
const homeFile = "directory-id"

// A call waits for patience before it is refused, and the ledger is read every checkInterval. Both are guesses.
const (
	patience      = 5 * time.Second
	checkInterval = 250 * time.Millisecond
)

// installWithin is how long after `ferry init` a daemon's first start may be a new installation's. It is a guess.
const installWithin = 7 * 24 * time.Hour

// A Read reads records of the ledger at one instant.
type Read func(ctx context.Context, keys ...string) (*ledgerv1.ReadResponse, error)

// A Gate guards one daemon's handlers until the daemon has learnt the revocations. It is safe for
// concurrent use.
type Gate struct {
	id    *pki.Identity
	dir   string
	read  Read
	since time.Time
	open  atomic.Bool
}

// NewGate returns the gate of the daemon whose certificate is in dir. Call it before the daemon
// can hear of any revocation.
func NewGate(id *pki.Identity, dir string, read Read) *Gate {
	g, path := &Gate{id: id, dir: dir, read: read}, filepath.Join(dir, sinceFile)
	text, err := os.ReadFile(path)
	home := identify(dir)
	lastHome, _ := os.ReadFile(filepath.Join(dir, homeFile)) // there is none after a join, or under the last release
	isCopy := len(lastHome) > 0 && string(lastHome) != home
	if _, errRevoked := os.Stat(filepath.Join(dir, pki.RevokedFile)); errors.Is(err, fs.ErrNotExist) && errRevoked == nil && !isCopy {
		g.open.Store(true)
	} else if isCopy || g.since.UnmarshalText(text) != nil {
		g.since = time.Now().Truncate(time.Second) // as a certificate's times are
		if err := durable.WriteFile(path, []byte(g.since.Format(time.RFC3339))); err != nil {
			slog.Error("cannot note when this daemon first started; give it room to write", "error", err)
			return g
		}
	}
	if string(lastHome) != home {
		_ = durable.WriteFile(filepath.Join(dir, homeFile), []byte(home)) // or else the next start does
	}
	return g
}

// identify returns what a directory does not share with a copy of it.
func identify(dir string) string {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) // the certificate has just been read there
	return fmt.Sprintln(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}

// Run waits until the hosts' lists have been read, opens the gate for good, and returns. It also
// returns when ctx ends.
func (g *Gate) Run(ctx context.Context) {
	for !g.open.Load() && wait.For(ctx, checkInterval) {
		if heard, _, err := g.look(ctx, ledgerv1.RevokedKey); err != nil || !heard {
			continue
		}
		g.open.Store(true)
		err := g.id.SaveRevocations(g.dir)
		if err == nil {
			err = os.Remove(filepath.Join(g.dir, sinceFile))
		}
		if err != nil {
			slog.Warn("after a restart, this daemon will wait for the hosts' lists again", "error", err)
		}
	}
}

// look reports whether the hosts' lists have been read, and whether the store is known to have been
// wiped or restored. It also reads the records at the keys in revoked, and applies their
// revocations.
func (g *Gate) look(ctx context.Context, revoked ...string) (heard, hadPast bool, err error) {
	found, err := g.read(ctx, append([]string{ledgerv1.DocumentPrefix + recovery.StateKey, ledgerv1.DocumentPrefix + ledgerv1.RestoreMark}, revoked...)...)
	if err != nil {
		return false, false, err
	}
	for _, record := range found.Records[2:] {
		_ = ledger.Distrust(g.id, record.Value) // a damaged record revokes nobody
	}
	var state recovery.State
	_ = json.Unmarshal(found.Records[0].Value, &state) // there may be none
	return state.Heard && state.Incarnation == found.Incarnation, state.EverForgot() || len(found.Records[1].Value) > 0, nil
}

// Guard turns away the callers who may have been revoked.
func (g *Gate) Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := g.check(r); err != nil {
			connect.NewErrorWriter().Write(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (g *Gate) check(r *http.Request) error {
	caller := daemon.CallerGrant(r.Context())
	if isPerson := caller.Role == pki.Operator || caller.Role == pki.Viewer; !isPerson || !caller.Issued.Before(g.since) {
		return nil
	}
	for until := time.Now().Add(patience); !g.open.Load(); {
		heard, hadPast, err := g.look(r.Context(), ledgerv1.RevokedKey, ledgerv1.RevokedPrefix+caller.Peer.String())
		if err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		if heard || !hadPast && !caller.Enrolled && g.since.Sub(caller.Issued) < installWithin {
			break
		}
		if time.Now().After(until) || !wait.For(r.Context(), checkInterval) {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s remembers no revocations, and the hosts have yet to say whether %s was revoked\n  try: start the controllers and the hosts' agents; or give this holder a new certificate with `ferry reissue`, on a controller's machine", g.id.Peer, caller.Peer))
		}
	}
	if err := g.id.Trusts(*r.TLS); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err)
	}
	return nil
}
