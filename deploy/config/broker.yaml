# Settings of sublet-broker.service. The keys are the flags of `sublet broker --help`.
# What /etc/sublet/cluster.env sets comes first.
certs: /etc/sublet/broker
# no-member: true
# max-lease: 30s # If no pool has a longer lease. A restore of the ledger then stops new work for 36 s, not 10 minutes.
