package controller

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

// A door is the API of a controller that stands by: what gets in is told to ask
// the leader.
type door struct {
	*testing.T
	url       string
	authority *pki.Authority
}

func newDoor(t *testing.T) door {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	d := door{t, "https://" + listener.Addr().String(), authority}
	go daemon.Serve(t.Context(), listener, d.identity(pki.Controller), new(Controller).Handler())
	return d
}

func (d door) identity(role pki.Role) *pki.Identity {
	id, err := d.authority.Identity(role, "mallory")
	if err != nil {
		d.Fatal(err)
	}
	return id
}

// admits reports whether a call got past the checks of who is calling.
func (d door) admits(client *http.Client, method, path, body string, header ...string) bool {
	request, _ := http.NewRequest(method, d.url+path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	wasUnread := response.StatusCode == http.StatusBadRequest && strings.Contains(string(answer), "unknown field")
	return response.StatusCode != http.StatusForbidden && response.StatusCode != http.StatusMethodNotAllowed && !wasUnread
}

const api = "/ferry.v1.FerryService/"

func TestEachRoleGetsOnlyItsOwnCalls(t *testing.T) {
	reads := strings.Fields("GetLeader ListEvents ListVMs ListNetworks ListAllowed GetStorage ListVMHolds ListMoves ListHosts CheckPowerOff ListLagging ListMaintenances WatchJob GetJob ListJobs GetRollout ListRollouts")
	d, calls := newDoor(t), ferryv1.File_api_ferry_v1_service_proto.Services().Get(0).Methods()
	for _, role := range pki.Roles {
		client := daemon.Client(d.identity(role), pki.Controller, "")
		person := role == pki.Viewer || role == pki.Operator
		for i := range calls.Len() {
			call := string(calls.Get(i).Name())
			if got, want := d.admits(client, "POST", api+call, "{}"), role == pki.Operator || person && slices.Contains(reads, call); got != want {
				t.Errorf("%s calls %s: admitted is %v", role, call, got)
			}
		}
		if d.admits(client, "POST", api+"SubmitJob", `{"order": {"drain": "r0", "dry_run": true}}`) != person || d.admits(client, "GET", "/", "") != person {
			t.Errorf("a dry run and the page are for people, and %s is treated otherwise", role)
		}
	}
}

func TestBreakingIn(t *testing.T) {
	const drain = `{"order": {"drain": "r0"}}`
	d := newDoor(t)
	showing := func(id *pki.Identity) *http.Client {
		config := &tls.Config{InsecureSkipVerify: true}
		if id != nil {
			config.GetClientCertificate = id.ClientTLS(pki.Controller, "").GetClientCertificate
		}
		return &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	}
	operator := showing(d.identity(pki.Operator))
	if !d.admits(operator, "POST", api+"SubmitJob", drain) {
		t.Fatal("an operator is kept out, so the rest would prove nothing")
	}
	for attempt, admitted := range map[string]bool{
		"no certificate":                       d.admits(showing(nil), "POST", api+"SubmitJob", drain),
		"an operator of another cluster":       d.admits(showing(newDoor(t).identity(pki.Operator)), "POST", api+"SubmitJob", drain),
		"a viewer who says dry_run elsewhere":  d.admits(showing(d.identity(pki.Viewer)), "POST", api+"SteerJob", `{"cancel": true, "order": {"dry_run": true}}`),
		"a viewer who cancels a job":           d.admits(showing(d.identity(pki.Viewer)), "POST", api+"SteerJob", `{"cancel": true}`),
		"a web site, in an operator's browser": d.admits(operator, "POST", api+"SubmitJob", drain, "Sec-Fetch-Site", "cross-site"),
		"a link, in an operator's browser":     d.admits(operator, "GET", api+"SubmitJob?encoding=json&message={}", ""),
	} {
		if admitted {
			t.Errorf("%s got in", attempt)
		}
	}
}
