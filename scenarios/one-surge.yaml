# One node, and one surge: the example of docs/how-it-works.md.
name: one-surge
seed: 1
duration: 4m
warmup: 1m
fleet:
  - name: checkout
    nodes: 1
    cpu: 32
    memory: 128Gi
    services:
      - name: checkout
        replicas: 3
        cpu_request: 10.5
        memory_request: 38Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.45], [2m, 0.45], [2m1s, 0.85], [3m, 0.85], [3m5s, 0.45]]}
        memory: {points: [[0s, 0.5], [2m, 0.5], [2m3s, 0.9], [3m, 0.9], [3m10s, 0.5]]}
batch:
  threads_per_core: 0   # The simplest machine, so that the example shows only what the surge does.
  sweep_cost: 0.6
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 1, memory: 3Gi, median: 60s, sigma: 0.8, max: 10m, huge: 0.97}
