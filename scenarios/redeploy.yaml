# The service scheduler keeps moving things: a release overlaps the old one, a service lands on a quiet node, and
# another leaves. Each new replica warms up, so its first seconds say little about it.
name: redeploy
seed: 1
duration: 1h
warmup: 10m
fleet:
  - name: release
    nodes: 300
    cpu: 32
    memory: 128Gi
    services:
      - {name: web, replicas: 2, cpu_request: 7.5, memory_request: 28Gi, p99_target: 40ms, until: 22m,
         cpu: {points: [[0s, 0.7], [20m30s, 0.7], [21m30s, 0.05]], skew: 0.15, noise: {sd: 0.04, period: 8s}, max: 0.94},
         memory: {points: [[0s, 0.7]], skew: 0.1}}
      - {name: web, replicas: 2, cpu_request: 7.5, memory_request: 28Gi, p99_target: 40ms, from: 20m,
         cpu: {points: [[20m, 0.9], [20m20s, 0.1], [20m30s, 0.1], [21m30s, 0.75]], skew: 0.15, noise: {sd: 0.04, period: 8s}, max: 0.94},
         memory: {points: [[20m, 0.01], [20m10s, 0.75]], skew: 0.1}}
  - name: landing
    nodes: 300
    cpu: 32
    memory: 128Gi
    services:
      - {name: auth, replicas: 1, cpu_request: 8, memory_request: 24Gi, p99_target: 30ms, work: 2ms,
         cpu: {points: [[0s, 0.4]], skew: 0.2, noise: {sd: 0.04, period: 8s}, max: 0.94},
         memory: {points: [[0s, 0.6]], skew: 0.1}}
      - {name: ranker, replicas: 2, cpu_request: 11, memory_request: 46Gi, p99_target: 60ms, work: 5ms, from: 30m, until: 48m,
         cpu: {points: [[30m, 0.02], [30m45s, 0.02], [30m47s, 0.8]], skew: 0.12, noise: {sd: 0.04, period: 8s}, max: 0.94},
         memory: {points: [[30m, 0.01], [30m5s, 0.3], [30m45s, 0.3], [30m50s, 0.85]], skew: 0.06}}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.7,  cpu: 1, memory: 2Gi,  median: 50s, sigma: 1.0, max: 10m}
    - {share: 0.25, cpu: 2, memory: 8Gi,  median: 2m,  sigma: 0.9, max: 20m}
    - {share: 0.05, cpu: 4, memory: 16Gi, median: 4m,  sigma: 0.8, max: 30m}
