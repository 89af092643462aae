# The surge of `rush`, with every agent frozen for 600 ms of each second while the services take their memory back.
name: agents-stall
seed: 1
duration: 50s
warmup: 20s
brokers: 3
fleet:
  - name: checkout
    nodes: 3000
    cpu: 32
    memory: 128Gi
    services:
      - name: checkout
        replicas: 3
        cpu_request: 10.5
        memory_request: 38Gi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.46], [35s, 0.46], [36s, 0.88]], stagger: 2s, skew: 0.15, noise: {sd: 0.03, period: 5s}, max: 0.94}
        memory: {points: [[0s, 0.5], [35s, 0.5], [38s, 0.88]], stagger: 2s, skew: 0.06}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.7,  cpu: 1, memory: 2Gi,  median: 40s, sigma: 1.0, max: 1m}
    - {share: 0.25, cpu: 2, memory: 6Gi,  median: 60s, sigma: 0.9, max: 1m}
    - {share: 0.05, cpu: 4, memory: 12Gi, median: 1m,  sigma: 0.8, max: 1m}
faults:
  - {at: 36s, do: pause, target: agents, share: 1, for: 600ms}
  - {at: 37s, do: pause, target: agents, share: 1, for: 600ms}
  - {at: 38s, do: pause, target: agents, share: 1, for: 600ms}
  - {at: 39s, do: pause, target: agents, share: 1, for: 600ms}
