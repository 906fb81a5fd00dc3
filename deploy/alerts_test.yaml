# promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a drain, an election, a restart and a pause wake nobody
    interval: 1m
    input_series:
      - {series: 'ferry_store_leader{instance="s0"}', values: 1x3 0x20}
      - {series: 'ferry_store_leader{instance="s1"}', values: 0x3 1x20}
      - {series: 'ferry_controller_leading{instance="c0"}', values: 1x3 0 1x20}
      - {series: 'ferry_healthy{instance="r0h0"}', values: 1x3 0 0 1x20}
      - {series: 'ferry_controller_endpoints_lagging', values: 0x3 1 1 0x20}
      - {series: 'ferry_controller_job_slack_seconds{id="a"}', values: -5x20}
      - {series: 'ferry_controller_job_paused{id="a"}', values: 1x20}
      - {series: 'ferry_agent_dropped_frames_total{reason="broadcast"}', values: 0+6000x20}
      - {series: 'ferry_agent_pause_seconds_bucket{le="0.016"}', values: 0+60x20}
      - {series: 'ferry_agent_pause_seconds_bucket{le="+Inf"}', values: 0+60x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: when everything is wrong, every alert fires
    interval: 1m
    input_series:
      - {series: 'ferry_agent_vms_in_doubt', values: 1x20}
      - {series: 'ferry_agent_vms_disk_error', values: 1x20}
      - {series: 'ferry_controller_vms{state="lost"}', values: 2x20}
      - {series: 'ferry_controller_vms{state="unknown"}', values: 6x20}
      - {series: 'ferry_agent_memory_mismatches_total', values: 0x3 1x20}
      - {series: 'ferry_agent_dropped_frames_total{reason="hop_limit"}', values: 0+6000x20}
      - {series: 'ferry_store_leader', values: 0x20}
      - {series: 'ferry_store_serving', values: 0x20}
      - {series: 'ferry_store_members', values: 3x20}
      - {series: 'up{job="ferry"}', values: 0x20}
      - {series: 'ferry_controller_endpoints_lagging', values: 3x20}
      - {series: 'ferry_agent_reflector_sessions', values: 1x20}
      - {series: 'ferry_controller_job_slack_seconds{id="a"}', values: -5x20}
      - {series: 'ferry_controller_job_paused{id="a"}', values: 0x20}
      - {series: 'ferry_controller_maintenance_at_risk{name="a",place="r0"}', values: 1x20}
      - {series: 'ferry_controller_maintenance_info{name="b",place="r1",stage="partial"}', values: 1x20}
      - {series: 'ferry_agent_pause_seconds_bucket{le="0.032"}', values: 0+50x20}
      - {series: 'ferry_agent_pause_seconds_bucket{le="0.064"}', values: 0+60x20}
      - {series: 'ferry_agent_pause_seconds_bucket{le="+Inf"}', values: 0+60x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 17}]}

  - name: a wrong route pages, and neither a stopped VM nor one that has just started does
    interval: 1m
    input_series:
      - {series: 'ferry_agent_dropped_frames_total{instance="wrong",reason="not_here"}', values: 0+6000x30}
      - {series: 'ferry_agent_vms_stopped{instance="wrong"}', values: 0x30}
      - {series: 'ferry_agent_dropped_frames_total{instance="stopped",reason="not_here"}', values: 0+6000x30}
      - {series: 'ferry_agent_vms_stopped{instance="stopped"}', values: 1x30}
      - {series: 'ferry_agent_dropped_frames_total{instance="started",reason="not_here"}', values: 0+6000x12 72000x17}
      - {series: 'ferry_agent_vms_stopped{instance="started"}', values: 1x10 0x19}
    promql_expr_test:
      - expr: 'max by (instance) (max_over_time(ALERTS{alertname="FerryFramesDropped",alertstate="firing"}[30m]))'
        eval_time: 30m
        exp_samples: [{labels: '{instance="wrong"}', value: 1}]

  - name: five store members can spare one, and not two
    interval: 1m
    input_series:
      - {series: 'ferry_store_members{instance="s0"}', values: 5x40}
      - {series: 'ferry_store_serving{instance="s0"}', values: 1x40}
      - {series: 'ferry_store_serving{instance="s1"}', values: 1x40}
      - {series: 'ferry_store_serving{instance="s2"}', values: 1x40}
      - {series: 'ferry_store_serving{instance="s3"}', values: 1x20 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="FerryStoreHasNoSpareMember"})', eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="FerryStoreHasNoSpareMember",alertstate="firing"})', eval_time: 35m, exp_samples: [{labels: '{}', value: 1}]}
