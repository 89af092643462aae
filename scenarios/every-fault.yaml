name: long-faults
seed: 1
duration: 5m
warmup: 5s
brokers: 3
fleet:
  - {name: a, nodes: 100, cpu: 32, memory: 128Gi, services: [{name: s, replicas: 3, cpu_request: 10.5, memory_request: 38Gi,
     p99_target: 40ms, cpu: {points: [[0s, 0.4], [20s, 0.4], [22s, 0.85], [38s, 0.85], [42s, 0.4]], repeat: 47s, stagger: 10s}, memory: {points: [[0s, 0.45], [20s, 0.45], [24s, 0.88], [38s, 0.88], [42s, 0.45]], repeat: 47s, stagger: 10s}}]}
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 3Gi, median: 15s, sigma: 1, max: 50s}]}
faults:
  - {at: 10s,  do: partition, target: leader,    for: 15s}
  - {at: 30s,  do: deafen, target: leader,    for: 12s}
  - {at: 48s,  do: mute, target: leader,    for: 12s}
  - {at: 65s,  do: pause, target: follower,    for: 12s}
  - {at: 80s,  do: partition, target: scheduler,    for: 42s}
  - {at: 130s,  do: deafen, target: scheduler,    for: 25s}
  - {at: 160s,  do: kill, target: brokers, share: 1,    for: 35s}
  - {at: 205s,  do: rollback, target: follower, by: 30s,    for: 3s}
  - {at: 215s,  do: slow_disk, target: brokers, share: 1, by: 300ms,    for: 15s}
  - {at: 235s,  do: clock, target: brokers, share: 1, by: -48h,    for: 15s}
  - {at: 255s,  do: delay, target: brokers, share: 1, by: 3s,    for: 20s}
  - {at: 280s,  do: wipe, target: leader,    for: 3s}
  - {at: 15s,  do: kill,      target: agents,    for: 20s, count: 5, every: 60s}
  - {at: 20s,  do: pause,     target: agents,    for: 45s, count: 5, every: 60s}
  - {at: 25s,  do: partition, target: agents,    for: 45s, count: 5, every: 60s}
  - {at: 30s,  do: wipe,      target: agents,    for: 3s, count: 5, every: 60s}
  - {at: 35s,  do: rollback,  target: agents,    for: 3s, count: 5, by: 20s, every: 60s}
  - {at: 40s,  do: delay,     target: agents,    for: 20s, count: 5, by: 3s, every: 60s}
  - {at: 45s,  do: deafen,    target: agents,    for: 20s, count: 5, every: 60s}
  - {at: 50s, do: mute,      target: agents,    for: 20s, count: 5, every: 60s}
  - {at: 12s, do: kill,      target: nodes,     for: 45s, count: 5, every: 60s}
  - {at: 13s, do: pause,     target: nodes,     for: 45s, count: 5, every: 60s}
