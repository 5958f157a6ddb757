# Prometheus rules for the five promises. Scrape /metrics on each node's HTTP port, in one job for each mirror, whose name begins with "tidewater".
# With TLS, the job needs basic_auth: the user tidewater and the TIDEWATER_STATUS_PASSWORD that `tidewater env` prints.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNodeNotServing
        expr: up{job=~"tidewater.*"} == 0 or tidewater_serving == 0
        for: 1m
        labels: {promise: durable, severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve. Another failure may stop the mirror."
      - alert: TidewaterBucketWentBack
        expr: max by (job) (tidewater_highest_position) > max by (job) (tidewater_captured_position)
        for: 5m
        labels: {promise: durable, severity: critical}
        annotations:
          summary: The bucket lacks commits that a node has seen in it.
      - alert: TidewaterTableUnreadable
        expr: max by (job) (tidewater_unreadable_tables) > 0
        for: 5m
        labels: {promise: prefix, severity: warning}
        annotations:
          summary: A table awaits its copy, and reads of it fail. `tidewater status` names it.
      - alert: TidewaterTableDiffered
        expr: sum by (job) (increase(tidewater_audit_repairs_total[1h])) > 0
        labels: {promise: once, severity: warning}
        annotations:
          summary: The audit found rows that differed from the source's. Capture's log names the table.
      - alert: TidewaterStale
        expr: max by (job) (tidewater_lag_seconds) > 30
        for: 1m
        labels: {promise: fresh, severity: critical}
        annotations:
          summary: Live views are over 30 s behind. `tidewater status` names the cause.
      - alert: TidewaterNoLiveView
        expr: count by (job) (up{job=~"tidewater.*"}) unless count by (job) (tidewater_live_position)
        for: 1m
        labels: {promise: fresh, severity: critical}
        annotations:
          summary: No query node serves live views.
      - alert: TidewaterApplyStalled
        expr: max by (job) (tidewater_pending_rows) > 0 and changes(max by (job) (tidewater_applied_position)[10m:1m]) == 0
        for: 10m
        labels: {promise: fresh, severity: warning}
        annotations:
          summary: Changes have waited ten minutes for apply. Live views stop at source.max_pending_rows.
      - alert: TidewaterBacklogGrowing
        expr: max by (job) (tidewater_source_backlog_bytes) > 1e9
        for: 5m
        labels: {promise: bounded, severity: warning}
        annotations:
          summary: The source holds over 1 GB for capture, and will refuse writes at source.max_backlog.
      - alert: TidewaterGuardNearItsBound
        expr: >-
          max by (job) (tidewater_source_guard_used_ratio > 0.75 or (tidewater_source_guard_used_ratio > 0.25
          and tidewater_source_guard_room_bytes / avg_over_time(tidewater_source_log_bytes_per_second[1m]) < 900))
        labels: {promise: bounded, severity: critical}
        annotations:
          summary: PostgreSQL will soon refuse writes to mirrored tables. `tidewater status` says how to raise or lift the bound.
