# real-node, with every agent frozen while the service first takes its memory back. Only the keepers act.
name: real-node
seed: 1
duration: 2m30s
warmup: 20s
brokers: 3
fleet:
  - name: checkout
    nodes: 2
    cpu: 8
    memory: 12Gi
    services:
      - name: checkout
        replicas: 1
        cpu_request: 8
        memory_request: 10Gi
        p99_target: 40ms
        work: 3500us
        cpu:    {points: [[0s, 0.45], [50s, 0.45], [50s100ms, 0.85], [80s, 0.85], [81s, 0.45], [122s, 0.45], [122s100ms, 0.85]]}
        memory: {points: [[0s, 0.3], [60s, 0.3], [62s, 0.95], [80s, 0.95], [81s, 0.3], [124s, 0.3], [126s, 0.95]]}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.7, cpu: 0.5, memory: 768Mi, median: 8s,  sigma: 0.7, max: 1m}
    - {share: 0.3, cpu: 1,   memory: 2Gi,   median: 15s, sigma: 0.7, max: 1m}
faults:
  - {at: 120s, do: kill, target: brokers, share: 1, for: 12s}
  - {at: 58s, do: pause, target: agents, share: 1, for: 8s}
