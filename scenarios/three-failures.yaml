# Three failures at once. 30% of the nodes shrink within three seconds, everything reaches the scheduler 3 s late, and a tenth of
# the nodes hover. The leader falls silent at the peak. Its successor is killed while the fleet refills.
name: three-failures
seed: 1
duration: 3m30s
warmup: 1m
brokers: 3
fleet:
  - name: checkout
    nodes: 6000
    cpu: 32
    memory: 128Gi
    services:
      - name: checkout
        replicas: 3
        cpu_request: 10.5
        memory_request: 38Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.46], [1m30s, 0.46], [1m31s, 0.88], [2m15s, 0.88], [2m20s, 0.5]], stagger: 2s, skew: 0.15, noise: {sd: 0.03, period: 5s}, max: 0.94}
        memory: {points: [[0s, 0.5], [1m30s, 0.5], [1m33s, 0.88], [2m15s, 0.88], [2m25s, 0.55]], stagger: 2s, skew: 0.06}
  - name: hover
    nodes: 2000
    cpu: 32
    memory: 128Gi
    services:
      - name: hover
        replicas: 3
        cpu_request: 10.5
        memory_request: 38Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.65]], skew: 0.1, wave: {amplitude: 0.2, period: 20s}, noise: {sd: 0.04, period: 3s}, max: 0.94}
        memory: {points: [[0s, 0.7]], skew: 0.05, wave: {amplitude: 0.15, period: 45s}}
  - name: search
    nodes: 12000
    cpu: 32
    memory: 128Gi
    services:
      - name: search
        replicas: 3
        cpu_request: 10.5
        memory_request: 32Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.46], [1m, 0.46], [2m30s, 0.7]], stagger: 20s, skew: 0.2, noise: {sd: 0.03, period: 8s}, max: 0.94}
        memory: {points: [[0s, 0.55], [1m, 0.55], [3m, 0.7]], skew: 0.1}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.7,  cpu: 1, memory: 2Gi,  median: 40s, sigma: 1.0, max: 10m}
    - {share: 0.25, cpu: 2, memory: 6Gi,  median: 60s, sigma: 0.9, max: 15m}
    - {share: 0.05, cpu: 4, memory: 12Gi, median: 2m,  sigma: 0.8, max: 30m}
faults:
  - {at: 1m10s, do: delay, target: scheduler, by: 3s, for: 2m}
  - {at: 1m32s, do: partition, target: leader, for: 20s}
  - {at: 2m35s, do: kill, target: leader, for: 20s}
