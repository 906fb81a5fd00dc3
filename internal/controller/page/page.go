// Package page is Ferry's web page: a rollout by waves, what is scheduled or held, the fleet by rack, a
// job as a timeline with its link use, one move's rounds and pause, what moves have cost a tenant, and
// the endpoints that lag.
//
// It is one HTML file that loads nothing from elsewhere. Served, it polls the
// public API, and only reads. Saved, it carries the API's answers inside it.
// Who may see it is the server's to decide.
package page

import (
	"bytes"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// jobsSaved matches how many the served page lists.
const jobsSaved = 100

//go:embed assets
var assets embed.FS

// Handler serves the page. The API must be served beside it.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", fmt.Sprintf(
			"default-src 'none'; connect-src 'self'; img-src data:; frame-ancestors 'none'; script-src %s; style-src %s", hash(script()), hash(style())))
		_ = write(w, nil) // the browser may have gone
	})
}

// saved is what a saved page reads in place of the API.
type saved struct {
	At      time.Time                  `json:"at"`
	Answers map[string]json.RawMessage `json:"answers"` // by method, and for GetJob its id
}

// Save writes the page as it is now, as a file that needs no server.
func Save(ctx context.Context, api ferryv1.FerryServiceClient, path string) error {
	hosts, err := api.ListHosts(ctx, &ferryv1.ListHostsRequest{})
	if err != nil {
		return err
	}
	lagging, err := api.ListLagging(ctx, &ferryv1.ListLaggingRequest{})
	if err != nil {
		return err
	}
	jobs, err := api.ListJobs(ctx, &ferryv1.ListJobsRequest{Limit: jobsSaved})
	if err != nil {
		return err
	}
	maintenances, err := api.ListMaintenances(ctx, &ferryv1.ListMaintenancesRequest{})
	if err != nil {
		return err
	}
	rollouts, err := api.ListRollouts(ctx, &ferryv1.ListRolloutsRequest{})
	if err != nil {
		return err
	}
	answers := map[string]proto.Message{"ListRollouts": rollouts, "ListMaintenances": maintenances, "ListHosts": hosts, "ListLagging": lagging, "ListJobs": jobs}
	for _, job := range jobs.Jobs {
		id := job.Order.GetId()
		answers["GetJob "+id], err = api.GetJob(ctx, &ferryv1.GetJobRequest{Id: id})
		if err != nil {
			return err
		}
	}

	s := &saved{At: time.Now(), Answers: map[string]json.RawMessage{}}
	for question, answer := range answers {
		s.Answers[question], err = protojson.Marshal(answer)
		if err != nil {
			return err
		}
	}
	var html bytes.Buffer
	if err := write(&html, s); err != nil {
		return err
	}
	return os.WriteFile(path, html.Bytes(), 0o644)
}

func write(w io.Writer, s *saved) error {
	return template.Must(template.ParseFS(assets, "assets/index.html")).Execute(w, struct {
		Style  template.CSS
		Script template.JS
		Saved  *saved
	}{template.CSS(style()), template.JS(script()), s})
}

func style() string { return join("page.css") }

// script is the files end to end, as one module. Each uses only those before it
// until main.js runs.
func script() string {
	return join("draw.js", "job.js", "move.js", "fleet.js", "status.js", "rollout.js", "tenant.js", "main.js")
}

func join(names ...string) (text string) {
	for _, name := range names {
		file, err := assets.ReadFile("assets/" + name)
		if err != nil {
			panic(err) // embedded
		}
		text += string(file)
	}
	return text
}

func hash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
