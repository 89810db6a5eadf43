apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tiermem.labels" . | nindent 4 }}
spec:
  # Each shard then still tolerates one failure.
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tiermem.nodeLabels" . | nindent 6 }}
