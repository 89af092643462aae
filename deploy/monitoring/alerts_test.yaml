# For `promtool test rules`. A healthy cluster fires nothing, and each fault fires its own alert and no other.
rule_files: [alerts.yaml]
tests:
  - name: healthy, with a busy service that batch has made way for
    interval: 1m
    input_series:
      - {series: 'sublet_ledger_in_touch{instance="a"}', values: 1+0x70}
      - {series: 'sublet_ledger_in_touch{instance="b"}', values: 1+0x70}
      - {series: 'sublet_ledger_in_touch{instance="c"}', values: 1+0x70}
      - {series: 'sublet_ledger_voters{instance="a"}', values: 3+0x70}
      - {series: 'sublet_ledger_write_seconds{instance="a"}', values: 0.002+0x70}
      - {series: 'sublet_ledger_term{instance="a"}', values: 4+0x70}
      - {series: 'up{job="sublet-broker", instance="a"}', values: 1+0x70}
      - {series: 'up{job="sublet-agent", instance="n"}', values: 1+0x70}
      - {series: 'sublet_broker_ready{instance="a"}', values: 1+0x70}
      - {series: 'sublet_broker_links{instance="a"}', values: 10000+0x70}
      - {series: 'sublet_broker_missing_nodes{instance="a", cordoned="false"}', values: 0+0x70}
      - {series: 'sublet_broker_missing_nodes{instance="a", cordoned="true"}', values: 3+0x70}
      - {series: 'sublet_broker_max_links{instance="a"}', values: 18000+0x70}
      - {series: 'sublet_broker_max_links{instance="b"}', values: 18000+0x70}
      - {series: 'sublet_broker_pool_scheduler_alive{pool="p"}', values: 1+0x70}
      - {series: 'sublet_broker_pool_nodes{pool="p"}', values: 5+0x70}
      - {series: 'sublet_broker_pool_scheduler_alive{pool="empty"}', values: 0+0x70}
      - {series: 'sublet_broker_pool_nodes{pool="empty"}', values: 0+0x70}
      - {series: 'sublet_broker_pool_unconfirmed_ends{pool="p"}', values: 900+0x70}
      - {series: 'sublet_broker_pool_containers{pool="p"}', values: 1000+0x70}
      - {series: 'sublet_broker_pool_stopped{pool="p"}', values: 0+0x70}
      - {series: 'sublet_broker_pool_ends_total{pool="p", reason="reclaimed_cpu"}', values: 0+500x70}
      - {series: 'sublet_broker_pool_ends_total{pool="p", reason="node_lost", instance="a"}', values: 0+1x70}
      - {series: 'sublet_broker_pool_ends_total{pool="p", reason="node_lost", instance="b"}', values: 0+1x70}
      - {series: 'sublet_broker_allocate_seconds_bucket{le="0.1"}', values: 0+100x70}
      - {series: 'sublet_broker_allocate_seconds_bucket{le="2.5"}', values: 0+100x70}
      - {series: 'sublet_broker_allocate_seconds_bucket{le="+Inf"}', values: 0+100x70}
      - {series: 'sublet_node_probe_ratio{instance="n"}', values: 1.5+0x70}
      - {series: 'sublet_node_cpu_pressure_ratio{instance="n"}', values: 0.4+0x70}
      - {series: 'sublet_node_cpu_cores{instance="n", of="batch"}', values: 0.1+0x70}
      - {series: 'sublet_node_cpu_cores{instance="n", of="capacity"}', values: 32+0x70}
      - {series: 'sublet_node_trouble{instance="n"}', values: 0+0x70}
      - {series: 'sublet_node_linked{instance="n"}', values: 1+0x70}
      - {series: 'sublet_node_limit_repairs_total{instance="n"}', values: 9+0x70}
      - {series: 'sublet_node_keeper_starts_total{instance="n"}', values: 1+0x70}
      - {series: 'sublet_certificate_expiry_timestamp_seconds{instance="n"}', values: 5184000+0x70}
      - {series: 'sublet_authority_ca_expiry_timestamp_seconds', values: 315360000+0x70}
      - {series: 'sublet_authority_published', values: 1+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []
  - name: SubletLedgerStopped
    interval: 1m
    input_series: # In the end no broker is left to say so.
      - {series: 'sublet_ledger_in_touch{instance="a"}', values: 0+0x70 stale}
      - {series: 'sublet_broker_ready{instance="a"}', values: 0+0x70 stale}
      - {series: 'up{job="sublet-broker", instance="a"}', values: 1+0x70 0+0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletLedgerStopped"}', value: 1}]
      - expr: count by (severity) (ALERTS{alertstate="firing"})
        eval_time: 74m
        exp_samples: [{labels: '{severity="critical"}', value: 1}]
  - name: SubletLedgerHasNoSpare
    interval: 1m
    input_series:
      - {series: 'sublet_ledger_in_touch{instance="a"}', values: 1+0x70}
      - {series: 'sublet_ledger_in_touch{instance="b"}', values: 1+0x70}
      - {series: 'sublet_ledger_voters{instance="a"}', values: 3+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletLedgerHasNoSpare"}', value: 1}]
  - name: SubletLedgerDiskSlow
    interval: 1m
    input_series:
      - {series: 'sublet_ledger_write_seconds{instance="a"}', values: 0.05+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletLedgerDiskSlow"}', value: 1}]
  - name: SubletLedgerElections
    interval: 1m
    input_series:
      - {series: 'sublet_ledger_term{instance="a"}', values: 1+1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletLedgerElections"}', value: 1}]
  - name: SubletMemberLinkBroken
    interval: 1m
    input_series:
      - {series: 'sublet_scheduler_broken_links{instance="a", fault="large_packets"}', values: 1+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletMemberLinkBroken"}', value: 1}]
  - name: SubletQueueDiskSlow
    interval: 1m
    input_series:
      - {series: 'sublet_scheduler_write_seconds{instance="a"}', values: 0.5+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletQueueDiskSlow"}', value: 1}]
  - name: SubletServerDown
    interval: 1m
    input_series:
      - {series: 'up{job="sublet-scheduler", instance="a"}', values: 0+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletServerDown"}', value: 1}]
  - name: SubletBrokerNotReady
    interval: 1m
    input_series:
      - {series: 'sublet_broker_ready{instance="a"}', values: 0+0x70}
      - {series: 'sublet_broker_ready{instance="b"}', values: 1+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletBrokerNotReady"}', value: 1}]
  - name: SubletBrokerShedding
    interval: 1m
    input_series: # The second sheds only for the minute after a restart.
      - {series: 'sublet_broker_shedding{instance="a"}', values: 1+0x70}
      - {series: 'sublet_broker_cpu_shortfall_ratio{instance="a"}', values: 2+0x70}
      - {series: 'sublet_broker_shedding{instance="b"}', values: 0+0x68 1 1}
      - {series: 'sublet_broker_cpu_shortfall_ratio{instance="b"}', values: 0+0x68 2 2}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletBrokerShedding"}', value: 1}]
  - name: SubletBrokersNearlyFull
    interval: 1m
    input_series:
      - {series: 'sublet_broker_links{instance="a"}', values: 17000+0x70}
      - {series: 'sublet_broker_max_links{instance="a"}', values: 18000+0x70}
      - {series: 'sublet_broker_max_links{instance="b"}', values: 18000+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletBrokersNearlyFull"}', value: 1}]
  - name: SubletPoolHasNoScheduler
    interval: 1m
    input_series:
      - {series: 'sublet_broker_pool_scheduler_alive{pool="p"}', values: 0+0x70}
      - {series: 'sublet_broker_pool_nodes{pool="p"}', values: 5+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletPoolHasNoScheduler"}', value: 1}]
  - name: SubletNodesMissing
    interval: 1m
    input_series:
      - {series: 'sublet_broker_missing_nodes{instance="a", cordoned="false"}', values: 100+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletNodesMissing"}', value: 1}]
  - name: SubletQueueReplicaUnhealthy
    interval: 1m
    input_series:
      - {series: 'sublet_scheduler_replica_healthy{instance="a"}', values: 0+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletQueueReplicaUnhealthy"}', value: 1}]
  - name: SubletQueueLost
    interval: 1m
    input_series:
      - {series: 'sublet_scheduler_queue_gap{instance="a"}', values: 1+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletQueueLost"}', value: 1}]
  - name: SubletJobAtRisk
    interval: 1m
    input_series: # The lead moves, and the alert holds.
      - {series: 'sublet_scheduler_jobs_at_risk{instance="a", team="ads"}', values: 1+0x68 stale}
      - {series: 'sublet_scheduler_jobs_at_risk{instance="b", team="ads"}', values: _x69 1 1}
      - {series: 'sublet_scheduler_jobs_at_risk{instance="a", team="search"}', values: 0+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletJobAtRisk"}', value: 1}]
  - name: SubletEndsUnconfirmed
    interval: 1m
    input_series:
      - {series: 'sublet_broker_pool_unconfirmed_ends{pool="p"}', values: 300000+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletEndsUnconfirmed"}', value: 1}]
  - name: SubletPlacementSlow
    interval: 1m
    input_series:
      - {series: 'sublet_broker_allocate_seconds_bucket{le="0.1"}', values: 0+90x70}
      - {series: 'sublet_broker_allocate_seconds_bucket{le="2.5"}', values: 0+100x70}
      - {series: 'sublet_broker_allocate_seconds_bucket{le="+Inf"}', values: 0+100x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletPlacementSlow"}', value: 1}]
  - name: SubletWorkLost
    interval: 1m
    input_series:
      - {series: 'sublet_broker_pool_ends_total{pool="p", reason="lease_expired"}', values: 0+5x70}
      - {series: 'sublet_broker_pool_containers{pool="p"}', values: 1000+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletWorkLost"}', value: 1}]
  - name: SubletPoolStopped
    interval: 1m
    input_series:
      - {series: 'sublet_broker_pool_stopped{pool="p"}', values: 1+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletPoolStopped"}', value: 1}]
  - name: SubletServicesHurt
    interval: 1m
    input_series:
      - {series: 'sublet_node_probe_ratio{instance="n"}', values: 1.5+0x70}
      - {series: 'sublet_node_cpu_cores{instance="n", of="batch"}', values: 4+0x70}
      - {series: 'sublet_node_cpu_cores{instance="n", of="capacity"}', values: 32+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletServicesHurt"}', value: 1}]
  - name: SubletAgentDown
    interval: 1m
    input_series:
      - {series: 'up{job="sublet-agent", instance="n"}', values: 0+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletAgentDown"}', value: 1}]
  - name: SubletNodeNotLending
    interval: 1m
    input_series:
      - {series: 'sublet_node_linked{instance="n"}', values: 0+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletNodeNotLending"}', value: 1}]
  - name: SubletLimitsOverwritten
    interval: 1m
    input_series:
      - {series: 'sublet_node_limit_repairs_total{instance="n"}', values: 0+1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletLimitsOverwritten"}', value: 1}]
  - name: SubletKeeperRestarting
    interval: 1m
    input_series:
      - {series: 'sublet_node_keeper_starts_total{instance="n"}', values: 0+1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletKeeperRestarting"}', value: 1}]
  - name: SubletCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'sublet_certificate_expiry_timestamp_seconds{instance="n"}', values: 864000+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletCertificateExpiring"}', value: 1}]
  - name: SubletCAExpiring
    interval: 1m
    input_series:
      - {series: 'sublet_authority_ca_expiry_timestamp_seconds', values: 5184000+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletCAExpiring"}', value: 1}]
  - name: SubletRevocationsStuck
    interval: 1m
    input_series:
      - {series: 'sublet_authority_published', values: 0+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="SubletRevocationsStuck"}', value: 1}]
