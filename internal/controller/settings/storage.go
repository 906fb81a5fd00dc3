package settings

import (
	"context"
	"errors"
	"math"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// GetStorage says how fast moves may read the shared storage.
func (e *Editor) GetStorage(ctx context.Context, _ *ferryv1.GetStorageRequest) (*ferryv1.GetStorageResponse, error) {
	stored, err := e.Ledger.Storage(ctx)
	return &ferryv1.GetStorageResponse{Storage: e.describeStorage(stored)}, err
}

// SetStorage states what the storage can spare, for the moves under way too.
func (e *Editor) SetStorage(ctx context.Context, req *ferryv1.SetStorageRequest) (*ferryv1.SetStorageResponse, error) {
	if spare := req.GetSpare(); !(spare >= 0 && spare < math.MaxInt64) {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "the storage cannot spare %v bytes a second", spare)
	}
	e.changingStorage.Lock()
	defer e.changingStorage.Unlock()
	stated := ledger.Storage{Spare: (*fleet.Rate)(req.Spare)}
	err := e.Ledger.PutStorage(e.Detach(ctx), stated)
	if err == nil {
		e.Jobs.StateStorage(stated.Spare)
	} else if errors.Is(err, ledger.ErrUnavailable) {
		e.Resign() // the write may yet land, and the next leader goes by what has
	}
	return &ferryv1.SetStorageResponse{Storage: e.describeStorage(stated)}, err
}

func (e *Editor) describeStorage(s ledger.Storage) *ferryv1.Storage {
	return &ferryv1.Storage{Spare: (*float64)(s.Spare), Budget: float64(e.Jobs.StorageBudget())}
}
