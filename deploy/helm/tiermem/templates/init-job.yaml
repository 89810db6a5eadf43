{{- define "tiermem.initPod" -}}
restartPolicy: OnFailure
{{- include "tiermem.podSettings" . }}
containers:
  - name: init
    {{- include "tiermem.containerSettings" . | nindent 4 }}
    args:
      - init
      - --timeout=10m
      - --endpoints={{ include "tiermem.seedEndpoints" . }}
    env:
      - {name: TIERMEM_CREDENTIALS, value: /etc/tiermem/credentials}
      - {name: TIERMEM_SERVER_NAME, value: {{ .Values.tls.serverName | quote }}}
    resources:
      requests: {cpu: 100m}
      limits: {memory: 256Mi}
    volumeMounts:
      - {name: credentials, mountPath: /etc/tiermem/credentials}
volumes:
  - {{ include "tiermem.credentialsVolume" . | indent 4 | trim }}
{{- end }}
{{- if .Values.init }}
# It is no hook, because `helm install --wait` would run that only after the nodes are ready.
apiVersion: batch/v1
kind: Job
metadata:
  # The pod of a Job is immutable. A second `init` changes nothing and succeeds.
  name: {{ .Release.Name }}-init-{{ include "tiermem.initPod" . | sha256sum | trunc 8 }}
  labels: {{- include "tiermem.labels" . | nindent 4 }}
spec:
  backoffLimit: 100
  template:
    metadata:
      labels: {{- include "tiermem.labels" . | nindent 8 }}
    spec: {{- include "tiermem.initPod" . | nindent 6 }}
{{- end }}
