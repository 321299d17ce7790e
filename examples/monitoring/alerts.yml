groups:
  - name: harbourline
    rules:
      - alert: PeerDown
        expr: up{job="harbourline"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it. Its group cannot survive another fault."

      - alert: MemberDown
        expr: harbourline_down > 0
        for: 2m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }} has to do without a member of its group, which cannot survive another fault. `harbourline status` names it. Call its operator."

      - alert: GroupDown
        expr: harbourline_group_answers == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} gets no answer from the group of {{ $labels.asset }}. Run `harbourline status`, and call that group's operators."

      - alert: FillsInDoubt
        expr: harbourline_in_doubt > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has fills in doubt. Their funds stay locked until the group reaches the others. Check its network."

      - alert: MemberHasLied
        expr: harbourline_liars > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} holds evidence against a member. Check the evidence, and replace that member."

      - alert: DiskShort
        expr: harbourline_disk{name="is_short"} == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is short of disk space. Add space now. With two members short, the group refuses new orders."

      - alert: PeerNotWorking
        expr: harbourline_working == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not count toward its group's quorum. `harbourline status` says why."

      - alert: Overloaded
        expr: avg_over_time(harbourline_is_overloaded[2m]) > 0.5
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }} turns orders away. The dashboard's stages show where the time goes."

      - alert: DiskFillsWithinAWeek
        expr: harbourline_disk{name="seconds_left"} < 7 * 86400
        for: 30m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }} will be short of disk space within a week. Add space, or set history_archive."

      - alert: DiskSlow
        expr: harbourline_sync_ms > 100
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms to sync. Check or replace its disk."

      - alert: HistoryIncomplete
        expr: harbourline_history{name="missing_commits"} > 0
        for: 30m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }} lacks some history. Wipe no other member of its group until it has that."

      - alert: ClockWrong
        expr: abs(harbourline_clock_ms / 1000 - timestamp(harbourline_clock_ms)) > 2
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }} has a clock that is over 2 s from Prometheus's. Check NTP on both machines."

      - alert: PeerHasProblems
        expr: harbourline_problems > 0
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }} reports a problem. `harbourline status` has it in words."
