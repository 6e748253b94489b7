{{- range include "dockslip.members" . | fromJsonArray }}
{{- $name := include "dockslip.nodeName" . }}
{{- $labels := set (include "dockslip.nodeLabels" $ | fromYaml) "dockslip.dev/node" $name }}
{{- $properties := index .files "node.properties" | b64dec }}
{{- $settings := include "dockslip.startupSettings" $properties }}
{{- $files := deepCopy .files }}
{{- /* A pod outside updateZone restarts with its old image, so it must keep its old settings. */}}
{{- if and (ne .zone $.Values.updateZone) (lookup "apps/v1" "StatefulSet" $.Release.Namespace $name) }}
{{- with lookup "v1" "Secret" $.Release.Namespace $name }}
{{- $currentSettings := include "dockslip.startupSettings" (index .data "node.properties" | b64dec) }}
{{- if ne $currentSettings $settings }}
{{- $securityLines := regexFindAll `(?m)^[ \t]*security\..*` $properties -1 }}
{{- $lines := append (prepend $securityLines (trim $currentSettings)) "" }}
{{- $_ := set $files "node.properties" (join "\n" $lines | b64enc) }}
{{- end }}
{{- end }}
{{- end }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ quote $name }}
data: {{ toJson $files }}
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
      annotations: {{ set (deepCopy $.Values.podAnnotations) "dockslip.dev/settings-checksum" (sha256sum $settings) | toJson }}
    spec:
      {{- $args := list "server" "--config" "/etc/dockslip/node.properties" }}
      {{- include "dockslip.podSpec" (dict "root" $ "node" . "args" $args "secretName" $name) | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "dockslip.claimSpec" $ | nindent 8 }}
{{- end }}
{{- end }}
