package ledger

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// Intents are a host's, by the UUIDs of its domains.
type Intents map[string]fleet.Intent

func parseIntents(host string, document []byte) (Intents, error) {
	intents := Intents{}
	if len(document) == 0 {
		return intents, nil
	}
	if err := json.Unmarshal(document, &intents); err != nil {
		return nil, fmt.Errorf("read the intents of %s: %w", host, err)
	}
	return intents, nil
}

// Intents reads those of a host.
func (c *Client) Intents(ctx context.Context, host string) (Intents, error) {
	document, err := c.Document(ctx, ledgerv1.IntentsPrefix+host)
	if err != nil {
		return nil, err
	}
	return parseIntents(host, document)
}

// UpdateIntents changes a host's intents atomically. edit may be called again, even with its own result.
func (c *Client) UpdateIntents(ctx context.Context, host string, edit func(Intents)) error {
	return c.UpdateDocument(ctx, ledgerv1.IntentsPrefix+host, func(old []byte) ([]byte, error) {
		intents, err := parseIntents(host, old)
		if err != nil {
			return nil, err
		}
		edit(intents)
		return json.Marshal(intents)
	})
}
