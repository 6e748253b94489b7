# The HTTP API of the nodes that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
spec:
  selector: {{- include "dockslip.nodeLabels" . | nindent 4 }}
  ports:
    - {name: https, port: 7401, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "dockslip.nodeLabels" . | nindent 6 }}
