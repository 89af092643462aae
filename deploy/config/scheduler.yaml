# Settings of sublet-scheduler.service. The keys are the flags of `sublet scheduler --help`.
# What /etc/sublet/cluster.env sets comes first.
certs: /etc/sublet/scheduler
# pool: default
# name: queue1 # Which of SUBLET_REPLICAS this is, if its certificate has another name.
