package once

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func request(sent ferryv1.Moment, call string, try int) connect.AnyRequest {
	r := connect.NewRequest(&ferryv1.DeleteVMsRequest{})
	sent.AddTo(r.Header())
	ferryv1.Try{Call: call, Number: try}.AddTo(r.Header())
	return r
}

func (g *Gate) acts(t *testing.T, r connect.AnyRequest) (acted bool) {
	g.Pass(t.Context(), r, func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		acted = true
		return connect.NewResponse(&ferryv1.DeleteVMsResponse{}), nil
	})
	return acted
}

func TestACallActsOnceAndEveryLaterTryGetsItsAnswer(t *testing.T) {
	g := New()
	if !g.acts(t, request(g.Now(), "a", 2)) || g.acts(t, request(g.Now(), "a", 1)) {
		t.Error("of two tries, only the later is to act")
	}
	if answer, err := g.Pass(t.Context(), request(g.Now(), "a", 3), nil); answer == nil || err != nil {
		t.Errorf("a try after a success gets %v, %v", answer, err)
	}
}

func TestATryEndsAnEarlierOneBeforeItActs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New()
		var order []string
		go g.Pass(t.Context(), request(g.Now(), "a", 1), func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			<-ctx.Done()
			time.Sleep(time.Second)
			order = append(order, "first")
			return nil, ctx.Err()
		})
		synctest.Wait()
		if g.acts(t, request(g.Now(), "a", 2)) {
			order = append(order, "second")
		}
		if !slices.Equal(order, []string{"first", "second"}) {
			t.Errorf("the tries have ended as %q", order)
		}
	})
}

func TestOnlyARequestThatIsOvertakenOrForAnotherTermIsTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New()
		sent := g.Now()
		time.Sleep(time.Second)
		if g.acts(t, request(New().Now(), "a", 1)) {
			t.Error("a request for another term has acted")
		}
		if !g.acts(t, request(sent, "b", 1)) {
			t.Error("a request that was only slow is turned away")
		}
		if g.acts(t, request(sent, "c", 1)) {
			t.Error("an overtaken request has acted")
		}
		if !g.acts(t, request(sent, "c", 5)) {
			t.Error("a caller on a slow link is starved")
		}
	})
}
