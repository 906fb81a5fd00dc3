package show

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/kballard/go-shellquote"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	partsNamed  = 4                // in one wave of a dry run
	usualReboot = 10 * time.Minute // with its command; a guess, for comparing orders
)

// rackMarks draws a rack in each stage.
var rackMarks = map[string]string{
	ferryv1.RackWaiting: "·", ferryv1.RackDraining: "░", ferryv1.RackSafe: "▒", ferryv1.RackRunning: "▒", ferryv1.RackReturning: "▓",
	ferryv1.RackDone: "█", ferryv1.RackFailed: "!", ferryv1.RackLeftOut: "x",
}

// Rollout says how far a rollout has come, and what it needs of an operator.
func Rollout(w io.Writer, r *ferryv1.Rollout) {
	switch r.Stage {
	case ferryv1.Refused:
		fmt.Fprintln(w, "refused: the rollout would not work, and nothing was changed")
		listBlockers(w, r.Blockers)
		otherOrder(w, r)
		return
	case ferryv1.Planned:
		rolloutPlan(w, r)
		return
	}
	fmt.Fprintf(w, "rollout %s is %s: %s\n", r.Order.Id, r.Stage, rolloutTally(r))
	for racks := range slices.Chunk(r.Racks, racksPerLine) {
		fmt.Fprintln(w, " ", strings.Join(each(racks, func(rack *ferryv1.RolloutRack) string { return rackMarks[rack.Stage] }), ""))
	}
	if r.Reason != "" {
		fmt.Fprintln(w, " ", r.Reason)
	}
	if r.NextWindow != nil {
		fmt.Fprintln(w, " ", awaitsWindow(r))
	}
	if r.Over() {
		rolloutProof(w, r)
		return
	}
	for _, rack := range r.Racks {
		if rack.Stage != ferryv1.RackDone && rack.Stage != ferryv1.RackWaiting || rack.Reason != "" {
			fmt.Fprintln(w, " ", rackNews(r, rack))
		}
		leftOutHosts(w, rack)
	}
	rolloutAdvice(w, r)
}

// awaitsWindow is empty unless only the time holds the rollout up.
func awaitsWindow(r *ferryv1.Rollout) string {
	if r.NextWindow == nil {
		return ""
	}
	return "it waits until " + Date(r.NextWindow)
}

func rolloutTally(r *ferryv1.Rollout) string {
	moves, vms := r.Moves()
	tally := fmt.Sprintf("%d of %s done, with %s for %s", len(r.RacksIn(ferryv1.RackDone)), countUnits(r, len(r.Racks)), Count(moves, "move"), Count(vms, "VM"))
	switch {
	case r.Over():
		return tally + ", in " + Time(r.Ended.AsTime().Sub(r.Started.AsTime())) + "; it ended at " + Date(r.Ended)
	case r.Stage == ferryv1.Running && len(r.RacksIn(ferryv1.RackDone)) > 0:
		return tally + "; about " + span(r.Estimate) + " to go"
	}
	return tally
}

// rackNews says what stage a rack is in.
func rackNews(r *ferryv1.Rollout, rack *ferryv1.RolloutRack) string {
	news := rack.Name + " " + cmp.Or(map[string]string{
		ferryv1.RackSafe: "is safe to power off", ferryv1.RackRunning: "has its command running", ferryv1.RackReturning: "waits for its hosts",
		ferryv1.RackFailed: "has FAILED, and stays closed", ferryv1.RackLeftOut: "is left out",
		ferryv1.RackReady: "is ready for its command, after which the rollout reopens it",
	}[r.ShownStage(rack)], "is "+rack.Stage)
	if rack.Stage == ferryv1.RackSafe && r.Order.Command == "" {
		news += "; afterwards, run: ferry undrain " + rack.Name
	}
	return strings.TrimSuffix(news+": "+rack.Reason, ": ")
}

func leftOutHosts(w io.Writer, rack *ferryv1.RolloutRack) {
	for _, h := range rack.Hosts {
		if h.LeftOut != "" {
			fmt.Fprintf(w, "  %s is left out: it %s\n", h.Name, h.LeftOut)
		}
	}
}

func restarts(w io.Writer, r *ferryv1.Rollout, verb string) {
	for _, rack := range r.Racks {
		if rack.Restarts > 0 {
			fmt.Fprintf(w, "  the drain of %s %s %s that cannot move live: %s\n", rack.Name, verb, Count(int(rack.Restarts), "VM"), strings.Join(rack.Restarted, " "))
		}
	}
}

func rolloutAdvice(w io.Writer, r *ferryv1.Rollout) {
	if failed := r.RacksIn(ferryv1.RackFailed); len(failed) > 0 {
		fmt.Fprintf(w, "  try: once nothing is at work on %s, ferry resume %s --retry to take it through again; or finish it by hand, and ferry undrain %[1]s\n", failed[0].Name, r.Order.Id)
	}
	switch {
	case r.Stage == ferryv1.RolloutStopped:
		fmt.Fprintf(w, "  try: ferry resume %s to go on without what has failed, or ferry cancel %[1]s\n", r.Order.Id)
	case r.Stage == ferryv1.RolloutPaused:
		fmt.Fprintf(w, "  try: ferry resume %s; its deadline is still %s\n", r.Order.Id, Date(r.Due))
	case r.Unclaimed(time.Now()) > ferryv1.ClaimLease/3:
		fmt.Fprintf(w, "  NO TERMINAL runs its command\n  try: %s\n", AttachCommand(r))
	}
}

// AttachCommand is what an operator types to follow a rollout, and to run its command.
func AttachCommand(r *ferryv1.Rollout) string {
	if r.Order.Command == "" {
		return "ferry attach " + r.Order.Id
	}
	return shellquote.Join("ferry", "attach", r.Order.Id, "--run", r.Order.Command)
}

// rolloutProof says what the hosts and their VMs run at a rollout's end, and what is left that is old.
func rolloutProof(w io.Writer, r *ferryv1.Rollout) {
	restarts(w, r, "has RESTARTED")
	for kernel, hosts := range fleet.InOrder(r.Kernels) {
		fmt.Fprintf(w, "  kernel %s: %s\n", kernel, Count(int(hosts), "host"))
	}
	for version, vms := range fleet.InOrder(r.Qemus) {
		fmt.Fprintf(w, "  QEMU %s: %s\n", version, Count(int(vms), "VM"))
	}
	switch {
	case len(r.Leftovers) > 0:
		fmt.Fprintln(w, "  left out:")
	case r.Reboots:
		fmt.Fprintln(w, "  nothing old is left: every host has rebooted, and no VM there runs a QEMU that has been replaced")
	default:
		fmt.Fprintln(w, "  the hosts did NOT have to reboot; no VM there runs a QEMU that has been replaced")
	}
	for _, old := range r.Leftovers {
		fmt.Fprintf(w, "    %s: %s\n", old.Name, old.Reason)
	}
}

func rolloutPlan(w io.Writer, r *ferryv1.Rollout) {
	waves := map[int32][]*ferryv1.RolloutRack{}
	for _, rack := range r.Racks {
		waves[rack.Wave] = append(waves[rack.Wave], rack)
	}
	blocked := waves[0]
	delete(waves, 0)
	fmt.Fprintf(w, "dry run: a rollout of %s would take %s; nothing was changed\n", countUnits(r, len(r.Racks)-len(blocked)), Count(len(waves), "wave"))
	t := newTable(w, "  WAVE", "VMS", "DRAIN", "RACKS")
	for wave, racks := range fleet.InOrder(waves) {
		vms, slowest := int32(0), time.Duration(0)
		for _, rack := range racks {
			vms, slowest = vms+rack.Vms, max(slowest, rack.Estimate.AsDuration())
		}
		names := strings.Join(each(racks, (*ferryv1.RolloutRack).GetName), " ")
		if r.Order.Stripe > 0 && len(racks) > partsNamed {
			names = fmt.Sprintf("%s and %d more", racks[0].Name, len(racks)-1)
		}
		t.row(fmt.Sprint("  ", wave), vms, Time(slowest), names)
	}
	t.Flush()
	if order := r.Order; len(order.Windows) > 0 {
		fmt.Fprintf(w, "  the drains take about %s, in the windows %s (%s) until %s\n", span(r.Estimate), strings.Join(order.Windows, ", "), order.TimeZone, Date(r.Due))
		fmt.Fprintf(w, "  until a rack has shown how long its command and reboot take, the last %s of a window are kept for those\n", span(order.ReturnWithin))
	} else {
		spare := max(order.Deadline.AsDuration()-r.Estimate.AsDuration(), 0) / time.Duration(max(len(waves), 1))
		fmt.Fprintf(w, "  the drains take about %s; the deadline of %s leaves each wave %s for its command and reboot\n", span(r.Estimate), span(order.Deadline), Time(spare))
	}
	otherOrder(w, r)
	if r.Opens != nil {
		fmt.Fprintf(w, "  nothing would begin before %s\n", Date(r.Opens))
	}
	restarts(w, r, "would RESTART")
	for _, rack := range r.Racks {
		for _, h := range rack.Hosts {
			if h.LeftOut != "" {
				fmt.Fprintf(w, "  %s does not answer, and would be left out\n", h.Name)
			}
		}
	}
	if len(blocked) > 0 {
		fmt.Fprintf(w, "as things stand, these would be left out: %s\n", strings.Join(each(blocked, (*ferryv1.RolloutRack).GetName), " "))
	}
	listBlockers(w, r.Blockers)
}

// countUnits counts what a rollout closes one by one.
func countUnits(r *ferryv1.Rollout, n int) string {
	if r.Order.Stripe > 0 {
		return Count(n, "part") + " of racks"
	}
	return Count(n, "rack")
}

// otherOrder says whether stripes or whole racks are faster.
func otherOrder(w io.Writer, r *ferryv1.Rollout) {
	other := r.OtherOrder
	if other == nil {
		return
	}
	flags := fmt.Sprintf("whole racks, with --at-once %d,", other.AtOnce)
	if other.Stripe > 0 {
		flags = fmt.Sprintf("stripes, with --stripe %d --at-once %d,", other.Stripe, other.AtOnce)
	}
	fmt.Fprintf(w, "  %s would take %s, and their drains about %s\n", flags, Count(int(other.Waves), "wave"), span(other.Estimate))
	if r.Stage == ferryv1.Refused {
		return
	}
	own := r.Estimate.AsDuration() + time.Duration(r.Waves())*usualReboot
	others := other.Estimate.AsDuration() + time.Duration(other.Waves)*usualReboot
	faster := "whole racks"
	if (own <= others) == (r.Order.Stripe > 0) {
		faster = "stripes"
	}
	fmt.Fprintf(w, "  %s are faster: with reboots of %s, about %s against %s\n", faster, Time(usualReboot), Time(min(own, others)), Time(max(own, others)))
}

// listBlockers spells out every blocker.
func listBlockers(w io.Writer, blockers []*ferryv1.Blocker) {
	for i, b := range blockers {
		fmt.Fprintln(w, " ", strings.TrimSuffix(b.Reason+"; "+b.Detail, "; "))
		if b.Cure != "" && (i+1 == len(blockers) || blockers[i+1].Cure != b.Cure) {
			fmt.Fprintln(w, "    try:", b.Cure)
		}
	}
	allowCommands(w, blockers)
}

// A RolloutMeter writes a line whenever a rollout or one of its racks reaches another stage.
type RolloutMeter struct {
	w    io.Writer
	last map[string]string // by rack; the rollout itself has no name
}

// NewRolloutMeter makes a meter for one rollout.
func NewRolloutMeter(w io.Writer) *RolloutMeter { return &RolloutMeter{w, map[string]string{}} }

// Update shows what has changed.
func (m *RolloutMeter) Update(r *ferryv1.Rollout) {
	tell := func(name, news string) {
		if m.last[name] != news {
			m.last[name] = news
			fmt.Fprintf(m.w, "%s  %d/%d  %s\n", time.Now().Format(time.TimeOnly), len(r.RacksIn(ferryv1.RackDone)), len(r.Racks), news)
		}
	}
	if !r.Over() {
		tell("", strings.TrimSuffix(fmt.Sprintf("rollout %s is %s: %s", r.Order.Id, r.Stage, cmp.Or(r.Reason, awaitsWindow(r))), ": "))
	}
	for _, rack := range r.Racks {
		if rack.Stage != ferryv1.RackWaiting || rack.Reason != "" {
			tell(rack.Name, rackNews(r, rack))
		}
	}
}

// Software lists what hosts run, in a table.
func Software(w io.Writer, hosts []*ferryv1.Host) {
	t := newTable(w, "NAME", "STATE", "BOOTED", "KERNEL", "QEMU", "CPU")
	for _, h := range hosts {
		booted := "-"
		if h.Booted != nil {
			booted = h.Booted.AsTime().Local().Format(time.DateTime)
		}
		t.row(h.Name, hostState(h), booted, cmp.Or(h.Kernel, "-"), cmp.Or(h.Qemu, "-"), cmp.Or(h.Cpu, "-"))
	}
	t.Flush()
}
