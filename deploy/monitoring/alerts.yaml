# Prometheus alert rules for one Sublet cluster. The job names are those of prometheus.yaml.
groups:
  - name: sublet-ledger
    rules:
      - alert: SubletLedgerStopped
        expr: >-
          max(sublet_ledger_in_touch) == 0 or max(sublet_broker_ready) == 0 or max(up{job="sublet-broker"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The ledger has no leader, or no broker answers. No work starts, and running work is being killed."
          runbook: docs/runbook.md#subletledgerstopped
      - alert: SubletLedgerHasNoSpare
        expr: >-
          sum(sublet_ledger_in_touch) < max(sublet_ledger_voters) or max(sublet_ledger_voters) == 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A member of the ledger is missing. Do not restart another."
          runbook: docs/runbook.md#subletledgerhasnospare
      - alert: SubletLedgerDiskSlow
        expr: >-
          sublet_ledger_write_seconds > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A write to the ledger's disk on {{ $labels.instance }} takes over 10 ms."
          runbook: docs/runbook.md#subletledgerdiskslow
      - alert: SubletLedgerElections
        expr: >-
          max(changes(sublet_ledger_term[30m])) > 6
        labels: {severity: warning}
        annotations:
          summary: "The ledger keeps electing leaders."
          runbook: docs/runbook.md#subletledgerelections
      - alert: SubletMemberLinkBroken
        expr: >-
          sublet_ledger_broken_links > 0 or sublet_scheduler_broken_links > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a broken link ({{ $labels.fault }}) to another member of the ledger or the queue."
          runbook: docs/runbook.md#subletmemberlinkbroken
      - alert: SubletQueueDiskSlow
        expr: >-
          sublet_scheduler_write_seconds > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A write to the queue's disk on {{ $labels.instance }} takes over 100 ms."
          runbook: docs/runbook.md#subletqueuediskslow
  - name: sublet-brokers
    rules:
      - alert: SubletServerDown
        expr: >-
          up{job=~"sublet-(broker|ledger|scheduler|authority)"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} can't be scraped."
          runbook: docs/runbook.md#subletserverdown
      - alert: SubletBrokerNotReady
        expr: >-
          sublet_broker_ready == 0 and on () max(sublet_broker_ready) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The broker on {{ $labels.instance }} takes no nodes."
          runbook: docs/runbook.md#subletbrokernotready
      - alert: SubletBrokerShedding
        expr: >-
          sublet_broker_cpu_shortfall_ratio and sublet_broker_shedding == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: >-
            The broker on {{ $labels.instance }} sheds starts and new links.
            {{ if $value }}It needs at least {{ printf "%.1f" $value }} times its CPU.{{ else }}The ledger is too slow.{{ end }}
          runbook: docs/runbook.md#subletbrokershedding
      - alert: SubletBrokersNearlyFull
        expr: >-
          sum(sublet_broker_links) > 0.9 * (sum(sublet_broker_max_links) - max(sublet_broker_max_links)) and
          count(sublet_broker_max_links) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The brokers could barely take every node if one failed."
          runbook: docs/runbook.md#subletbrokersnearlyfull
      - alert: SubletPoolHasNoScheduler
        expr: >-
          max by (pool) (sublet_broker_pool_scheduler_alive) == 0 and sum by (pool) (sublet_broker_pool_nodes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The pool {{ $labels.pool }} has nodes and no scheduler, so it lends nothing."
          runbook: docs/runbook.md#subletpoolhasnoscheduler
      - alert: SubletNodesMissing
        expr: >-
          max(sublet_broker_missing_nodes{cordoned="false"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes with no link to a broker: {{ $value }}. 'sublet nodes --missing' lists them."
          runbook: docs/runbook.md#subletnodesmissing
      - alert: SubletQueueReplicaUnhealthy
        expr: sublet_scheduler_replica_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The scheduler {{ $labels.instance }} is not keeping its copy of the queue."
          runbook: docs/runbook.md#subletqueuereplicaunhealthy
      - alert: SubletQueueLost
        expr: sublet_scheduler_queue_gap == 1
        labels: {severity: critical}
        annotations:
          summary: "The scheduler {{ $labels.instance }} runs a new or older queue, so tasks may have been lost."
          runbook: docs/runbook.md#subletqueuelost
      - alert: SubletJobAtRisk
        expr: max without (instance) (sublet_scheduler_jobs_at_risk) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Team {{ $labels.team }} has a job that is not expected to finish by its time."
          runbook: docs/runbook.md#subletjobatrisk
      - alert: SubletEndsUnconfirmed
        expr: >-
          max by (pool) (sublet_broker_pool_unconfirmed_ends) > 200000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The scheduler of {{ $labels.pool }} is not confirming ends."
          runbook: docs/runbook.md#subletendsunconfirmed
      - alert: SubletPlacementSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(sublet_broker_allocate_seconds_bucket[5m]))) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "One start in a hundred takes over a second."
          runbook: docs/runbook.md#subletplacementslow
      - alert: SubletWorkLost
        expr: >-
          sum by (pool) (max by (pool, reason)
          (increase(sublet_broker_pool_ends_total{reason=~"node_lost|lease_expired|kernel_oom|node_fault"}[15m]))) > 10 + 0.01 *
          max by (pool) (max_over_time(sublet_broker_pool_containers[15m]))
        labels: {severity: warning}
        annotations:
          summary: "Faults, not reclaims, are killing work in {{ $labels.pool }}."
          runbook: docs/runbook.md#subletworklost
      - alert: SubletPoolStopped
        expr: >-
          max by (pool) (sublet_broker_pool_stopped) == 1
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "The stop switch of {{ $labels.pool }} has been thrown for an hour."
          runbook: docs/runbook.md#subletpoolstopped
  - name: sublet-nodes
    rules:
      - alert: SubletServicesHurt
        expr: >-
          (sublet_node_probe_ratio > 1 or sublet_node_cpu_pressure_ratio > 0.25) and on (instance)
          sublet_node_cpu_cores{of="batch"} > on (instance) (0.05 * sublet_node_cpu_cores{of="capacity"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A service on {{ $labels.instance }} is slow while batch still uses CPU."
          runbook: docs/runbook.md#subletserviceshurt
      - alert: SubletAgentDown
        expr: >-
          up{job="sublet-agent"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The agent on {{ $labels.instance }} can't be scraped."
          runbook: docs/runbook.md#subletagentdown
      - alert: SubletNodeNotLending
        expr: >-
          sublet_node_trouble == 1 or sublet_node_linked == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lends nothing, because of a fault."
          runbook: docs/runbook.md#subletnodenotlending
      - alert: SubletLimitsOverwritten
        expr: >-
          increase(sublet_node_limit_repairs_total[30m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "Another program keeps changing batch's limits on {{ $labels.instance }}."
          runbook: docs/runbook.md#subletlimitsoverwritten
      - alert: SubletKeeperRestarting
        expr: >-
          increase(sublet_node_keeper_starts_total[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The keeper on {{ $labels.instance }} keeps dying."
          runbook: docs/runbook.md#subletkeeperrestarting
  - name: sublet-certificates
    rules:
      - alert: SubletCertificateExpiring
        expr: >-
          sublet_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within three weeks."
          runbook: docs/runbook.md#subletcertificateexpiring
      - alert: SubletCAExpiring
        expr: >-
          sublet_authority_ca_expiry_timestamp_seconds - time() < 180 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The CA expires within six months."
          runbook: docs/runbook.md#subletcaexpiring
      - alert: SubletRevocationsStuck
        expr: >-
          sublet_authority_published == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The authority can't pass revocations to the ledger."
          runbook: docs/runbook.md#subletrevocationsstuck
