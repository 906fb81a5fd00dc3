package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file ends a rollout, and accounts for everything old that is left.

func (s *State) whyWindingDown() string {
	if s.Stage == ferryv1.RolloutCancelling {
		return "the rollout was cancelled"
	}
	return "the rollout's deadline has passed"
}

func (s *State) endIfSettled() {
	isUnsettled := func(rack *ferryv1.RolloutRack) bool {
		return s.view.isLive(rack.Job) || s.view.isLive(rack.Preparation) || rack.Stage != ferryv1.RackFailed && s.mustReopen(rack) ||
			rack.Stage == ferryv1.RackWaiting && !s.isWindingDown()
	}
	if len(s.inProgress()) > 0 || slices.ContainsFunc(s.Racks, isUnsettled) {
		return
	}
	for _, rack := range s.RacksIn(ferryv1.RackFailed) {
		if rack.ClaimForgotten && !s.isWindingDown() {
			s.stop("only an operator can tell whether the command has run for " + rack.Name)
			return
		}
	}
	for _, rack := range s.RacksIn(ferryv1.RackWaiting) {
		s.enter(rack, ferryv1.RackLeftOut, cmp.Or(rack.Reason, s.whyWindingDown()))
	}
	s.takeCensus()
	s.Ended, s.Estimate = timestamppb.New(s.now), nil
	switch {
	case s.Stage == ferryv1.RolloutCancelling:
		s.Stage = ferryv1.Cancelled
	case len(s.Leftovers) > 0:
		s.Stage, s.Reason = ferryv1.Partial, ""
	default:
		s.Stage, s.Reason = ferryv1.RolloutDone, ""
	}
}

// takeBackEnd lets a rollout go on that has ended only for want of a rack's late word. It leaves one
// alone whose end an operator has been shown, and may have acted on.
func (s *State) takeBackEnd(rack *ferryv1.RolloutRack) {
	if s.Stage == ferryv1.Partial && rack.ClaimLapsed && !s.Acknowledged && !s.isWindingDown() {
		s.Stage, s.Ended, s.Leftovers, s.Kernels, s.Qemus = ferryv1.Running, nil, nil, nil, nil
	}
}

// takeCensus goes by what the hosts say that they run, and not by what was done to them.
func (s *State) takeCensus() {
	s.Kernels, s.Qemus = map[string]int32{}, map[string]int32{}
	listed, covered := map[string]int{}, map[string]bool{}
	leave := func(kind, name, reason string) {
		if listed[kind]++; listed[kind] <= maxLeftovers {
			s.Leftovers = append(s.Leftovers, &ferryv1.Leftover{Kind: kind, Name: name, Reason: reason})
		}
	}
	replaced := s.replacedSoftware()
	for _, rack := range s.Racks {
		if held, _ := s.holdOn(rack); rack.Stage != ferryv1.RackDone && held {
			leave("rack", rack.Name, rack.Reason+"; it stays closed until ferry undrain "+rack.Name)
		} else if rack.Stage != ferryv1.RackDone {
			leave("rack", rack.Name, rack.Reason)
		} else if s.mayOnlyHaveCrashed(rack) {
			leave("rack", rack.Name, "has rebooted, and the store has forgotten whether its command did that; if not, order a rollout of "+rack.Name)
		}
		for _, before := range rack.Hosts {
			h := s.view.host(before.Name)
			if h == nil {
				continue
			}
			if covered[h.Name] = true; h.answers() && h.Kernel != "" {
				s.Kernels[h.Kernel]++
			}
			switch {
			case rack.Stage != ferryv1.RackDone:
			case before.LeftOut != "":
				leave("host", h.Name, before.LeftOut+", and has been cordoned")
			case h.Boot == 0 && h.answers():
				leave("host", h.Name, "has an agent that is too old to say whether it has rebooted, or which QEMU its VMs run")
			case s.Reboots && h.Boot != 0 && !s.hasRebooted(rack, before):
				leave("host", h.Name, "has not rebooted")
			case replaced[h.Software] && h.Software == before.Software:
				leave("host", h.Name, fmt.Sprintf("still has the kernel (%s) and the QEMU that other hosts have given up", h.Kernel))
			}
		}
	}
	for _, rack := range s.RacksIn(ferryv1.RackDone) {
		for _, h := range s.view.hostsOf(rack.Name) {
			if !covered[h.Name] {
				leave("host", h.Name, "joined "+rack.Name+" after that rack's turn")
			}
		}
	}
	for i := range s.view.Hosts {
		h := &s.view.Hosts[i]
		isMeant := s.Order.All && h.Memory > 0 || slices.Contains(s.Order.Racks, h.Rack)
		if s.isStriped() && isMeant && !covered[h.Name] && !isExcluded(h, s.Order) {
			leave("host", h.Name, "joined the fleet after the rollout was ordered")
		}
	}
	for _, guest := range s.view.Guests() {
		if !covered[guest.Host] {
			continue
		}
		if s.Qemus[guest.QEMU]++; guest.Replaced {
			leave("vm", guest.Name, fmt.Sprintf("runs QEMU %s, which has since been replaced on %s", guest.QEMU, guest.Host))
		}
	}
}

// replacedSoftware has the software that some host ran before its maintenance, and no longer does.
func (s *State) replacedSoftware() map[uint32]bool {
	replaced := map[uint32]bool{}
	for _, rack := range s.RacksIn(ferryv1.RackDone) {
		for _, before := range s.expected(rack) {
			if differs(before.Software, s.view.host(before.Name).Software) {
				replaced[before.Software] = true
			}
		}
	}
	return replaced
}
