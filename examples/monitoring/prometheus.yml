# Give each peer's http_admin address, with its asset. Run `prometheus --config.file prometheus.yml`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: harbourline
    static_configs:
      - targets: ["127.0.0.1:9400"]
        labels: { holds: BTC }
