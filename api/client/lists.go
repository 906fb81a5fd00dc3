package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// pageSize keeps an answer to a megabyte or two. It is a guess.
const pageSize = 10000

// ListVMs returns the whole list, which it reads in pages. If the request sets PageSize, ListVMs
// returns only one page.
func (c *Client) ListVMs(ctx context.Context, req *ferryv1.ListVMsRequest) (*ferryv1.ListVMsResponse, error) {
	if req.PageSize > 0 {
		return c.FerryServiceClient.ListVMs(ctx, req)
	}
	req = proto.CloneOf(req)
	req.PageSize = pageSize
	vms, err := allPages(&req.PageToken, func() ([]*ferryv1.VM, string, error) {
		page, err := c.FerryServiceClient.ListVMs(ctx, req)
		return page.GetVms(), page.GetNextPageToken(), err
	})
	return &ferryv1.ListVMsResponse{Vms: vms}, err
}

// ListHosts reads in pages as ListVMs does.
func (c *Client) ListHosts(ctx context.Context, req *ferryv1.ListHostsRequest) (*ferryv1.ListHostsResponse, error) {
	if req.PageSize > 0 {
		return c.FerryServiceClient.ListHosts(ctx, req)
	}
	req = proto.CloneOf(req)
	req.PageSize = pageSize
	hosts, err := allPages(&req.PageToken, func() ([]*ferryv1.Host, string, error) {
		page, err := c.FerryServiceClient.ListHosts(ctx, req)
		return page.GetHosts(), page.GetNextPageToken(), err
	})
	return &ferryv1.ListHostsResponse{Hosts: hosts}, err
}

// allPages calls read with each token in turn. It returns nothing if any page fails.
func allPages[T any](token *string, read func() (page []T, next string, err error)) (all []T, err error) {
	for more := true; more; more = *token != "" {
		var page []T
		if page, *token, err = read(); err != nil {
			return nil, err
		}
		all = append(all, page...)
	}
	return all, nil
}
