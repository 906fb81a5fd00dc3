package controller

import (
	"time"

	"github.com/tallowmere/ferry/internal/controller/hosts"

	"github.com/prometheus/client_golang/prometheus"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/migration"
)

func gauge(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("ferry_controller_"+name, help, labels, nil)
}

var (
	leadingGauge    = gauge("leading", "1 while this controller leads. Only the leader has the other metrics.")
	hostsGauge      = gauge("hosts", "Endpoints, by state: ready, cordoned, unreachable or down.", "state")
	freeGauge       = gauge("free_memory_bytes", "Memory that VMs could still take on hosts that are ready.")
	vmsGauge        = gauge("vms", "VMs, by state: running, moving, in-doubt, lost, disk-error, suspended, unplugged, quarantined, disconnected or unknown.", "state")
	laggingGauge    = gauge("endpoints_lagging", "Endpoints that did not confirm the latest routes within a second, and are not declared down.")
	unmigratedGauge = gauge("hosts_unmigrated", "Hosts that have yet to confirm that they hold their VMs' records in this release's format.")
	doneGauge       = gauge("job_done_ratio", "How far each job under way has come, from 0 to 1.", "id")
	slackGauge      = gauge("job_slack_seconds", "How long before its deadline each job under way is forecast to end.", "id")
	pausedGauge     = gauge("job_paused", "1 for each job that an operator has paused, and 0 for the others under way.", "id")
	backlogGauge    = gauge("webhook_backlog", "Events that the slowest webhook has yet to accept.")
	stageGauge      = gauge("maintenance_info", "1 for each maintenance that has not ended.", "name", "place", "stage")
	riskGauge       = gauge("maintenance_at_risk", "1 for each maintenance whose job would not be carried out in time as things stand, and 0 for the others.", "name", "place")
	rolloutGauge    = gauge("rollout_stage", "1 for the stage of the latest rollout, and 0 for the others: running, paused, stopped, cancelling, done, partial or cancelled.", "stage")
	racksGauge      = gauge("rollout_racks", "The racks of the latest rollout, by stage: waiting, draining, safe, running, returning, done, failed or left-out.", "stage")
	movesGauge      = gauge("rollout_moves", "The moves that the latest rollout has made.")
	unclaimedGauge  = gauge("rollout_unclaimed_seconds", "The longest that a safe rack of a running rollout has been waiting for a terminal to run its command.")
	endedGauge      = gauge("last_job_end_time_seconds", "When a job last ended with each outcome.", "outcome")
)

// Metrics measures the fleet whenever Prometheus asks. What moves cost is
// counted by the agents, so that a change of leader loses none of it.
func (c *Controller) Metrics() prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		emit := func(desc *prometheus.Desc, value float64, labels ...string) {
			metrics <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
		}
		t, err := c.leading()
		emit(leadingGauge, truth(err == nil))
		if err != nil {
			return
		}
		c.measureFleet(emit)
		measureJobs(emit, t.Jobs.List("", 0))
		measureRollout(emit, t.Rollouts())
		emit(backlogGauge, float64(t.Events.Backlog(c.Webhooks)))
		for _, m := range t.Jobs.Maintenances() {
			emit(stageGauge, 1, m.Name, m.Place, m.Stage)
			emit(riskGauge, truth(m.AtRisk != ""), m.Name, m.Place)
		}
		if version, err := c.ledger.Version(t.Ctx); err == nil {
			emit(unmigratedGauge, float64(len(migration.Pending(version, c.fleet))))
		}
		if _, laggards := c.confirmed.Lagging(t.Ctx); t.Ctx.Err() == nil {
			emit(laggingGauge, float64(len(laggards)))
		}
	})
}

type emitter func(desc *prometheus.Desc, value float64, labels ...string)

func (c *Controller) measureFleet(emit emitter) {
	byState := map[string]float64{"ready": 0, "cordoned": 0, "unreachable": 0, "down": 0}
	var free int64
	for _, h := range hosts.DescribeHosts(c.fleet.Hosts(""), nil) {
		byState[h.State()]++
		if h.State() == "ready" {
			free += max(h.Memory-h.MemoryUsed, 0)
		}
	}
	for state, n := range byState {
		emit(hostsGauge, n, state)
	}
	emit(freeGauge, float64(free))

	vms := map[string]float64{ferryv1.Running: 0, ferryv1.DiskError: 0, ferryv1.Suspended: 0, ferryv1.Unplugged: 0, ferryv1.Quarantined: 0, ferryv1.Moving: 0, ferryv1.Stopped: 0, ferryv1.InDoubt: 0, ferryv1.Lost: 0, ferryv1.Disconnected: 0, ferryv1.Unknown: 0}
	for state, n := range c.fleet.CountStates() {
		vms[state] = float64(n)
	}
	for state, n := range vms {
		emit(vmsGauge, n, state)
	}
}

func measureJobs(emit emitter, jobs []*ferryv1.Job) {
	ended := map[string]int64{}
	for _, job := range jobs {
		if job.Over() {
			ended[job.Outcome] = max(ended[job.Outcome], job.Ended.GetSeconds())
			continue
		}
		emit(doneGauge, job.Progress.Done, job.Order.Id)
		if job.Outcome != ferryv1.Prepared && !job.Scheduled() { // these only keep their copies fresh
			emit(slackGauge, (time.Until(job.Due.AsTime()) - job.Progress.Left.AsDuration()).Seconds(), job.Order.Id)
		}
		emit(pausedGauge, truth(job.Paused), job.Order.Id)
	}
	for outcome, at := range ended {
		emit(endedGauge, float64(at), outcome)
	}
}

func measureRollout(emit emitter, newestFirst []*ferryv1.Rollout) {
	var latest *ferryv1.Rollout
	if len(newestFirst) > 0 {
		latest = newestFirst[0]
	}
	for _, stage := range ferryv1.RolloutStages {
		emit(rolloutGauge, truth(latest.GetStage() == stage), stage)
	}
	for _, stage := range ferryv1.RackStages {
		emit(racksGauge, float64(len(latest.RacksIn(stage))), stage)
	}
	moves, _ := latest.Moves()
	emit(movesGauge, float64(moves))
	emit(unclaimedGauge, latest.Unclaimed(time.Now()).Seconds())
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
