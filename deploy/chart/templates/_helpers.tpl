{{/* The name of a node's Service, StatefulSet and Secret. Takes the node. */}}
{{- define "dockslip.nodeName" -}}
{{ .host | splitList "." | first }}
{{- end }}

{{/* Takes a node.properties, and omits its comments and the settings that reload without a restart. */}}
{{- define "dockslip.startupSettings" -}}
{{ regexReplaceAll `(?m)^\s*(security\.|#).*\n?` . "" }}
{{- end }}

{{/* The nodes that are not in removedNodes, as a JSON array. */}}
{{- define "dockslip.members" -}}
{{- $members := list }}
{{- range .Values.nodes }}
{{- if not (has (toString .id) (toStrings $.Values.removedNodes)) }}
{{- $members = append $members . }}
{{- end }}
{{- end }}
{{- toJson $members }}
{{- end }}

{{/* The labels that all pods of nodes have, and no other pod. */}}
{{- define "dockslip.nodeLabels" -}}
app.kubernetes.io/name: dockslip
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: node
{{- end }}

{{- define "dockslip.claimSpec" -}}
accessModes: [ReadWriteOnce]
{{- with .Values.storage.className }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests:
    storage: {{ .Values.storage.size | quote }}
{{- end }}

{{/*
A pod that runs one command. Takes root, args and secretName. The pod of a node also takes the node,
and claimName unless a StatefulSet supplies the volume.
*/}}
{{- define "dockslip.podSpec" -}}
{{- $values := .root.Values -}}
enableServiceLinks: false
automountServiceAccountToken: false
serviceAccountName: {{ $values.serviceAccountName | default "default" | quote }}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
tolerations: {{ toJson $values.tolerations }}
terminationGracePeriodSeconds: {{ $values.terminationGracePeriodSeconds }}
securityContext:
  runAsNonRoot: true
  runAsUser: 1000
  runAsGroup: 1000
  fsGroup: 1000
  # Without creation times, a change of the files' owner makes a data directory count as a copy.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- $nodeSelector := deepCopy $values.nodeSelector }}
{{- if and .node $values.zoneLabel }}
{{- $_ := set $nodeSelector $values.zoneLabel .node.zone }}
{{- end }}
nodeSelector: {{ toJson $nodeSelector }}
{{- if .node }}
affinity:
  podAntiAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm:
          topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "dockslip.nodeLabels" .root | nindent 14 }}
{{- end }}
containers:
  - name: dockslip
    image: {{ quote $values.image }}
    args: {{ toJson .args }}
    envFrom: {{ toJson $values.envFrom }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    {{- if .node }}
    {{- $dataDirectory := dict "name" "DOCKSLIP_SETTING_NODE_DATA_DIRECTORY" "value" "/data/node" }}
    env: {{ prepend $values.env $dataDirectory | toJson }}
    resources: {{ toJson $values.resources }}
    {{- else }}
    env: {{ toJson $values.env }}
    resources: {requests: {cpu: 100m, memory: 1Gi}, limits: {memory: 1Gi}}
    {{- end }}
    {{- if eq (first .args) "server" }}
    ports:
      - {name: client, containerPort: {{ .node.client_port }}}
      - {name: https, containerPort: {{ .node.http_port }}}
      - {name: peer, containerPort: {{ .node.peer_port }}}
    # There is no liveness probe, because this route also fails while a node catches up.
    readinessProbe:
      httpGet: {scheme: HTTPS, port: https, path: /health/ready}
      periodSeconds: 2
      timeoutSeconds: 5
    {{- end }}
    volumeMounts:
      # A mount with a subPath would not receive new tokens and certificates.
      - {name: files, mountPath: /etc/dockslip, readOnly: true}
      - {name: tmp, mountPath: /tmp}
      {{- if .node }}
      - {name: data, mountPath: /data}
      {{- end }}
volumes:
  - {name: files, secret: {secretName: {{ quote .secretName }}, defaultMode: 288}} # 0440
  - {name: tmp, emptyDir: {}}
  {{- with .claimName }}
  - {name: data, persistentVolumeClaim: {claimName: {{ quote . }}}}
  {{- end }}
{{- end }}

{{/* A pod that runs a command with the admin token. Takes root and args. */}}
{{- define "dockslip.adminPodSpec" -}}
{{- $addresses := list }}
{{- range include "dockslip.members" .root | fromJsonArray }}
{{- $addresses = append $addresses (printf "%s:%d" .host (int .client_port)) }}
{{- end }}
{{- $args := concat .args (list "--client-config" "/etc/dockslip/admin.properties" "--address" (join "," $addresses)) -}}
restartPolicy: Never
{{ include "dockslip.podSpec" (dict "root" .root "args" $args "secretName" (print .root.Release.Name "-admin")) }}
{{- end }}
