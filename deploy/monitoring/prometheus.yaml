# A Prometheus configuration for the machines of docs/install.md. See docs/monitoring.md.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: sublet-broker
    static_configs: [{targets: ['server1:7409', 'server2:7409', 'server3:7409']}]
    <<: &viewer
      scheme: https
      scrape_interval: 15s
      tls_config:
        ca_file: /etc/prometheus/sublet/ca.crt
        cert_file: /etc/prometheus/sublet/tls.crt
        key_file: /etc/prometheus/sublet/tls.key
        server_name: metrics.sublet.invalid
  - job_name: sublet-scheduler
    static_configs: [{targets: ['server1:7419', 'server2:7419', 'server3:7419']}]
    <<: *viewer
  - job_name: sublet-authority
    static_configs: [{targets: ['server1:7408']}]
    <<: *viewer
  - job_name: sublet-agent
    static_configs: [{targets: ['web-1:7429', 'web-2:7429']}]
    <<: *viewer
