# A stored policy that uses every key. Later releases must still read it.
format: 1
stop: false
pools:
  - name: checkout
    match: {team: checkout, region: east}
    lease: {hold: 30s, expiry: 1m}
    cap: {cpu: 50%}
    reserve: {memory: 4Gi}
    grace: 2m
    no_squeeze: true
    cordon: false
    stop: false
    regrowth: {step: 10%, every: 10s}
    early_warning: {share: 20%, within: 10s, halt: 30s}
    calendar:
      - name: morning
        days: [mon, tue, wed, thu, fri]
        from: "08:45"
        until: "10:00"
        zone: America/New_York
        cap: {cpu: 8, memory: 25%}
      - {name: backup, days: [sat], from: "23:00", until: "02:00", zone: UTC, reserve: {cpu: 6}}
    overrides:
      - {name: sale, from: 2030-11-29T00:00:00-05:00, until: 2030-11-30T00:00:00-05:00, cap: {cpu: 0}}
nodes:
  - {name: web-17, drain_by: 2030-01-07T12:00:00Z, reason: new disk}
