package daemon

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// serve runs a host's server that only controllers may call. It greets them, and
// at /stream never finishes.
func serve(t *testing.T, id *pki.Identity) (url string) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go Serve(t.Context(), listener, id, Only(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "hello, ", Caller(r.Context()))
		if r.URL.Path == "/stream" {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}), pki.Controller))
	return "https://" + listener.Addr().String()
}

func call(client *http.Client, url, protocol string) string {
	req := must.Get(http.NewRequest(http.MethodGet, url, nil))
	if protocol != "" {
		req.Header.Set(protocolHeader, protocol)
		client = &http.Client{Transport: client.Transport.(versioned).Transport}
	}
	resp, err := client.Do(req)
	if err != nil {
		return "no answer: " + err.Error()
	}
	defer resp.Body.Close()
	return string(must.Get(io.ReadAll(resp.Body)))
}

func TestBreakingIn(t *testing.T) {
	ours, theirs := must.Get(pki.NewAuthority()), must.Get(pki.NewAuthority())
	server := must.Get(ours.Identity(pki.Host, "r0h0"))
	controller := must.Get(ours.Identity(pki.Controller, "c0"))
	url := serve(t, server)
	server.Distrust(pki.Revocations{"controller stolen": 1})
	wary := must.Get(ours.Identity(pki.Controller, "c1"))
	wary.Distrust(pki.Revocations{"host r0h0": 1})

	forged := must.Get(theirs.Identity(pki.Controller, "c0")).ClientTLS(pki.Host, "")
	forged.InsecureSkipVerify = true
	tests := []struct {
		name                string
		client              *http.Client
		url, protocol, want string
	}{
		{name: "a controller", client: Client(controller, pki.Host, "r0h0"), want: "hello, controller c0"},
		{name: "no certificate", client: ClientTLS(nil, &tls.Config{InsecureSkipVerify: true}), want: "no answer"},
		{name: "another cluster's certificate", client: ClientTLS(nil, forged), want: "no answer"},
		{name: "the wrong role", client: Client(must.Get(ours.Identity(pki.Host, "r0h1")), pki.Host, ""), want: "host r0h1 may not"},
		{name: "a revoked caller", client: Client(must.Get(ours.Identity(pki.Controller, "stolen")), pki.Host, ""), want: "has been revoked"},
		{name: "a revoked server", client: Client(wary, pki.Host, ""), want: "host r0h0 has been revoked"},
		{name: "a host that poses as another", client: Client(controller, pki.Host, "r0h1"), want: "wanted host r0h1, but host r0h0 answered"},
		{name: "a host that poses as the store", client: Client(controller, pki.Store, ""), want: "not store.ferry"},
		{name: "a server of another cluster", client: Client(controller, pki.Host, ""), url: serve(t, must.Get(theirs.Identity(pki.Host, "r0h0"))), want: "unknown authority"},
		{name: "another protocol", client: Client(controller, pki.Host, ""), protocol: "99", want: "the caller speaks protocol 99 and this node speaks " + Protocol},
	}
	for _, test := range tests {
		if got := call(test.client, cmp.Or(test.url, url), test.protocol); !strings.Contains(got, test.want) {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}

func TestRevokingEndsAStream(t *testing.T) {
	authority := must.Get(pki.NewAuthority())
	server := must.Get(authority.Identity(pki.Host, "r0h0"))
	resp := must.Get(Client(must.Get(authority.Identity(pki.Controller, "c0")), pki.Host, "").Get(serve(t, server) + "/stream"))
	defer resp.Body.Close()
	server.Distrust(pki.Revocations{"controller c0": 1})
	if _, err := io.ReadAll(resp.Body); err == nil {
		t.Error("the stream ended as if all were well")
	}
}

func TestAClientHangsUpOnARevokedServer(t *testing.T) {
	authority := must.Get(pki.NewAuthority())
	controller := must.Get(authority.Identity(pki.Controller, "c0"))
	resp := must.Get(Client(controller, pki.Host, "").Get(serve(t, must.Get(authority.Identity(pki.Host, "r0h0"))) + "/stream"))
	defer resp.Body.Close()
	controller.Distrust(pki.Revocations{"host r0h0": 1})
	if _, err := io.ReadAll(resp.Body); err == nil {
		t.Error("the stream ended as if all were well")
	}
}

func TestApplyFile(t *testing.T) {
	tests := []struct{ name, file, args, want string }{
		{"the file sets a flag", "name: a\nstore: [10.0.0.1, 10.0.0.2]", "", "a 10.0.0.1,10.0.0.2"},
		{"a flag overrides the file, list and all", "name: a\nstore: [10.0.0.1, 10.0.0.2]", "--name b --store 10.0.0.3", "b 10.0.0.3"},
		{"a mistyped key", "name: a\nstor: 10.0.0.1", "", `line 2: "stor" is not a setting`},
		{"a port where none belongs", "store: 10.0.0.1:7403", "", "with no port"},
		{"a nested value", "name: {a: b}", "", "line 1: name takes a single value"},
	}
	for _, test := range tests {
		var config Config
		flags := pflag.NewFlagSet("", pflag.PanicOnError)
		config.AddFlags(flags)
		flags.Parse(strings.Fields(test.args))
		err := ApplyFile(flags, []byte(test.file))
		got := fmt.Sprint(config.Name, " ", Addrs(config.Store))
		if err != nil && !strings.Contains(err.Error(), test.want) || err == nil && got != test.want {
			t.Errorf("%s: got %q, %v; want %q", test.name, got, err, test.want)
		}
	}
}

func FuzzParseShared(f *testing.F) {
	f.Add([]byte("addr: 10.0.0.1\ndata: /d\ncerts: /c\nstore: [10.0.0.1]\nrack: r0\n"))
	f.Fuzz(func(t *testing.T, file []byte) {
		if config, err := ParseShared(file); err == nil && len(config.Store) == 0 {
			t.Error("accepted a file that names no store")
		}
	})
}

func TestAHostCannotHoldConnectionsWithoutEnd(t *testing.T) {
	authority := must.Get(pki.NewAuthority())
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go Serve(t.Context(), listener, must.Get(authority.Identity(pki.Store, "s0")), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	host := must.Get(authority.Identity(pki.Host, "r0h0"))
	var streams []io.ReadCloser
	for range 100 {
		stream := must.Get(Client(host, pki.Store, "").Get("https://" + listener.Addr().String())).Body
		defer stream.Close()
		streams = append(streams, stream)
	}
	timeout := time.AfterFunc(time.Minute, func() { streams[0].Close() })
	if _, _ = io.ReadAll(streams[0]); !timeout.Stop() {
		t.Error("the oldest of 100 connections is still open")
	}
}
