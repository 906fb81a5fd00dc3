package events

import (
	"cmp"
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// The fields of requests that name what a command acts on, and those that tell nothing about it.
var (
	subjectFields = strings.Fields("name names vm host target targets drain move return_to also place rack racks")
	ignoredFields = strings.Fields("waited seed input claim record control_plane macs sequences")
)

// kinds gives the operator's word for each call of the API. A call that is not listed
// is recorded under its own name.
var kinds = map[string]string{
	"CreateVMs":      "vm.create",
	"AdoptDomains":   "vm.adopt",
	"StopVMs":        "vm.stop",
	"StartVMs":       "vm.start",
	"UseConsole":     "vm.console",
	"DeleteVMs":      "vm.delete",
	"DiscardCopy":    "vm.discard",
	"SetPolicy":      "vm.policy",
	"HoldVMs":        "vm.hold",
	"SetVirtualIPs":  "vm.virtual-ip",
	"RecoverVM":      "vm.recover",
	"Allow":          "domains.allow",
	"SetStorage":     "storage.set",
	"CreateNetwork":  "network.create",
	"DeleteNetwork":  "network.delete",
	"AddHost":        "host.add",
	"EvacuateHost":   "host.evacuate",
	"FenceHosts":     "host.fence",
	"LabelHosts":     "host.label",
	"RemoveHost":     "host.remove",
	"ReaddressHost":  "host.readdress",
	"Undrain":        "maintenance.undrain",
	"AuditRoutes":    "routes.audit",
	"SubmitRollout":  "rollout.order",
	"SteerRollout":   "rollout.steer",
	"RestoreRollout": "rollout.restore",
	"ClaimRack":      "rollout.claim",
	"ReleaseRack":    "rollout.release",
}

func (c Command) kind() string {
	switch request := c.Request.(type) {
	case *ferryv1.MarkHostsRequest:
		return kindOfMark(request)
	case *ferryv1.SubmitJobRequest:
		return kindOfOrder(request.Order)
	case *ferryv1.DeleteVMsRequest:
		if request.Release {
			return "vm.release"
		}
	case *ferryv1.HoldVMsRequest:
		if request.Lift {
			return "vm.unhold"
		}
	case *ferryv1.SteerJobRequest:
		return kindOfSteering(request)
	}
	return cmp.Or(kinds[c.Method], c.Method)
}

func kindOfMark(request *ferryv1.MarkHostsRequest) string {
	switch {
	case request.GetDown():
		return "host.down"
	case request.GetCordoned():
		return "host.cordon"
	case request.Cordoned != nil:
		return "host.uncordon"
	}
	return "host.up"
}

func kindOfOrder(order *ferryv1.Order) string {
	switch {
	case order.GetDrain() != "":
		return "maintenance.drain"
	case order.GetReturnTo() != "":
		return "maintenance.return"
	}
	return "vm.move"
}

func kindOfSteering(request *ferryv1.SteerJobRequest) string {
	switch {
	case request.Cancel:
		return "job.cancel"
	case request.GetPaused():
		return "job.pause"
	case request.Paused != nil:
		return "job.resume"
	case request.Deadline != nil:
		return "job.extend"
	}
	return "job.cap"
}
