# Settings of sublet-ledger.service. The keys are the flags of `sublet ledger serve --help`.
# What /etc/sublet/cluster.env sets comes first.
certs: /etc/sublet/broker
