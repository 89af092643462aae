# Settings of sublet-scheduler.service. The keys are the flags of `sublet scheduler --help`.
# What /etc/sublet/cluster.env sets comes first.
certs: /etc/sublet/scheduler
# pool: default
# secrets-key: /etc/sublet/scheduler/secrets.key # Needed for `sublet secret set`. See secrets.md.
# name: queue1 # Which of SUBLET_REPLICAS this is, if its certificate has another name.
