package confirm

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// KeepListingKeyedHosts records in the ledger which hosts take pushed routes, until the term ends. The next
// leader could not ask a host that has fallen silent by then.
func (t *Tracker) KeepListingKeyedHosts(ctx context.Context, store *ledger.Client) {
	sample := t.fleet.PushKey("")
	document := fmt.Sprintf("keyed-hosts/%.8x", sha256.Sum256(sample[:])) // another authority gives other keys
	stored, err := store.Document(ctx, document)
	for err != nil && wait.For(ctx, watchInterval) {
		stored, err = store.Document(ctx, document)
	}
	listed := strings.Fields(string(stored))
	t.mu.Lock()
	t.keyed = slices.Sorted(slices.Values(slices.Concat(t.keyed, listed))) // a restore may have lost some
	t.mu.Unlock()

	for wait.For(ctx, watchInterval) {
		keyed := inventory.Names(slices.DeleteFunc(t.fleet.HostsWhere((*inventory.Host).HasAgent), func(h inventory.Host) bool { return !t.hasKey(h) }))
		slices.Sort(keyed)
		t.mu.Lock()
		t.keyed = keyed
		t.mu.Unlock()
		if !slices.Equal(keyed, listed) && store.PutDocument(ctx, document, []byte(strings.Join(keyed, " "))) == nil {
			listed = keyed
		}
	}
}

// hasKey reports whether a host's kernel had its key for pushed routes when its agent last answered.
func (t *Tracker) hasKey(h inventory.Host) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, listed := slices.BinarySearch(t.keyed, h.Name)
	return h.Report.TakesPushes || listed && !h.Report.Answered()
}
