# Run `promtool test rules alerts-test.yml`. Each alert fires for its fault, and none for a healthy peer.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - series: up{job="harbourline", instance="btc"}
        values: 1 0x40
    alert_rule_test:
      - alertname: PeerDown
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: page }
            exp_annotations:
              summary: "btc does not answer. Start it. Its group cannot survive another fault."

  - interval: 1m
    input_series:
      - series: harbourline_group_answers{job="harbourline", instance="btc", asset="EUR"}
        values: 1 0x40
    alert_rule_test:
      - alertname: GroupDown
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, asset: EUR, severity: page }
            exp_annotations:
              summary: "btc gets no answer from the group of EUR. Run `harbourline status`, and call that group's operators."

  - interval: 1m
    input_series:
      - series: harbourline_down{job="harbourline", instance="btc"}
        values: 0 1x40
    alert_rule_test:
      - alertname: MemberDown
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: warn }
            exp_annotations:
              summary: "btc has to do without a member of its group, which cannot survive another fault. `harbourline status` names it. Call its operator."

  - interval: 1m
    input_series:
      - series: harbourline_in_doubt{job="harbourline", instance="btc"}
        values: 0 3x40
    alert_rule_test:
      - alertname: FillsInDoubt
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: page }
            exp_annotations:
              summary: "btc has fills in doubt. Their funds stay locked until the group reaches the others. Check its network."

  - interval: 1m
    input_series:
      - series: harbourline_liars{job="harbourline", instance="btc"}
        values: 0 1x40
    alert_rule_test:
      - alertname: MemberHasLied
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: page }
            exp_annotations:
              summary: "btc holds evidence against a member. Check the evidence, and replace that member."

  - interval: 1m
    input_series:
      - series: harbourline_disk{job="harbourline", instance="btc", name="is_short"}
        values: 0 1x40
    alert_rule_test:
      - alertname: DiskShort
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, name: is_short, severity: page }
            exp_annotations:
              summary: "btc is short of disk space. Add space now. With two members short, the group refuses new orders."

  - interval: 1m
    input_series:
      - series: harbourline_working{job="harbourline", instance="btc"}
        values: 1 0x40
    alert_rule_test:
      - alertname: PeerNotWorking
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: page }
            exp_annotations:
              summary: "btc does not count toward its group's quorum. `harbourline status` says why."

  - interval: 1m
    input_series:
      - series: harbourline_is_overloaded{job="harbourline", instance="btc"}
        values: 0 1x40
    alert_rule_test:
      - alertname: Overloaded
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: warn }
            exp_annotations:
              summary: "btc turns orders away. The dashboard's stages show where the time goes."

  - interval: 1m
    input_series:
      - series: harbourline_disk{job="harbourline", instance="btc", name="seconds_left"}
        values: 9000000 86400x40
    alert_rule_test:
      - alertname: DiskFillsWithinAWeek
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, name: seconds_left, severity: warn }
            exp_annotations:
              summary: "btc will be short of disk space within a week. Add space, or set history_archive."

  - interval: 1m
    input_series:
      - series: harbourline_sync_ms{job="harbourline", instance="btc"}
        values: 1 250x40
    alert_rule_test:
      - alertname: DiskSlow
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: warn }
            exp_annotations:
              summary: "btc takes over 100 ms to sync. Check or replace its disk."

  - interval: 1m
    input_series:
      - series: harbourline_history{job="harbourline", instance="btc", name="missing_commits"}
        values: 0 9x40
    alert_rule_test:
      - alertname: HistoryIncomplete
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, name: missing_commits, severity: warn }
            exp_annotations:
              summary: "btc lacks some history. Wipe no other member of its group until it has that."

  - interval: 1m
    input_series:
      - series: harbourline_clock_ms{job="harbourline", instance="btc"}
        values: 0 65000+60000x40
    alert_rule_test:
      - alertname: ClockWrong
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: warn }
            exp_annotations:
              summary: "btc has a clock that is over 2 s from Prometheus's. Check NTP on both machines."

  - interval: 1m
    input_series:
      - series: harbourline_problems{job="harbourline", instance="btc"}
        values: 0 1x40
    alert_rule_test:
      - alertname: PeerHasProblems
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: harbourline, instance: btc, severity: warn }
            exp_annotations:
              summary: "btc reports a problem. `harbourline status` has it in words."

  - interval: 1m
    input_series:
      - { series: 'up{job="harbourline"}', values: 1x40 }
      - { series: 'harbourline_group_answers{job="harbourline"}', values: 1x40 }
      - { series: 'harbourline_down{job="harbourline"}', values: 0x40 }
      - { series: 'harbourline_in_doubt{job="harbourline"}', values: 0x40 }
      - { series: 'harbourline_liars{job="harbourline"}', values: 0x40 }
      - { series: 'harbourline_disk{job="harbourline", name="is_short"}', values: 0x40 }
      - { series: 'harbourline_working{job="harbourline"}', values: 1x40 }
      - { series: 'harbourline_is_overloaded{job="harbourline"}', values: 0x40 }
      - { series: 'harbourline_disk{job="harbourline", name="seconds_left"}', values: 9000000x40 }
      - { series: 'harbourline_sync_ms{job="harbourline"}', values: 1x40 }
      - { series: 'harbourline_history{job="harbourline", name="missing_commits"}', values: 0x40 }
      - { series: 'harbourline_clock_ms{job="harbourline"}', values: 0+60000x40 }
      - { series: 'harbourline_problems{job="harbourline"}', values: 0x40 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 35m, exp_samples: [] }
