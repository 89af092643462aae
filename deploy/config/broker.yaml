# Settings of sublet-broker.service. The keys are the flags of `sublet broker --help`.
# What /etc/sublet/cluster.env sets comes first.
certs: /etc/sublet/broker
# no-member: true
