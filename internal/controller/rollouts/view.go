package rollouts

import (
	"hash/crc32"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/rollouts/rollout"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// view shows the fleet to package rollout. It needs the turn.
func (r *Roller) view() *rollout.View {
	v := r.bareView()
	v.Jobs, v.Submitting, v.Guests, v.VMHolds = map[string]*ferryv1.Job{}, map[string]bool{}, r.guests, r.vmHolds()
	for t := range r.underWay {
		if t.kind == rollout.Submit {
			v.Submitting[t.job] = true
		}
	}
	for _, job := range r.Jobs.List("", 0) {
		v.Jobs[job.Order.Id] = job
	}
	v.Maintenances = r.Jobs.Maintenances()
	for _, vm := range r.Fleet.Reports.Damaged() {
		v.Damaged = append(v.Damaged, vm.Name)
	}
	slices.Sort(v.Damaged)
	if r.stepView != nil {
		v.Hosts = make([]rollout.Host, 0, len(r.stepView.Hosts))
	}
	now := r.now()
	for h := range r.Fleet.AllHosts() {
		r.addHost(v, h, now)
	}
	return v
}

// viewOf shows the maintenances, and the hosts of one place. A question about that place needs no
// more, and a hundred whole views in a row would hold up the turn for seconds.
func (r *Roller) viewOf(place string) *rollout.View {
	v := r.bareView()
	v.Maintenances = r.Jobs.Maintenances()
	for _, h := range r.Fleet.Hosts(place) {
		r.addHost(v, &h, r.now())
	}
	return v
}

func (r *Roller) bareView() *rollout.View {
	return &rollout.View{
		Incarnation: r.Fleet.Incarnation(), Intact: r.Fleet.Vouching.IsIntact(), Commands: r.Fleet.History.Recovery().Commands, ClockAhead: ledger.Ahead(r.Ctx),
	}
}

func (r *Roller) addHost(v *rollout.View, h *inventory.Host, now time.Time) {
	if !h.HasAgent() {
		return
	}
	shown := showHost(h)
	shown.Forwards = shown.Silent && r.checker.KernelAnswers(h.Name)
	shown.MayBeFenced = shown.Silent && !h.Down && !h.KnownEmpty && r.MayYetFence(h.Name, shown.SilentFor)
	if !shown.Asked.IsZero() {
		shown.Asked = now.Add(-time.Since(shown.Asked))
	}
	v.Hosts = append(v.Hosts, shown)
}

func showHost(h *inventory.Host) rollout.Host {
	report, runs := &h.Report, h.Report.Software
	shown := rollout.Host{
		Host: h.Host, Used: h.Used, VMs: h.VMs, Asked: report.Asked, Silent: report.Silent(), KnownEmpty: h.KnownEmpty,
		Kernel: runs.GetKernel(), Booted: time.Unix(runs.GetBootedS(), 0), Boot: hash(runs.GetBoot()), Software: hash(runs.GetKernel() + runs.GetQemu()),
		UncleanBoot: runs.GetUncleanBoot(),
	}
	for _, c := range report.Copies {
		if c.Memory == 0 && shown.VMs > 0 { // an external VM, which never moves
			shown.VMs--
		}
		shown.RunsVMs = shown.RunsVMs || c.Memory > 0 && fleet.Gate(c.Gate) == fleet.Running && report.Answered()
	}
	if shown.Silent {
		shown.SilentFor = time.Since(report.Failing)
	}
	if len(report.Unmanaged) > 0 {
		shown.Unmanaged = report.Unmanaged[0].Name
	}
	switch {
	case runs.GetGoingDown():
		shown.Trouble = "has a shutdown scheduled"
	case report.NoSession || !report.LacksRoutes.IsZero():
		shown.Trouble = "gets no routes from the reflectors"
	case !h.Vouched:
		shown.Trouble = "has not registered with the store"
	}
	return shown
}

// hash is zero for the empty text.
func hash(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

func (r *Roller) guests() (guests []rollout.Guest) {
	for h := range r.Fleet.AllHosts() {
		for _, c := range h.Report.Copies {
			if c.Qemu != "" && fleet.Gate(c.Gate) == fleet.Running && h.Report.Answered() {
				guests = append(guests, rollout.Guest{Name: c.Vm, Host: h.Name, QEMU: c.Qemu, Replaced: c.QemuReplaced})
			}
		}
	}
	return guests
}
