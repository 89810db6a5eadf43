{{- define "tiermem.labels" -}}
app.kubernetes.io/name: tiermem
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "tiermem.nodeLabels" -}}
{{ include "tiermem.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{- define "tiermem.nodeDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Only the first five, so that a change of `replicas` restarts no pod. */}}
{{- define "tiermem.seedEndpoints" -}}
{{- range $index := until 5 -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-{{ $index }}.{{ include "tiermem.nodeDomain" $ }}:{{ $.Values.port }}
{{- end -}}
{{- end }}

{{/* Helm reads all numbers as floats, which `toToml` would print as such. */}}
{{- define "tiermem.tomlKeys" -}}
{{- range $key, $value := .table -}}
{{- if kindIs "map" $value -}}
{{ include "tiermem.tomlKeys" (dict "table" $value "prefix" (print $.prefix $key ".")) }}
{{- else -}}
{{ $.prefix }}{{ $key }} = {{ toJson $value }}
{{ end -}}
{{- end -}}
{{- end }}

{{- define "tiermem.config" -}}
{{- $archive := dict "url" .Values.archive.url -}}
{{- with .Values.archive.endpoint }}{{ $_ := set $archive "endpoint" . }}{{ end -}}
{{ include "tiermem.tomlKeys" (dict "table" (merge (dict "archive" $archive) .Values.config) "prefix" "") | trim }}
{{- end }}

{{/* What the pods of the nodes and of the init job share. */}}
{{- define "tiermem.podSettings" -}}
{{- with .Values.serviceAccountName }}
serviceAccountName: {{ . | quote }}
{{- end }}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tiermem.containerSettings" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "tiermem.credentialsVolume" -}}
name: credentials
projected:
  defaultMode: 0440
  sources:
    {{- if .Values.tls.secret }}
    - secret:
        name: {{ .Values.credentialsSecret | quote }}
        items:
          - {key: ca.key, path: cluster.key}
          - {key: admin.token, path: admin.token}
    - secret:
        name: {{ .Values.tls.secret | quote }}
        items:
          - {key: ca.crt, path: ca.pem}
          - {key: tls.crt, path: tls.crt}
          - {key: tls.key, path: tls.key}
    {{- else }}
    - secret:
        name: {{ .Values.credentialsSecret | quote }}
    {{- end }}
{{- end }}
