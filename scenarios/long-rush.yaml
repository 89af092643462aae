# An ordinary day, with a rush of 90 minutes and a second, lower peak in the evening. Over half of the work is in tasks of an hour or more.
# The services' memory rises less than their CPU does, so a task that waits out the rush can finish.
name: long-rush
seed: 1
duration: 28h
warmup: 4h
fleet:
  - name: shop
    nodes: 200
    cpu: 32
    memory: 128Gi
    services:
      - name: shop
        replicas: 3
        cpu_request: 10.5
        memory_request: 32Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.45], [8h30m, 0.5], [9h, 0.86], [10h30m, 0.86], [11h30m, 0.58], [18h, 0.58], [19h, 0.72], [20h, 0.72], [22h, 0.45]],
                 repeat: 24h, stagger: 10m, skew: 0.1, noise: {sd: 0.03, period: 10s}, max: 0.94}
        memory: {points: [[0s, 0.55], [8h30m, 0.55], [9h30m, 0.68], [20h, 0.63], [24h, 0.55]], repeat: 24h, skew: 0.08}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.85,  cpu: 1, memory: 2Gi, median: 45s, sigma: 1.0, max: 10m}
    - {share: 0.13,  cpu: 2, memory: 4Gi, median: 4m,  sigma: 0.8, max: 30m}
    - {share: 0.015, cpu: 1, memory: 3Gi, median: 90m, sigma: 0.5, max: 5h}
    - {share: 0.005, cpu: 4, memory: 8Gi, median: 70m, sigma: 0.4, max: 3h}
