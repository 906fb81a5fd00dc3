package events

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// SignatureHeader carries `sha256=` and the HMAC of a delivery's body, in hexadecimal.
const SignatureHeader = "Ferry-Signature"

// The ledger has the number of the next event that each webhook is to get.
const cursorPrefix = "events/webhook/"

// A Webhook posts every event to one URL, in order and at least once.
type Webhook struct {
	url    *url.URL
	secret []byte
	client *http.Client

	next atomic.Int64 // the number of the first event that the receiver has not accepted
}

// NewWebhook returns a webhook that signs its deliveries, unless the secret is empty.
func NewWebhook(address string, secret []byte) (*Webhook, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("a webhook's URL must begin with http:// or https:// and a host, as https://example.com/ferry does")
	}
	// A client that followed a redirect would turn the POST into a GET, and lose the events.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Webhook{url: parsed, secret: secret, client: &http.Client{Timeout: deliveryTimeout, CheckRedirect: stay}}, nil
}

// name tells webhooks apart in logs and in the ledger. It leaves out the URL's path, which often is a secret.
func (w *Webhook) name() string {
	digest := sha256.Sum256([]byte(w.url.String()))
	return fmt.Sprintf("%s#%x", w.url.Host, digest[:4])
}

// Backlog is how many of the log's events the slowest webhook has yet to accept.
func (l *Log) Backlog(webhooks []*Webhook) (most int64) {
	now, _ := l.head()
	for _, w := range webhooks {
		most = max(most, now.Next-w.next.Load())
	}
	return most
}

// deliver posts the log's events until its term ends. A webhook that is new to the
// ledger begins with the events of this term.
func (w *Webhook) deliver(l *Log, all []*Webhook) {
	w.next.Store(l.opened)
	backoff := wait.Backoff{First: firstDeliveryRetry, Last: lastDeliveryRetry}
	step := func(l *Log) error { return w.resume(l, all) }
	for l.term.Err() == nil {
		err := step(l)
		if err == nil {
			step = w.deliverNext
			backoff.Reset()
			continue
		}
		if l.term.Err() == nil {
			slog.Warn("cannot deliver events to a webhook, and will try again", "webhook", w.name(), "error", err)
		}
		wait.For(l.term, backoff.Next())
	}
}

// resume finds out how far earlier leaders have come. A new URL takes over from those of its host that are no
// longer among all, as when a token in its path has been replaced.
func (w *Webhook) resume(l *Log, all []*Webhook) error {
	cursors, err := l.store.Documents(l.term, cursorPrefix+w.url.Host+"#")
	if err != nil {
		return err
	}
	saved, inherited := map[string]int64{}, l.opened
	var changes []ledger.Document
	for _, cursor := range cursors {
		next, err := strconv.ParseInt(string(cursor.Value), 10, 64)
		if err != nil {
			next = l.opened
		}
		if slices.ContainsFunc(all, func(other *Webhook) bool { return cursorPrefix+other.name() == cursor.Key }) {
			saved[cursor.Key] = next
		} else {
			inherited, changes = min(inherited, next), append(changes, ledger.Document{Key: cursor.Key})
		}
	}
	for _, other := range all { // in the same write, since the old cursors go
		key := cursorPrefix + other.name()
		if _, known := saved[key]; !known && other.url.Host == w.url.Host {
			saved[key], changes = inherited, append(changes, ledger.Document{Key: key, Value: strconv.AppendInt(nil, inherited, 10)})
		}
	}
	if err := l.store.PutAllDocuments(l.term, changes); err != nil {
		return err
	}
	return w.advance(l, min(saved[cursorPrefix+w.name()], l.opened))
}

// deliverNext waits for events, and posts them.
func (w *Webhook) deliverNext(l *Log) error {
	if now, advanced := l.head(); w.next.Load() >= now.Next {
		return l.await(l.term, advanced)
	}
	page, next, err := l.read(l.term, w.next.Load(), maxDelivery)
	if err != nil {
		return err
	}
	if err := w.post(l.term, page); err != nil {
		return err
	}
	defer wait.For(l.term, deliveryInterval)
	return w.advance(l, next)
}

func (w *Webhook) advance(l *Log, next int64) error {
	w.next.Store(next)
	return l.store.PutDocument(l.term, cursorPrefix+w.name(), strconv.AppendInt(nil, next, 10))
}

func (w *Webhook) post(ctx context.Context, page *ferryv1.ListEventsResponse) error {
	body, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(page)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if len(w.secret) > 0 {
		signer := hmac.New(sha256.New, w.secret)
		signer.Write(body)
		request.Header.Set(SignatureHeader, fmt.Sprintf("sha256=%x", signer.Sum(nil)))
	}
	response, err := w.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // the wrapper quotes the whole URL
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxTextBytes) // so that the connection can be used again
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
	return nil
}
