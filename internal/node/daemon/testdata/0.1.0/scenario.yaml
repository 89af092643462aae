# One node's load, recorded by "sublet agent --observe". Everything but batch is one service, whose request is the
# whole node. The latency target and the tasks were not measured: put in your own.
name: observed
duration: 3s
fleet:
  - name: observed
    nodes: 1
    cpu: 16
    memory: 32768Mi
    services:
      - name: node
        cpu_request: 16
        memory_request: 32768Mi
        p99_target: 40ms
        interference: 0.1
        cpu: {trace: {file: cpu.csv}}
        memory: {trace: {file: memory.csv}}
batch:
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 0.5, memory: 1.0Gi, median: 2m0s, sigma: 0.5, max: 1h}
