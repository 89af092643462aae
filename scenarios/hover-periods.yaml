# Hovering at other periods and heights than hover.yaml: seconds, a minute, a quarter of an hour, short sharp
# spikes, and CPU and memory together.
name: hover-periods
seed: 1
duration: 3h
warmup: 30m
fleet:
  - name: flutter
    nodes: 120
    cpu: 32
    memory: 128Gi
    services:
      - {name: flutter, replicas: 3, cpu_request: 10.5, memory_request: 38Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.6]], skew: 0.1, wave: {amplitude: 0.25, period: 6s}, noise: {sd: 0.03, period: 2s}, max: 0.94},
         memory: {points: [[0s, 0.5]], skew: 0.1}}
  - name: minute
    nodes: 120
    cpu: 32
    memory: 128Gi
    services:
      - {name: minute, replicas: 3, cpu_request: 10.5, memory_request: 38Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.6]], skew: 0.1, wave: {amplitude: 0.28, period: 70s}, noise: {sd: 0.03, period: 6s}, max: 0.94},
         memory: {points: [[0s, 0.5]], skew: 0.1}}
  - name: quarter
    nodes: 120
    cpu: 64
    memory: 256Gi
    services:
      - {name: quarter, replicas: 3, cpu_request: 21, memory_request: 76Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.55]], skew: 0.15, wave: {amplitude: 0.3, period: 15m}, noise: {sd: 0.05, period: 20s}, max: 0.94},
         memory: {points: [[0s, 0.5]], skew: 0.1}}
  - name: needles
    nodes: 120
    cpu: 32
    memory: 128Gi
    services:
      - {name: needles, replicas: 3, cpu_request: 10.5, memory_request: 38Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.5]], skew: 0.15, spikes: {every: 40s, height: 0.3, length: 3s}, noise: {sd: 0.02, period: 5s}, max: 0.94},
         memory: {points: [[0s, 0.5]], skew: 0.1}}
  - name: together
    nodes: 120
    cpu: 32
    memory: 128Gi
    services:
      - {name: together, replicas: 3, cpu_request: 10.5, memory_request: 38Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.55]], skew: 0.1, wave: {amplitude: 0.2, period: 4m}, noise: {sd: 0.03, period: 8s}, max: 0.94},
         memory: {points: [[0s, 0.7]], skew: 0.05, wave: {amplitude: 0.2, period: 4m}}}
  - name: breath
    nodes: 120
    cpu: 32
    memory: 128Gi
    services:
      - {name: breath, replicas: 3, cpu_request: 10.5, memory_request: 38Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.45]], skew: 0.2, noise: {sd: 0.03, period: 8s}, max: 0.94},
         memory: {points: [[0s, 0.72]], skew: 0.05, wave: {amplitude: 0.12, period: 25s}}}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.6, cpu: 1, memory: 3Gi, median: 45s, sigma: 1.1, max: 15m}
    - {share: 0.4, cpu: 2, memory: 7Gi, median: 3m,  sigma: 0.8, max: 40m}
