# Tests of the shipped alerts, for `promtool test rules`.
rule_files: [../../../../docs/guides/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy mirror that is idle for 20 minutes, and then written to
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater", instance="q"}', values: 1x40}
      - {series: 'tidewater_serving{job="tidewater", instance="q"}', values: 1x40}
      - {series: 'tidewater_live_position{job="tidewater", instance="q"}', values: 9x20 10+1x20}
      - {series: 'tidewater_highest_position{job="tidewater", instance="q"}', values: 9x20 10+1x20}
      - {series: 'tidewater_captured_position{job="tidewater", instance="q"}', values: 9x20 10+1x20}
      - {series: 'tidewater_lag_seconds{job="tidewater", instance="q"}', values: 1x40}
      - {series: 'tidewater_unreadable_tables{job="tidewater", instance="q"}', values: 0x40}
      - {series: 'tidewater_pending_rows{job="tidewater", instance="a"}', values: 0x20 5x20}
      - {series: 'tidewater_applied_position{job="tidewater", instance="a"}', values: 9x22 10+1x18}
      - {series: 'tidewater_audit_repairs_total{job="tidewater", instance="c"}', values: 0x40}
      - {series: 'tidewater_source_backlog_bytes{job="tidewater", instance="c"}', values: 1000x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
  - name: a node dies
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater", instance="a"}', values: 1 1 0x5}
      - {series: 'tidewater_live_position{job="tidewater", instance="q"}', values: 9x7}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TidewaterNodeNotServing"}', value: 1}]
  - name: a node does not catch up
    interval: 1m
    input_series:
      - {series: 'tidewater_serving{job="tidewater", instance="a"}', values: 1 1 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TidewaterNodeNotServing"}', value: 1}]
  - name: an older bucket is restored
    interval: 1m
    input_series:
      - {series: 'tidewater_highest_position{job="tidewater", instance="q"}', values: 900x10}
      - {series: 'tidewater_captured_position{job="tidewater", instance="a"}', values: 900 900 400x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidewaterBucketWentBack"}', value: 1}]
  - name: a table stays closed
    interval: 1m
    input_series:
      - {series: 'tidewater_unreadable_tables{job="tidewater", instance="q"}', values: 0 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TidewaterTableUnreadable"}', value: 1}]
  - name: the audit repairs a table
    interval: 1m
    input_series:
      - {series: 'tidewater_audit_repairs_total{job="tidewater", instance="c"}', values: 0 0 0 1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TidewaterTableDiffered"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []
  - name: one query node falls behind
    interval: 1m
    input_series:
      - {series: 'tidewater_lag_seconds{job="tidewater", instance="q"}', values: 1x5}
      - {series: 'tidewater_lag_seconds{job="tidewater", instance="r"}', values: 1 29 31 91 151}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TidewaterStale"}', value: 1}]
  - name: no node has a live view
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater", instance="q"}', values: 1x5}
      - {series: 'tidewater_live_position{job="tidewater", instance="q"}', values: 9 9 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TidewaterNoLiveView"}', value: 1}]
  - name: apply stands still
    interval: 1m
    input_series:
      - {series: 'tidewater_pending_rows{job="tidewater", instance="a"}', values: 5+5x20}
      - {series: 'tidewater_applied_position{job="tidewater", instance="a"}', values: 9x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TidewaterApplyStalled"}', value: 1}]
  - name: the backlog grows
    interval: 1m
    input_series:
      - {series: 'tidewater_source_backlog_bytes{job="tidewater", instance="c"}', values: 0+600000000x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidewaterBacklogGrowing"}', value: 1}]
  - name: the guard fills slowly
    interval: 1m
    input_series:
      - {series: 'tidewater_source_guard_used_ratio{job="tidewater", instance="a"}', values: 0.5 0.7 0.8}
      - {series: 'tidewater_source_guard_room_bytes{job="tidewater", instance="a"}', values: 5000 3000 2000}
      - {series: 'tidewater_source_log_bytes_per_second{job="tidewater", instance="a"}', values: 1x3}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TidewaterGuardNearItsBound"}', value: 1}]
  - name: the guard fills fast
    interval: 1m
    input_series:
      - {series: 'tidewater_source_guard_used_ratio{job="tidewater", instance="a"}', values: 0.1 0.2 0.3}
      - {series: 'tidewater_source_guard_room_bytes{job="tidewater", instance="a"}', values: 9000 8000 7000}
      - {series: 'tidewater_source_log_bytes_per_second{job="tidewater", instance="a"}', values: 20x3}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TidewaterGuardNearItsBound"}', value: 1}]
