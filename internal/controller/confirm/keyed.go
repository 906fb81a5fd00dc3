package confirm

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/push"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// keyedDocument has, for each host that takes pushed routes, the issuerOf its key.
const keyedDocument = "push-keys"

// issuerOf names the authority that gives those keys.
func issuerOf(keyOf func(host string) [16]byte) string {
	sample := keyOf("")
	return fmt.Sprintf("%.4x", sha256.Sum256(sample[:]))
}

// KeepListingKeyedHosts records in the ledger which hosts take pushed routes, until the term ends. The next
// leader could not ask a host that has fallen silent by then.
func (t *Tracker) KeepListingKeyedHosts(ctx context.Context, store *ledger.Client) {
	stored, err := store.Document(ctx, keyedDocument)
	for err != nil && wait.For(ctx, watchInterval) {
		stored, err = store.Document(ctx, keyedDocument)
	}
	listed, keyed, own := map[string]string{}, map[string]string{}, issuerOf(t.fleet.Poller.PushKey)
	_ = json.Unmarshal(stored, &listed) // there may be none
	t.mu.Lock()
	maps.Copy(keyed, t.keyed) // a restore may have lost some
	maps.Copy(keyed, listed)
	t.keyed = keyed
	t.mu.Unlock()

	for wait.For(ctx, watchInterval) {
		before := keyed
		keyed = map[string]string{}
		for _, h := range t.fleet.HostsWhere((*inventory.Host).HasAgent) {
			if issuer := before[h.Name]; issuer != "" && !h.Report.Answered() {
				keyed[h.Name] = issuer
			} else if h.Report.TakesPushes {
				keyed[h.Name] = own
			}
		}
		t.mu.Lock()
		t.keyed = keyed
		t.mu.Unlock()
		if maps.Equal(keyed, listed) {
			continue
		}
		if document, _ := json.Marshal(keyed); store.PutDocument(ctx, keyedDocument, document) == nil {
			listed = keyed
		}
	}
}

// keysOf returns the keys for pushed routes that a host's kernel may have. It returns none unless the kernel is known to have one of them.
func (t *Tracker) keysOf(h inventory.Host) []push.Key {
	t.mu.Lock()
	issuer := t.keyed[h.Name]
	t.mu.Unlock()
	if issuer == "" || h.Report.Answered() {
		if !h.Report.TakesPushes {
			return nil
		}
		issuer = issuerOf(t.fleet.Poller.PushKey)
	}
	if issuer == issuerOf(t.fleet.Poller.PushKey) {
		return []push.Key{t.fleet.Poller.PushKey(h.Name)}
	}
	for _, keyOf := range t.FormerPushKeys {
		if issuer == issuerOf(keyOf) {
			return []push.Key{keyOf(h.Name), t.fleet.Poller.PushKey(h.Name)} // its last poll may have changed its key
		}
	}
	return nil
}
