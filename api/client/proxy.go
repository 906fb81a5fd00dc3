package client

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Proxy passes GET requests on to the leader, as this client. They fetch the web
// page, and make those calls of the API that change nothing.
func (c *Client) Proxy() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			http.Error(w, "this proxy only reads; use the ferry command to change anything", http.StatusMethodNotAllowed)
			return
		}
		var response *http.Response
		var body []byte
		err := c.atLeader(r.Context(), func(ctx context.Context, _ func(*ferryv1.Job)) (err error) {
			response, body, err = c.get(ctx, r.URL.RequestURI())
			return err
		})
		if err != nil {
			connect.NewErrorWriter().Write(w, r, err)
			return
		}
		maps.Copy(w.Header(), response.Header)
		w.WriteHeader(response.StatusCode)
		w.Write(body)
	})
}

func (c *Client) get(ctx context.Context, path string) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, daemon.URL(c.config.Controllers[0], fleet.ControllerPort)+path, nil)
	if err != nil {
		return nil, nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusServiceUnavailable {
		return nil, nil, errors.New("the controller no longer leads")
	}
	body, err := io.ReadAll(response.Body)
	return response, body, err
}
