apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tiermem.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "tiermem.nodeLabels" . | nindent 4 }}
  ports:
    - {name: grpc, port: {{ .Values.port }}, targetPort: grpc}
    - {name: https, port: {{ add .Values.port 2 }}, targetPort: https}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "tiermem.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others by these names.
  publishNotReadyAddresses: true
  selector: {{- include "tiermem.nodeLabels" . | nindent 4 }}
  ports:
    - {name: peer, port: {{ add .Values.port 1 }}, targetPort: peer}
