# Small and mixed machines, where one task is a large part of a node and the queue has few cores to share.
name: small-nodes
seed: 1
duration: 1h
warmup: 10m
fleet:
  - name: tiny
    nodes: 300
    cpu: 8
    memory: 32Gi
    services:
      - {name: api, replicas: 2, cpu_request: 3.8, memory_request: 12Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.4], [20m, 0.4], [20m3s, 0.8], [35m, 0.8], [40m, 0.45]], stagger: 5s, skew: 0.2, noise: {sd: 0.04, period: 6s}, max: 0.9},
         memory: {points: [[0s, 0.5], [20m, 0.5], [20m10s, 0.8], [35m, 0.8], [40m, 0.55]], stagger: 5s, skew: 0.08}}
  - name: medium
    nodes: 200
    cpu: 16
    memory: 64Gi
    services:
      - {name: cart, replicas: 2, cpu_request: 5, memory_request: 16Gi, p99_target: 25ms, work: 2ms, interference: 0.2,
         cpu: {points: [[0s, 0.5], [30m, 0.8], [1h, 0.5]], skew: 0.15, noise: {sd: 0.05, period: 4s}, max: 0.92},
         memory: {points: [[0s, 0.6]], skew: 0.1}}
      - {name: render, replicas: 1, cpu_request: 5, memory_request: 20Gi, p99_target: 150ms, work: 20ms, interference: 0.05,
         cpu: {points: [[0s, 0.35]], skew: 0.2, spikes: {every: 5m, height: 0.4, length: 30s}, max: 0.92},
         memory: {points: [[0s, 0.5]], skew: 0.1}}
  - name: huge
    nodes: 40
    cpu: 128
    memory: 512Gi
    services:
      - {name: index, replicas: 6, cpu_request: 21, memory_request: 70Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.45], [20m, 0.45], [20m2s, 0.88], [35m, 0.88], [36m, 0.5]], stagger: 5s, skew: 0.15, noise: {sd: 0.04, period: 8s}, max: 0.95},
         memory: {points: [[0s, 0.5], [20m, 0.5], [20m8s, 0.85], [35m, 0.85], [36m, 0.55]], stagger: 5s, skew: 0.06}}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.6, cpu: 0.5, memory: 1Gi, median: 30s, sigma: 1.0, max: 10m}
    - {share: 0.3, cpu: 1,   memory: 3Gi, median: 90s, sigma: 0.9, max: 20m}
    - {share: 0.1, cpu: 3,   memory: 8Gi, median: 3m,  sigma: 0.7, max: 20m}
