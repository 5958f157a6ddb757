# Example Prometheus rules. Scrape /metrics on each node's HTTP port, as the job "tidewater".
# With TLS, the job needs basic_auth: the user tidewater and the TIDEWATER_STATUS_PASSWORD that `tidewater env` prints.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNodeNotServing
        expr: up{job="tidewater"} == 0 or tidewater_serving == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not serve. Another failure may stop writes."
      - alert: TidewaterStale
        expr: max(tidewater_lag_seconds) > 30
        for: 1m
        annotations:
          summary: Live views are over 30 s behind. `tidewater status` names the cause.
      - alert: TidewaterBacklogGrowing
        expr: min_over_time(tidewater_source_backlog_bytes[5m]) > 1e9
        annotations:
          summary: The source holds over 1 GB for capture, and will refuse writes at source.max_backlog.
      - alert: TidewaterGuardNearItsBound
        expr: >-
          tidewater_source_guard_used_ratio > 0.75 or (tidewater_source_guard_used_ratio > 0.25
          and tidewater_source_guard_room_bytes / avg_over_time(tidewater_source_log_bytes_per_second[1m]) < 900)
        annotations:
          summary: PostgreSQL will soon refuse writes to mirrored tables. `tidewater status` says how to raise or lift the bound.
      - alert: TidewaterTableUnreadable
        expr: max(tidewater_unreadable_tables) > 0
        for: 5m
        annotations:
          summary: A table awaits its copy, and reads of it fail. `tidewater status` names it.
      - alert: TidewaterApplyStalled
        expr: max(tidewater_pending_rows) > 0 and max(delta(tidewater_applied_position[10m])) == 0
        annotations:
          summary: The target tables have not moved for ten minutes.
