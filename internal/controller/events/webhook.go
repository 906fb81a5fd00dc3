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
	"strconv"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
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
func (w *Webhook) deliver(l *Log) {
	w.next.Store(l.opened)
	backoff := wait.Backoff{First: firstDeliveryRetry, Last: lastDeliveryRetry}
	step := w.resume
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

// resume finds out how far earlier leaders have come.
func (w *Webhook) resume(l *Log) error {
	saved, err := l.store.Document(l.term, cursorPrefix+w.name())
	if err != nil {
		return err
	}
	next, err := strconv.ParseInt(string(saved), 10, 64)
	if err != nil {
		next = l.opened
	}
	return w.advance(l, min(next, l.opened))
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
