package ledger

import (
	"bytes"
	"compress/flate"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// A backup encrypts domains' definitions, which hold passwords, UEFI variables and TPM states. Each
// file has its own key, which is sealed for the cluster's authority and for the store's members. Those
// can read the store itself.

// ErrSealed means that none of the given keys opens a backup's definitions.
var ErrSealed = errors.New("its definitions of domains are encrypted, and no key here opens them")

// A backup waits memberKeyTimeout for a member's certificate, and a continuous one asks again after
// memberKeyInterval. Both are guesses.
const (
	memberKeyTimeout  = 2 * time.Second
	memberKeyInterval = 10 * time.Second
)

// A backupKey encrypts the definitions in one file.
type backupKey struct {
	cipher.AEAD
	seals   []byte
	members []*x509.Certificate // those for which it is sealed
}

func (c *Client) newBackupKey(members []*x509.Certificate) (key backupKey, err error) {
	secret := make([]byte, pki.SecretBytes)
	rand.Read(secret)
	key.members = members
	if key.seals, err = c.id.Seal(secret, key.members); err == nil {
		key.AEAD, err = newCipher(secret)
	}
	return key, err
}

func newCipher(secret []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// membersCertificates returns the certificate of each member that answers.
func (c *Client) membersCertificates(ctx context.Context) []*x509.Certificate {
	ctx, cancel := context.WithTimeout(ctx, memberKeyTimeout)
	defer cancel()
	client := daemon.ClientVia(c.dial, c.id, pki.Store, "") // an open connection may be older than its member's key
	defer client.CloseIdleConnections()
	certs := make([]*x509.Certificate, len(c.addrs))
	var calls sync.WaitGroup
	for i, addr := range c.addrs {
		calls.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodHead, daemon.URL(addr, fleet.StorePort), nil) // which is a valid URL
			if answer, err := client.Do(request); err == nil {
				certs[i] = answer.TLS.PeerCertificates[0]
				answer.Body.Close()
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(certs, func(cert *x509.Certificate) bool { return cert == nil })
}

// awaitNextFile returns the members' certificates once one of them is not among those for which the
// key is sealed, or full has been closed. It returns none if ctx ends first.
func (c *Client) awaitNextFile(ctx context.Context, key backupKey, full <-chan struct{}) []*x509.Certificate {
	isNew := func(cert *x509.Certificate) bool { return !slices.ContainsFunc(key.members, cert.Equal) }
	for isFull := false; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-full:
			isFull = true
		case <-time.After(memberKeyInterval):
		}
		if members := c.membersCertificates(ctx); ctx.Err() == nil && (isFull || slices.ContainsFunc(members, isNew)) {
			return members
		}
	}
}

func isSecret(r *ledgerv1.Record) bool {
	return len(r.Value) > 0 && strings.HasPrefix(r.Key, ledgerv1.DocumentPrefix+ledgerv1.DefinitionPrefix)
}

// encrypt replaces each secret record in the list by a compressed and encrypted copy.
func (k backupKey) encrypt(records []*ledgerv1.Record) error {
	if !slices.ContainsFunc(records, isSecret) {
		return nil
	}
	zip, _ := flate.NewWriter(nil, flate.BestSpeed) // which is a valid level
	for i, r := range records {
		if !isSecret(r) {
			continue
		}
		var packed bytes.Buffer
		zip.Reset(&packed)
		_, err := zip.Write(r.Value)
		if err := errors.Join(err, zip.Close()); err != nil {
			return err
		}
		records[i] = proto.CloneOf(r)
		records[i].Value = k.Seal(nil, nil, packed.Bytes(), []byte(r.Key))
	}
	return nil
}

// decrypt undoes encrypt.
func decrypt(records []*ledgerv1.Record, secret []byte) error {
	key, err := newCipher(secret)
	if err != nil {
		return err
	}
	for _, r := range records {
		if !isSecret(r) {
			continue
		}
		packed, err := key.Open(nil, nil, r.Value, []byte(r.Key))
		if err == nil {
			r.Value, err = io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", r.Key, err)
		}
	}
	return nil
}
