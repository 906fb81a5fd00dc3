package enroll

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll/enrollv1"
)

// An invitation is the ledger's record of a token.
type invitation struct {
	Role    pki.Role  `json:"role"`
	Name    string    `json:"name,omitzero"`
	Expires time.Time `json:"expires"`
	UsedBy  []byte    `json:"used_by,omitzero"` // a public key; only if it has a Name

	// These say how things stood when the token was made. The token ends once one has changed.
	Maker           string `json:"maker,omitzero"`            // an operator
	MakerGeneration int    `json:"maker_generation,omitzero"` // of that operator's certificate
	Generation      int    `json:"generation,omitzero"`       // see generationIn
	Incarnation     string `json:"incarnation,omitzero"`      // the store's; only if it has a Name

	// Seal takes the authority's key to make. So a rotation ends every token, and nobody can
	// write one into the store, or alter one there, behind the controllers' backs.
	Seal []byte `json:"seal,omitzero"`
}

func invitationKey(secret string) string {
	return fmt.Sprintf("%s%x", invitationPrefix, sha256.Sum256([]byte(secret)))
}

// generationIn changes when somebody whom the token admits is revoked. For a token
// without a name that is any host, since every host may have seen such a token.
func (i invitation) generationIn(revoked pki.Revocations) int {
	if i.Name == "" {
		return revoked.Count(pki.Host)
	}
	return revoked.Generation(pki.Peer{Role: i.Role, Name: i.Name})
}

// sealFor ties the invitation to an authority and to one secret.
func (i invitation) sealFor(authority *pki.Authority, secret string) []byte {
	i.Seal = nil
	text, _ := json.Marshal(i)
	mac := hmac.New(sha256.New, authority.Marshal())
	mac.Write(text)
	mac.Write([]byte(secret))
	return mac.Sum(nil)
}

func (s Server) seal(i invitation, secret string) ([]byte, error) {
	i.Seal = i.sealFor(s.Authority, secret)
	return json.Marshal(i)
}

// putInvitation records a token that the caller has made.
func (s Server) putInvitation(ctx context.Context, secret string, i invitation) error {
	revoked, err := s.Ledger.Revocations(ctx)
	if err != nil {
		return err
	}
	maker := daemon.CallerGrant(ctx)
	i.Maker, i.MakerGeneration, i.Generation = maker.Name, maker.Generation, i.generationIn(revoked)
	if i.Name != "" {
		if i.Incarnation, err = s.Ledger.Incarnation(ctx); err != nil {
			return err
		}
	}
	value, err := s.seal(i, secret)
	if err != nil {
		return err
	}
	return s.Ledger.PutDocument(ctx, invitationKey(secret), value)
}

func openInvitation(value []byte) (i invitation, err error) {
	if json.Unmarshal(value, &i) != nil || time.Now().After(i.Expires) {
		return i, denied("the token has expired, or was never made; get a new one with `ferry token`")
	}
	return i, nil
}

func (s Server) forgetExpired(ctx context.Context) error {
	documents, err := s.Ledger.Documents(ctx, invitationPrefix)
	for _, document := range documents {
		if _, expired := openInvitation(document.Value); expired != nil {
			err = errors.Join(err, s.Ledger.PutDocument(ctx, document.Key, nil))
		}
	}
	return err
}

// useInvitation returns the invitation of the request's token, and notes that a named one is used.
// The same key may use it again, since the answer to its first try may have been lost.
func (s Server) useInvitation(ctx context.Context, req *enrollv1.JoinRequest, revoked pki.Revocations) (i invitation, err error) {
	err = s.Ledger.UpdateDocument(ctx, invitationKey(req.Secret), func(value []byte) ([]byte, error) {
		if i, err = openInvitation(value); err != nil {
			return nil, err
		}
		if !hmac.Equal(i.Seal, i.sealFor(s.Authority, req.Secret)) {
			return nil, denied("the token is from before a rotation of the authority or an upgrade; get a new one with `ferry token`")
		}
		if err := i.checkRevocations(req.Name, revoked); err != nil || i.Name == "" {
			return value, err
		}
		// This is read after the document, so it is that document's incarnation or a later one.
		incarnation, err := s.Ledger.Incarnation(ctx)
		switch {
		case err != nil:
			return nil, err
		case i.Name != req.Name:
			return nil, denied("the token is for %s, not for %s", i.Name, req.Name)
		case i.UsedBy != nil && !bytes.Equal(i.UsedBy, req.PublicKey):
			return nil, denied("the token has been used; if not by you, `ferry revoke %s %s`", i.Role, i.Name)
		case i.UsedBy == nil && i.Incarnation != incarnation:
			return nil, denied("the store has been restarted or restored since the token was made, and cannot tell whether it has been used; get a new one with `ferry token`")
		}
		i.UsedBy = req.PublicKey
		return s.seal(i, req.Secret)
	})
	return i, err
}

// checkRevocations fails if a revocation has ended the token, or keeps it from admitting that name.
func (i invitation) checkRevocations(name string, revoked pki.Revocations) error {
	holder := pki.Peer{Role: i.Role, Name: name}
	switch {
	case revoked.Generation(pki.Peer{Role: pki.Operator, Name: i.Maker}) > i.MakerGeneration:
		return denied("the operator who made the token has been revoked; get a new one with `ferry token`")
	case i.Name != "" && i.generationIn(revoked) != i.Generation,
		i.Name == "" && revoked.Generation(holder) > 0:
		return denied("%s has been revoked; it needs a new token from `ferry token --role %s --name %s`", holder, holder.Role, holder.Name)
	case i.generationIn(revoked) != i.Generation:
		return denied("a host has been revoked since the token was made, and may know it; get a new one with `ferry token`")
	}
	return nil
}
