apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tiermem.labels" . | nindent 4 }}
data:
  tiermem.toml: | {{- include "tiermem.config" . | nindent 4 }}
