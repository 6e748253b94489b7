{{/*
A node that is bootstrapped after the loss of its volume would vote without its earlier promises.
So no pod of a node can bootstrap, and a release that bootstraps runs no node.
*/}}
{{- if .Values.bootstrap }}
{{- range .Values.nodes }}
{{- $name := include "dockslip.nodeName" . }}
{{- $claimName := printf "data-%s-0" $name }}
{{- if lookup "v1" "PersistentVolumeClaim" $.Release.Namespace $claimName }}
{{- fail (printf "bootstrap is true, but the claim %s exists; install without bootstrap to use its data" $claimName) }}
{{- end }}
{{- if .founder }}
---
# The node's StatefulSet finds this claim by its name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $claimName }}
  labels: {{- include "dockslip.nodeLabels" $ | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "dockslip.claimSpec" $ | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-bootstrap
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      {{- $args := list "bootstrap" "--config" "/etc/dockslip/node.properties" }}
      {{- include "dockslip.podSpec" (dict "root" $ "node" . "args" $args "secretName" $name "claimName" $claimName) | nindent 6 }}
{{- end }}
{{- end }}
{{- end }}
