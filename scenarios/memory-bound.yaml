# Memory runs out before CPU does: hungry tasks beside heaps that saw up and down, jitter and jump.
name: memory-bound
seed: 1
duration: 2h
warmup: 20m
fleet:
  - name: collector
    nodes: 200
    cpu: 32
    memory: 96Gi
    services:
      - {name: collector, replicas: 2, cpu_request: 12, memory_request: 40Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.35]], skew: 0.2, noise: {sd: 0.03, period: 8s}, max: 0.94},
         memory: {points: [[0s, 0.45], [3m, 0.85], [3m2s, 0.45]], repeat: 3m20s, stagger: 3m20s, skew: 0.05}}
  - name: cache
    nodes: 200
    cpu: 32
    memory: 128Gi
    services:
      - {name: cache, replicas: 3, cpu_request: 8, memory_request: 40Gi, p99_target: 20ms, work: 1ms,
         cpu: {points: [[0s, 0.4]], skew: 0.2, noise: {sd: 0.03, period: 8s}, max: 0.94},
         memory: {points: [[0s, 0.5], [50m, 0.55], [70m, 0.85], [2h, 0.6]], stagger: 5m, skew: 0.08, noise: {sd: 0.02, period: 30s}}}
  - name: query
    nodes: 200
    cpu: 48
    memory: 192Gi
    services:
      - {name: query, replicas: 2, cpu_request: 20, memory_request: 80Gi, p99_target: 100ms, work: 10ms,
         cpu: {points: [[0s, 0.3], [10m, 0.3], [10m2s, 0.6], [11m, 0.6], [11m5s, 0.3]], repeat: 13m, stagger: 13m, skew: 0.15, max: 0.94},
         memory: {points: [[0s, 0.4], [10m, 0.4], [10m4s, 0.8], [11m, 0.8], [11m5s, 0.4]], repeat: 13m, stagger: 13m, skew: 0.1}}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.6, cpu: 1, memory: 6Gi,  median: 60s, sigma: 1.0, max: 15m}
    - {share: 0.3, cpu: 1, memory: 10Gi, median: 2m,  sigma: 0.8, max: 20m}
    - {share: 0.1, cpu: 2, memory: 24Gi, median: 3m,  sigma: 0.7, max: 30m}
