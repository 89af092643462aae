apiVersion: batch/v1
kind: Job
metadata:
  name: squares
spec:
  completions: 4
  parallelism: 4
  completionMode: Indexed
  # Counted for each index, so that the pause after one pod's kill does not hold up the others.
  backoffLimitPerIndex: 2
  podFailurePolicy:
    rules:
      # A kill to give capacity back is not the pod's fault. Without this rule, each would count as a failure.
      - action: Ignore
        onPodConditions: [{type: DisruptionTarget}]
      # Its replacement would be rejected too.
      - action: FailJob
        onPodConditions: [{type: sublet.example/Rejected}]
  template:
    spec:
      schedulerName: sublet
      restartPolicy: Never
      automountServiceAccountToken: false
      containers:
        - name: square
          image: docker.io/library/busybox:1.36
          command: [sh, -c, 'echo "$JOB_COMPLETION_INDEX squared is $((JOB_COMPLETION_INDEX * JOB_COMPLETION_INDEX))"']
          resources:
            requests: {cpu: 100m, memory: 64Mi}
