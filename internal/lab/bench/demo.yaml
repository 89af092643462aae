# The fleet of `sublet demo`. Each minute the checkout service surges, and takes its capacity back.
name: demo
seed: 1
duration: 8760h
brokers: 3
fleet:
  - name: checkout
    nodes: 180
    cpu: 32
    memory: 128Gi
    services:
      - name: checkout
        replicas: 3
        cpu_request: 10.5
        memory_request: 38Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.4], [20s, 0.4], [22s, 0.88], [38s, 0.88], [42s, 0.4]], repeat: 1m, stagger: 2s, skew: 0.1, noise: {sd: 0.02, period: 5s}, max: 0.94}
        memory: {points: [[0s, 0.45], [20s, 0.45], [24s, 0.88], [38s, 0.88], [42s, 0.45]], repeat: 1m, stagger: 2s, skew: 0.05}
  - name: search
    nodes: 110
    cpu: 32
    memory: 128Gi
    services:
      - name: search
        replicas: 3
        cpu_request: 10.5
        memory_request: 32Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.5]], skew: 0.2, wave: {amplitude: 0.1, period: 3m}, noise: {sd: 0.02, period: 8s}, max: 0.94}
        memory: {points: [[0s, 0.55]], skew: 0.1}
  # These are a pool of their own, left free for the user's scheduler.
  - name: yours
    nodes: 10
    cpu: 32
    memory: 128Gi
    services:
      - name: search
        replicas: 3
        cpu_request: 10.5
        memory_request: 32Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.4]]}
        memory: {points: [[0s, 0.5]]}
batch:
  threads_per_core: 0   # The simplest machine, on which the first minute shows lending and reclaiming plainly.
  sweep_cost: 0.6
  per_hour: backlog
  tasks:
    - {share: 0.75, cpu: 1, memory: 2Gi, median: 10s, sigma: 0.7, max: 1m}
    - {share: 0.25, cpu: 2, memory: 6Gi, median: 15s, sigma: 0.7, max: 2m}
