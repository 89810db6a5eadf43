{{- $service := print .Release.Name "." .Release.Namespace }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tiermem.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.replicas }}
  serviceName: {{ .Release.Name }}-nodes
  # A node is ready only with a quorum, so the first one must not block the start of the others.
  podManagementPolicy: Parallel
  # A rolling update restarts one node at a time, this long after the previous one has caught up.
  minReadySeconds: 15
  selector:
    matchLabels: {{- include "tiermem.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tiermem.nodeLabels" . | nindent 8 }}
      annotations:
        checksum/config: {{ include "tiermem.config" . | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      {{- include "tiermem.podSettings" . | indent 6 }}
      # On SIGTERM the node hands over its leaderships and flushes its index.
      terminationGracePeriodSeconds: 90
      {{- if .Values.onePodPerHost }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tiermem.nodeLabels" . | nindent 18 }}
      {{- end }}
      {{- if .Values.spreadOverZones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "tiermem.nodeLabels" . | nindent 14 }}
      {{- end }}
      containers:
        - name: node
          {{- include "tiermem.containerSettings" . | nindent 10 }}
          args:
            - node
            - run
            - --name=$(POD_NAME)
            - --zone=$(ZONE)
            - --data-dir=/var/lib/tiermem/node
            - --config=/etc/tiermem/config/tiermem.toml
            - --listen=0.0.0.0:{{ .Values.port }}
            - --advertise-host=$(POD_NAME).{{ include "tiermem.nodeDomain" . }}
            - --join={{ include "tiermem.seedEndpoints" . }}
            - --log-format=json
            {{- if not .Values.tls.secret }}
            - --tls-name={{ concat (list .Release.Name $service (print $service ".svc") (print $service ".svc.cluster.local")) .Values.tls.extraNames | join "," }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: TIERMEM_CREDENTIALS, value: /etc/tiermem/credentials}
            - {name: TIERMEM_SERVER_NAME, value: {{ .Values.tls.serverName | quote }}}
            # For commands that run through `kubectl exec`.
            - {name: TIERMEM_ENDPOINTS, value: "127.0.0.1:{{ .Values.port }}"}
          {{- with .Values.archive.secret }}
          envFrom:
            - secretRef: {name: {{ . | quote }}}
          {{- end }}
          ports:
            - {name: grpc, containerPort: {{ .Values.port }}}
            - {name: peer, containerPort: {{ add .Values.port 1 }}}
            - {name: https, containerPort: {{ add .Values.port 2 }}}
          # The port answers only after the node has recovered its state.
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/live}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 720
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/live}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/ready}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tiermem}
            - {name: config, mountPath: /etc/tiermem/config}
            - {name: credentials, mountPath: /etc/tiermem/credentials}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        - {{ include "tiermem.credentialsVolume" . | indent 10 | trim }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size | quote }}}
