apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-admin
data: {{ toJson .Values.adminFiles }}
---
apiVersion: v1
kind: Pod
metadata:
  name: {{ .Release.Name }}-status
  annotations: {helm.sh/hook: test}
spec: {{- include "dockslip.adminPodSpec" (dict "root" . "args" (list "status")) | nindent 2 }}
{{- range toStrings .Values.removedNodes }}
---
# Runs before the node's StatefulSet is deleted. If it fails, the upgrade deletes nothing.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-remove-{{ . }}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    spec: {{- include "dockslip.adminPodSpec" (dict "root" $ "args" (list "node" "remove" .)) | nindent 6 }}
{{- end }}
