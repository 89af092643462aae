# Settings of sublet-authority.service. The keys are the flags of `sublet pki serve --help`.
# What /etc/sublet/cluster.env sets comes first.
# listen: :7402
