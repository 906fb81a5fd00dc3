package settings

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
)

// No host is told of what domains may use. Each reads the list whenever it checks a domain.

// ListAllowed lists what the fleet lets arriving domains use.
func (e *Editor) ListAllowed(ctx context.Context, _ *ferryv1.ListAllowedRequest) (*ferryv1.ListAllowedResponse, error) {
	entries, err := e.Ledger.Allowed(ctx)
	return &ferryv1.ListAllowedResponse{Entries: entries}, err
}

// Allow changes that list. It returns once this controller's disk has the change too.
func (e *Editor) Allow(ctx context.Context, req *ferryv1.AllowRequest) (*ferryv1.AllowResponse, error) {
	ctx = e.Detach(ctx)
	list, err := e.Ledger.UpdateAllowed(ctx, func(list *ledger.Allowed) error {
		edited, err := mayuse.Edit(list.Entries, req.Add, req.Remove)
		if err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		if !slices.Equal(edited, list.Entries) {
			list.Entries, list.Serial = edited, max(list.Serial+1, time.Now().UnixMicro())
		}
		return nil
	})
	if err == nil {
		_, err = e.Backup.Update(ctx, (*recovery.State).Raise)
	}
	if errors.Is(err, ledger.ErrUnavailable) {
		e.Resign() // or the write could land after a later command's
	}
	return &ferryv1.AllowResponse{Entries: list.Entries}, err
}
