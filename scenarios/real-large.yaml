# One large node, for `bench --real` on a machine of 32 cores and for plain `bench`: the two should agree.
# Its services take back CPU in a step and then memory, and later both on a ramp.
name: real-large
seed: 1
duration: 2m30s
warmup: 20s
brokers: 1
fleet:
  - name: checkout
    nodes: 1
    cpu: 28
    memory: 84Gi
    services:
      - name: checkout
        replicas: 3
        cpu_request: 9.3
        memory_request: 25Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.45], [50s, 0.45], [50s100ms, 0.85], [80s, 0.85], [81s, 0.45], [120s, 0.45], [130s, 0.88]], noise: {sd: 0.02, period: 5s}}
        memory: {points: [[0s, 0.4], [60s, 0.4], [66s, 0.95], [80s, 0.95], [81s, 0.4], [120s, 0.4], [135s, 0.95]]}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.7, cpu: 1, memory: 2Gi, median: 8s,  sigma: 0.7, max: 1m}
    - {share: 0.3, cpu: 2, memory: 5Gi, median: 15s, sigma: 0.7, max: 1m}
