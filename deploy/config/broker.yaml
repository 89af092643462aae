# Settings of sublet-broker.service. The keys are the flags of `sublet broker --help`.
# What /etc/sublet/cluster.env sets comes first.
certs: /etc/sublet/broker
# no-member: true
# max-lease: 5m # If a pool needs a lease of over 30s. A restore of the ledger then stops new work for that long.
