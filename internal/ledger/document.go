package ledger

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// A Document is bytes that the ledger keeps for the controller, such as a job.
// It should be small: a large write delays the swaps that queue behind it.
type Document struct {
	Key   string
	Value []byte
}

// Document reads the document at key, and gives nil if there is none.
func (c *Client) Document(ctx context.Context, key string) ([]byte, error) {
	found, err := c.read(ctx, hedgeOrdinary, ledgerv1.DocumentPrefix+key)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return found.Records[0].Value, nil
}

// Documents reads all the documents whose keys have the prefix, in key order.
func (c *Client) Documents(ctx context.Context, prefix string) ([]Document, error) {
	all, err := c.list(ctx, ledgerv1.DocumentPrefix+prefix)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", prefix, err)
	}
	documents := make([]Document, len(all.Records))
	for i, record := range all.Records {
		documents[i] = Document{strings.TrimPrefix(record.Key, ledgerv1.DocumentPrefix), record.Value}
	}
	return documents, nil
}

// PutDocument writes a document, whatever was there. An empty value deletes it.
func (c *Client) PutDocument(ctx context.Context, key string, value []byte) error {
	return c.set(ctx, ledgerv1.DocumentPrefix+key, value)
}

// ReadDocuments reads up to 500 documents at one instant. An absent one is nil.
func (c *Client) ReadDocuments(ctx context.Context, keys []string) ([][]byte, error) {
	full := make([]string, len(keys))
	for i, key := range keys {
		full[i] = ledgerv1.DocumentPrefix + key
	}
	found, err := c.read(ctx, hedgeFor(len(keys)), full...)
	if err != nil {
		return nil, fmt.Errorf("read %d documents: %w", len(keys), err)
	}
	values := make([][]byte, len(keys))
	for i, record := range found.Records {
		values[i] = record.Value
	}
	return values, nil
}

// PutDocuments is PutDocument for up to 500 documents, which change all or none.
func (c *Client) PutDocuments(ctx context.Context, documents []Document) error {
	keys := make([]string, len(documents))
	for i, document := range documents {
		keys[i] = ledgerv1.DocumentPrefix + document.Key
	}
	err := c.update(ctx, keys, func(i int, _ []byte) ([]byte, error) { return documents[i].Value, nil })
	if err != nil {
		return fmt.Errorf("write %d documents: %w", len(keys), err)
	}
	return nil
}

// PutAllDocuments is PutDocuments for any number of documents, which change 500 at a time.
func (c *Client) PutAllDocuments(ctx context.Context, documents []Document) error {
	for some := range slices.Chunk(documents, batch) {
		if err := c.PutDocuments(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// UpdateDocument replaces a document by what edit makes of it, atomically. Edit
// may be called again, even with its own result. Nil stands for no document.
func (c *Client) UpdateDocument(ctx context.Context, key string, edit func(old []byte) ([]byte, error)) error {
	return c.update(ctx, []string{ledgerv1.DocumentPrefix + key}, func(_ int, old []byte) ([]byte, error) { return edit(old) })
}

// UpdateDocumentUnder is UpdateDocument for an edit that holds only under one incarnation. Under
// any other it fails with ErrDeposed.
func (c *Client) UpdateDocumentUnder(ctx context.Context, incarnation, key string, edit func(old []byte) ([]byte, error)) error {
	found, err := c.read(ctx, hedgeOrdinary, ledgerv1.DocumentPrefix+key)
	for found != nil {
		if found.Incarnation != incarnation {
			return ErrDeposed
		}
		old := found.Records[0]
		value, errEdit := edit(old.Value)
		if errEdit != nil || bytes.Equal(value, old.Value) {
			return errEdit
		}
		found, err = c.write(ctx, hedgeOrdinary, incarnation, change(old, value))
	}
	return err
}

// WhileUnchanged returns a context whose writes take effect only while the store has that incarnation and that
// document, and otherwise fail with ErrDeposed. That takes the place of a term's fence.
func WhileUnchanged(ctx context.Context, incarnation string, d Document) context.Context {
	return context.WithValue(ctx, termKey{}, &fence{&ledgerv1.Record{Key: ledgerv1.DocumentPrefix + d.Key, Value: d.Value}, incarnation})
}

func (c *Client) set(ctx context.Context, key string, value []byte) error {
	if err := c.update(ctx, []string{key}, func(int, []byte) ([]byte, error) { return value, nil }); err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// Read reads records of any kind at one instant.
func (c *Client) Read(ctx context.Context, keys ...string) (*ledgerv1.ReadResponse, error) {
	return c.read(ctx, hedgeOrdinary, keys...)
}
