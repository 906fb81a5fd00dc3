# Example alerts. They expect a Prometheus job named "ferry" that scrapes the
# metrics-port of every daemon. Each names its section of docs/runbook.md.
groups:
  - name: ferry-tenants # a tenant is hurt now
    rules:
      - alert: FerryVMInDoubt
        expr: ferry_agent_vms_in_doubt > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds a paused VM that only an operator may resume"
          runbook: docs/runbook.md#a-vm-is-in-doubt

      - alert: FerryVMDiskError
        expr: ferry_agent_vms_disk_error > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} guests on {{ $labels.instance }} are stopped until their storage works"
          runbook: docs/runbook.md#a-vms-storage-is-full-or-failing

      - alert: FerryVMLost
        expr: ferry_controller_vms{state="lost"} > 0
        for: 1m # a VM that is booting looks the same
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} VMs no longer run on the host that owns them"
          runbook: docs/runbook.md#a-vm-is-lost

      - alert: FerryVMHostSilent
        expr: ferry_controller_vms{state="unknown"} > 0
        for: 2m # outlasts a restart of an agent or of the store
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} VMs may be dead: their hosts or their keepers do not answer"
          runbook: docs/runbook.md#a-host-has-died

      - alert: FerryExternalVMDisconnected
        expr: ferry_controller_vms{state="disconnected"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} external VMs have no interface on their host"
          runbook: docs/runbook.md#an-external-vm-is-disconnected

      - alert: FerryMemoryMismatch
        expr: increase(ferry_agent_memory_mismatches_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "a move from {{ $labels.instance }} failed a check of the VM's memory"
          runbook: docs/runbook.md#the-memory-check-failed

      - alert: FerryFramesDropped
        # A stopped VM keeps its route, so its host counts the frames for it as not_here.
        expr: >-
          rate(ferry_agent_dropped_frames_total{reason=~"hop_limit|port_full|port_gone|tunnel"}[5m]) > 1
          or (rate(ferry_agent_dropped_frames_total{reason="not_here"}[5m]) > 1
          and ignoring (reason) max_over_time(ferry_agent_vms_stopped[5m]) == 0)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} drops tenants' frames: {{ $labels.reason }}"
          runbook: docs/runbook.md#frames-are-dropped

  - name: ferry-maintenance # the next drain is at risk
    rules:
      - alert: FerryStoreHasNoLeader
        expr: absent(ferry_store_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "the store has no leader; VMs run, but none can move"
          runbook: docs/runbook.md#a-store-member-is-lost

      - alert: FerryNoControllerLeads
        expr: absent(ferry_controller_leading == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "no controller leads; VMs run, but no drain can"
          runbook: docs/runbook.md#no-controller-leads

      - alert: FerryStoreMemberOut
        expr: ferry_store_serving == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not vote in the store"
          runbook: docs/runbook.md#a-store-member-is-lost

      - alert: FerryStoreHasNoSpareMember
        expr: sum(ferry_store_serving) <= floor(max(ferry_store_members > 1) / 2) + 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "only {{ $value }} of the store's members serve; one more restart would stop every move"
          runbook: docs/runbook.md#a-store-member-is-lost

      - alert: FerryNodeUnwell
        expr: ferry_healthy == 0 or up{job="ferry"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or unhealthy"
          runbook: docs/runbook.md#a-daemon-is-unhealthy

      - alert: FerryEndpointsLag
        expr: ferry_controller_endpoints_lagging > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} endpoints may forward by old routes, and can keep a rack from being safe to power off"
          runbook: docs/runbook.md#an-endpoint-lags

      - alert: FerryHostHasOneReflector
        expr: ferry_agent_reflector_sessions < 2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} of its two sessions"
          runbook: docs/runbook.md#an-endpoint-lags

      - alert: FerryMaintenanceAtRisk
        expr: ferry_controller_maintenance_at_risk == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "as things stand, the job of {{ $labels.place }} ({{ $labels.name }}) will not be carried out in time"
          runbook: docs/runbook.md#a-schedule-is-at-risk

      - alert: FerryRolloutHasStopped
        expr: ferry_controller_rollout_stage{stage="stopped"} == 1 or ferry_controller_rollout_unclaimed_seconds > 120
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "a rollout has stopped by itself, or no terminal runs its command"
          runbook: docs/runbook.md#a-rollout-has-stopped

      - alert: FerryRolloutIsPaused
        expr: ferry_controller_rollout_stage{stage="paused"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "a rollout waits for ferry resume, because an operator has paused it or the store was restored"
          runbook: docs/runbook.md#a-rollout-has-stopped

      - alert: FerryMaintenanceIsPartial
        expr: ferry_controller_maintenance_info{stage="partial"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.place }} is closed, but is not safe to power off, and no job is draining it"
          runbook: docs/runbook.md#a-drain-is-slow-or-partial

      - alert: FerryJobWillBeLate
        expr: ferry_controller_job_slack_seconds < 0 and ferry_controller_job_paused == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "job {{ $labels.id }} is forecast to miss its deadline"
          runbook: docs/runbook.md#a-drain-is-slow-or-partial

      - alert: FerryWebhookIsBehind
        expr: ferry_controller_webhook_backlog > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "a webhook has yet to accept {{ $value }} events"
          runbook: docs/events.md#a-webhook-is-behind

      - alert: FerryPausesAreLong
        expr: histogram_quantile(0.99, sum by (le) (rate(ferry_agent_pause_seconds_bucket[15m]))) > 0.032
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "one pause in a hundred is longer than 32ms"
          runbook: docs/runbook.md#pauses-are-long

      - alert: FerryCertificateNotRenewed
        expr: ferry_certificate_expiry_time_seconds - time() < 90 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "the certificate of {{ $labels.instance }} runs out in {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#a-certificate-is-running-out
