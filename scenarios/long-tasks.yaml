# Tasks of up to an hour on a fleet whose halves peak at different times of a six-hour cycle. Where a long task
# is placed decides whether it finishes.
name: long-tasks
seed: 1
duration: 18h
warmup: 6h
fleet:
  - name: east
    nodes: 100
    cpu: 32
    memory: 128Gi
    services:
      - {name: east, replicas: 3, cpu_request: 10.5, memory_request: 38Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.35], [2h, 0.35], [2h1m, 0.88], [3h, 0.85], [4h, 0.35]], repeat: 6h, stagger: 2m, skew: 0.12, noise: {sd: 0.03, period: 10s}, max: 0.94},
         memory: {points: [[0s, 0.45], [2h, 0.45], [2h2m, 0.9], [3h, 0.9], [4h, 0.45]], repeat: 6h, stagger: 2m, skew: 0.05}}
  - name: west
    nodes: 100
    cpu: 64
    memory: 256Gi
    services:
      - {name: west, replicas: 4, cpu_request: 15.5, memory_request: 56Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.6], [1h, 0.35], [4h30m, 0.35], [5h, 0.88], [6h, 0.6]], repeat: 6h, stagger: 10m, skew: 0.15, noise: {sd: 0.03, period: 10s}, max: 0.94},
         memory: {points: [[0s, 0.6], [1h, 0.45], [4h30m, 0.45], [5h, 0.85], [6h, 0.6]], repeat: 6h, stagger: 10m, skew: 0.08}}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.8,  cpu: 1, memory: 2Gi,  median: 2m,  sigma: 0.8, max: 20m}
    - {share: 0.15, cpu: 2, memory: 8Gi,  median: 20m, sigma: 0.5, max: 1h}
    - {share: 0.05, cpu: 6, memory: 20Gi, median: 35m, sigma: 0.4, max: 1h}
