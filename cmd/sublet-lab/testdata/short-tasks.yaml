name: short-tasks
seed: 1
duration: 15s
warmup: 0s
brokers: 3
fleet:
  - name: small
    nodes: 20
    cpu: 8
    memory: 4Gi
    services:
      - {name: web, replicas: 1, cpu_request: 1, memory_request: 256Mi, p99_target: 40ms, cpu: {points: [[0s, 0.3]]}, memory: {points: [[0s, 0.5]]}}
batch:
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 1, memory: 1400Mi, median: 1s, sigma: 0, max: 1s}
