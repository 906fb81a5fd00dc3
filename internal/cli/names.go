package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

// nameKinds says what an argument or a flag may name.
type nameKinds int

const (
	noNames    nameKinds = 0
	placeNames nameKinds = 1 << iota // hosts and racks
	vmNames                          // and groups
	jobNames
)

// list asks the cluster for every such name. It serves only to help with
// typing, so an error just makes the list shorter.
func (kinds nameKinds) list(ctx context.Context, api *client.Client) (names []string) {
	if kinds&placeNames != 0 {
		hosts, _ := api.ListHosts(ctx, &ferryv1.ListHostsRequest{})
		for _, h := range hosts.GetHosts() {
			names = append(names, h.Name, h.Rack)
		}
	}
	if kinds&vmNames != 0 {
		vms, _ := api.ListVMs(ctx, &ferryv1.ListVMsRequest{})
		for _, vm := range vms.GetVms() {
			names = append(names, vm.Spec.GetName(), vm.Spec.GetGroup())
		}
	}
	if kinds&jobNames != 0 {
		jobs, _ := api.ListJobs(ctx, &ferryv1.ListJobsRequest{})
		for _, job := range jobs.GetJobs() {
			names = slices.Concat(names, []string{job.Order.GetId()}, job.Order.Places())
		}
		rollouts, _ := api.ListRollouts(ctx, &ferryv1.ListRolloutsRequest{})
		for _, rollout := range rollouts.GetRollouts() {
			names = append(names, rollout.Order.GetId())
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// complete is the shell's completion of such a name.
func (kinds nameKinds) complete(cmd *cobra.Command, _ []string, typed string) ([]string, cobra.ShellCompDirective) {
	config, err := findCluster(cmd)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	api, err := connectTo(config, completionTimeout)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer api.Close()
	names := kinds.list(cmd.Context(), api)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, typed) }), cobra.ShellCompDirectiveNoFileComp
}

// placeFlag adds a flag that names a host or a rack.
func placeFlag(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage)
	cmd.RegisterFlagCompletionFunc(name, placeNames.complete)
}

// suggest offers what the operator may have meant by each name that nothing has.
func suggest(cmd *cobra.Command, api *client.Client, kinds nameKinds, args []string) (hints string) {
	hint := func(kinds nameKinds, typed ...string) {
		names := kinds.list(cmd.Context(), api)
		for _, name := range typed {
			if nearest := show.Nearest(name, names); len(nearest) > 0 {
				hints += fmt.Sprintf("\n  did you mean %s?", strings.Join(nearest, " or "))
			}
		}
	}
	hint(kinds, args...)
	for _, name := range []string{"to", "at"} {
		if cmd.Flags().Changed(name) {
			hint(placeNames, cmd.Flag(name).Value.String())
		}
	}
	return hints
}
