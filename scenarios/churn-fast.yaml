# churn with tasks half as long. The fleet can then finish about 100,000 a second, where that of churn is full at about 55,000.
name: churn-fast
seed: 1
duration: 40s
warmup: 20s
brokers: 3
fleet:
  - name: common
    nodes: 19500
    cpu: 32
    memory: 128Gi
    services:
      - {name: search, replicas: 3, cpu_request: 10.5, memory_request: 32Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.46]], skew: 0.3, noise: {sd: 0.03, period: 8s}, max: 0.94}, memory: {points: [[0s, 0.5]], skew: 0.1}}
  - name: large
    nodes: 500
    cpu: 256
    memory: 1024Gi
    services:
      - {name: archive, replicas: 3, cpu_request: 40, memory_request: 128Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.2]], skew: 0.5, noise: {sd: 0.03, period: 8s}, max: 0.94}, memory: {points: [[0s, 0.5]], skew: 0.1}}
batch:
  threads_per_core: 0   # The fastest machine, so that the control plane is what bounds the rate.
  sweep_cost: 0.6
  per_hour: backlog
  tasks:
    - {share: 0.9, cpu: 1, memory: 2Gi, median: 2s, sigma: 0.8, max: 30s}
    - {share: 0.1, cpu: 2, memory: 6Gi, median: 5s, sigma: 0.8, max: 30s}
