# Settings of sublet-agent.service. The keys are the flags of `sublet agent --help`.
# What /etc/sublet/cluster.env sets comes first.
certs: /etc/sublet/agent
# services: ['unit=web.service cpu=4 memory=8Gi']
# ushers: auto
# labels: {zone: a}
