# Every fault on every kind of target, in a short time. The ledger keeps a majority throughout.
name: every-fault
seed: 1
duration: 24s
warmup: 2s
brokers: 3
fleet:
  - {name: a, nodes: 40, cpu: 8, memory: 32Gi, services: [{name: s, replicas: 1, cpu_request: 2, memory_request: 8Gi,
     p99_target: 40ms, cpu: {points: [[0s, 0.5]]}, memory: {points: [[0s, 0.5]]}}]}
batch: {threads_per_core: 0, sweep_cost: 0.6, per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 1Gi, median: 1s, sigma: 0.5, max: 2s}]}
faults:
  - {at: 2s,  do: kill,      target: leader,    for: 1s}
  - {at: 5s,  do: wipe,      target: follower,  for: 500ms}
  - {at: 8s,  do: rollback,  target: leader,    for: 500ms, by: 1s}
  - {at: 11s, do: pause,     target: leader,    for: 1500ms}
  - {at: 14s, do: partition, target: leader,    for: 1500ms}
  - {at: 17s, do: deafen,    target: follower,  for: 1s}
  - {at: 19s, do: mute,      target: brokers,   for: 1s}
  - {at: 21s, do: delay,     target: brokers,   for: 2s, by: 300ms, share: 1}
  - {at: 21s, do: slow_disk, target: leader,    for: 2s, by: 20ms}
  - {at: 3s,  do: clock,     target: brokers,   for: 9s, by: -1h}

  - {at: 4s,  do: kill,      target: scheduler, for: 500ms}
  - {at: 7s,  do: pause,     target: scheduler, for: 1s}
  - {at: 10s, do: partition, target: scheduler, for: 1s}
  - {at: 13s, do: deafen,    target: scheduler, for: 1s}
  - {at: 16s, do: mute,      target: scheduler, for: 1s}
  - {at: 18s, do: delay,     target: scheduler, for: 2s, by: 300ms}
  - {at: 2s,  do: clock,     target: scheduler, for: 9s, by: 1h}

  - {at: 3s,  do: kill,      target: agents,    for: 1s, count: 5}
  - {at: 4s,  do: pause,     target: agents,    for: 6s, count: 5}
  - {at: 5s,  do: partition, target: agents,    for: 6s, count: 5}
  - {at: 6s,  do: wipe,      target: agents,    for: 1s, count: 5}
  - {at: 7s,  do: rollback,  target: agents,    for: 1s, count: 5, by: 2s}
  - {at: 8s,  do: delay,     target: agents,    for: 5s, count: 5, by: 1s}
  - {at: 9s,  do: deafen,    target: agents,    for: 6s, count: 5}
  - {at: 10s, do: mute,      target: agents,    for: 6s, count: 5}
  - {at: 11s, do: clock,     target: agents,    for: 5s, count: 5, by: -1h}
  - {at: 12s, do: kill,      target: nodes,     for: 2s, count: 5}
  - {at: 13s, do: pause,     target: nodes,     for: 6s, count: 5}
