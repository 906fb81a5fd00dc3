package agent

import (
	"context"
	"log/slog"

	"github.com/tallowmere/ferry/internal/network/autoconf"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// configureGuests answers the guests' DHCP and sends them router advertisements, until ctx ends.
// It needs nothing beyond this host, whose keepers have each VM's NIC.
func configureGuests(ctx context.Context, kernel *forwarder.Forwarder, log *slog.Logger) {
	go func() {
		if err := kernel.AnswerRequests(ctx, autoconf.Answer); err != nil {
			log.Error("guests' DHCP is no longer answered; restart the agent", "error", err)
		}
	}()
	for {
		kernel.TellGuests(autoconf.RouterAdvertisement)
		if !wait.For(ctx, autoconf.AdvertiseEvery) {
			return
		}
	}
}
