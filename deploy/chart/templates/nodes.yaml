{{- range include "dockslip.members" . | fromJsonArray }}
{{- $name := include "dockslip.nodeName" . }}
{{- $labels := set (include "dockslip.nodeLabels" $ | fromYaml) "dockslip.dev/node" $name }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ quote $name }}
data: {{ toJson .files }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ quote $name }}
  labels: {{ toJson $labels }}
spec:
  clusterIP: None
  # Nodes become ready by reaching each other.
  publishNotReadyAddresses: true
  selector: {{ toJson $labels }}
  ports:
    - {name: client, port: {{ .client_port }}}
    - {name: https, port: {{ .http_port }}}
    - {name: peer, port: {{ .peer_port }}}
{{- if not $.Values.bootstrap }}
---
# One per node, because each has its own key and zone, and any one can be removed.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote $name }}
  labels: {{ toJson $labels }}
spec:
  serviceName: {{ quote $name }}
  replicas: 1
  podManagementPolicy: Parallel
  updateStrategy:
    type: RollingUpdate
    rollingUpdate:
      # Pods below this ordinal keep their version.
      partition: {{ eq .zone $.Values.updateZone | ternary 0 1 }}
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
      {{- /* The security settings reload without a restart. */}}
      {{- $settings := regexReplaceAll `(?m)^\s*(security\.|#).*\n?` (index .files "node.properties" | b64dec) "" }}
      annotations: {{ set (deepCopy $.Values.podAnnotations) "dockslip.dev/settings-checksum" (sha256sum $settings) | toJson }}
    spec:
      {{- $args := list "server" "--config" "/etc/dockslip/node.properties" }}
      {{- include "dockslip.podSpec" (dict "root" $ "node" . "args" $args "secretName" $name) | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "dockslip.claimSpec" $ | nindent 8 }}
{{- end }}
{{- end }}
