package cli

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

var (
	apiCalls = flag.Int("api-calls", 3, "how many random requests each role makes of each of the API's calls")
	apiSeed  = flag.Uint64("api-seed", 1, "the seed of those requests")
)

var apiMethods = ferryv1.File_api_ferry_v1_service_proto.Services().Get(0).Methods()

// A rawCaller sends the leader any request, as no client would.
type rawCaller struct {
	http *http.Client
	url  string
}

func (r *rig) rawCaller(role pki.Role) rawCaller {
	leader := must.Get(client.ReadConfig(r.config)).Controllers[0]
	return rawCaller{daemon.Client(r.store.Identity(role, "mallory"), pki.Controller, ""), daemon.URL(leader, fleet.ControllerPort)}
}

func (c rawCaller) call(ctx context.Context, method protoreflect.MethodDescriptor, request proto.Message) (status int, answer string, err error) {
	url := fmt.Sprintf("%s/%s/%s", c.url, method.Parent().FullName(), method.Name())
	post := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(must.Get(proto.Marshal(request)))))
	post.Header.Set("Content-Type", "application/proto")
	response, err := c.http.Do(post)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

func oneOf[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

var neededFields = []protoreflect.Name{"order", "spec", "name", "names"}

// fill sets some of a message's fields, to values that the rig has and to extremes.
func fill(random *rand.Rand, m protoreflect.Message, share float64) {
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case random.Float64() > share && !slices.Contains(neededFields, field.Name()):
		case field.IsMap():
			m.Mutable(field).Map().Set(anyValue(random, field.MapKey(), nil).MapKey(), anyValue(random, field.MapValue(), nil))
		case field.IsList():
			list := m.Mutable(field).List()
			for range oneOf(random, 1, 1, 2, 5) {
				list.Append(anyValue(random, field, list.NewElement))
			}
		default:
			m.Set(field, anyValue(random, field, func() protoreflect.Value { return m.NewField(field) }))
		}
	}
}

func anyValue(random *rand.Rand, field protoreflect.FieldDescriptor, empty func() protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		value := empty()
		fill(random, value.Message(), oneOf(random, 0.15, 0.5))
		return value
	case protoreflect.StringKind:
		known := []string{"db-0", "db-1", "db", "r0", "r0h0", "r1h0", "acme", fmt.Sprint("new", random.IntN(9))}
		odd := []string{"", "../x", "\x00\x1b[2J", "10.0.0.9", "0.0.0.0/0", "100.64.0.0/31", "::/0", "fd00::/127", "ff:ff:ff:ff:ff:ff", "-1", strings.Repeat("x", 70_000)}
		return protoreflect.ValueOf(oneOf(random, oneOf(random, known, known, known, known, odd)...))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(make([]byte, oneOf(random, 1, 70_000)))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(random.IntN(4) > 0)
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(oneOf(random, 0.5, 1e9, -1, math.NaN(), math.Inf(1), math.MaxFloat64, math.SmallestNonzeroFloat64))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOf(oneOf[int32](random, 1, -1, 1500, math.MaxInt32, math.MinInt32))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(oneOf[int64](random, 1, -1, 16<<20, 16<<20, 1<<62, math.MaxInt64, math.MinInt64))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(oneOf[uint32](random, 1, 1<<24, math.MaxUint32))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOf(oneOf[uint64](random, 1, math.MaxUint64))
	}
	return field.Default()
}

func TestNoRequestStopsTheController(t *testing.T) {
	t.Parallel()
	r, random := newRig(t), rand.New(rand.NewPCG(*apiSeed, 0))
	callers := []rawCaller{r.rawCaller(pki.Viewer), r.rawCaller(pki.Operator)}
	for range *apiCalls {
		r.run("uncordon r0 r1") // the requests may have undone these, or may stand in their way
		r.run("vm create db --count 2 --memory 16MiB --tenant acme --at r0h0")
		for i := range apiMethods.Len() {
			for _, caller := range callers {
				method := apiMethods.Get(i)
				request := dynamicpb.NewMessage(method.Input())
				fill(random, request, oneOf(random, 0.15, 0.3, 0.8))
				ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond) // it may ask to wait
				if status, answer, err := caller.call(ctx, method, request); err != nil && ctx.Err() == nil || status == http.StatusInternalServerError {
					t.Errorf("%s %.300s: %.200s %v", method.Name(), fmt.Sprint(request), answer, err)
				}
				cancel()
			}
		}
	}
	r.afterLeaderRestarts()
	r.expect(0, "vm list")
	r.expect(0, "events")
}

// It runs by itself, so that only these requests could cost the leader its term.
func TestTheAPIRefusesARequestThatNoFleetNeeds(t *testing.T) {
	r := newRig(t)
	many := func(n int, text string) []string { return slices.Repeat([]string{text}, n) }
	for _, test := range []struct {
		role    pki.Role
		method  protoreflect.Name
		request proto.Message
		want    string
	}{
		{pki.Viewer, "ListVMs", &ferryv1.ListVMsRequest{Names: many(20_000, strings.Repeat("x", 60))}, "larger than"},
		{pki.Operator, "StopVMs", &ferryv1.StopVMsRequest{Names: many(140_000, "x")}, "at most"},
		{pki.Operator, "SubmitJob", &ferryv1.SubmitJobRequest{Order: &ferryv1.Order{DryRun: true, Move: many(140_000, "x")}}, "at most"},
		{pki.Operator, "SetVirtualIPs", &ferryv1.SetVirtualIPsRequest{Names: many(1, "x"), Revoke: many(5000, "100.64.0.9")}, "at most"},
	} {
		_, answer, err := r.rawCaller(test.role).call(t.Context(), apiMethods.ByName(test.method), test.request)
		if err != nil || !strings.Contains(answer, test.want) {
			t.Errorf("%s: %.200s %v", test.method, answer, err)
		}
	}
}

// An answer may list the whole fleet, and is held in memory until its caller has read it.
func TestAViewerHasFewAnswersMadeAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	viewer := r.rawCaller(pki.Viewer)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var calls sync.WaitGroup
	var refused atomic.Bool
	for range 100 {
		unending, _ := io.Pipe()
		context.AfterFunc(ctx, func() { unending.Close() })
		post := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, viewer.url+ferryv1.FerryServiceListVMsProcedure, unending))
		post.Header.Set("Content-Type", "application/proto")
		calls.Go(func() {
			if response, err := viewer.http.Do(post); err == nil {
				refused.CompareAndSwap(false, response.StatusCode == http.StatusServiceUnavailable)
				cancel()
				response.Body.Close()
			}
		})
	}
	calls.Wait()
	cancel()
	if !refused.Load() {
		t.Error("the controller serves a viewer 100 lists at once")
	}
}
