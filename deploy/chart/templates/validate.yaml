{{- if not .Values.image }}
{{- fail "image is missing; expected an image that extends deploy/Dockerfile with the application" }}
{{- end }}
{{- if not .Values.nodes }}
{{- fail "nodes is missing; expected the output of 'dockslip helm-values' as a values file" }}
{{- end }}
{{- $names := list .Release.Name (print .Release.Name "-admin") }}
{{- $ids := list }}
{{- $zones := list "" }}
{{- range .Values.nodes }}
{{- if not (regexMatch (printf `^[a-z]([-a-z0-9]{0,48}[a-z0-9])?\.%s\.svc(\..+)?$` $.Release.Namespace) .host) }}
{{- fail (printf "node %v has the host %s; expected NAME.%s.svc, where NAME has up to 50 characters" .id .host $.Release.Namespace) }}
{{- end }}
{{- $name := include "dockslip.nodeName" . }}
{{- if has $name $names }}
{{- fail (printf "node %v has the host %s, but the release or another node uses the name %s" .id .host $name) }}
{{- end }}
{{- if not .zone }}
{{- fail (printf "node %v has no zone; expected --zones in 'dockslip init' and 'dockslip init-nodes'" .id) }}
{{- end }}
{{- $names = append $names $name }}
{{- $ids = append $ids (toString .id) }}
{{- $zones = append $zones .zone }}
{{- end }}
{{- if not (has .Values.updateZone $zones) }}
{{- fail (printf "updateZone is %s; expected one of %s" .Values.updateZone (rest $zones | uniq | join ", ")) }}
{{- end }}
{{- range toStrings .Values.removedNodes }}
{{- if not (has . $ids) }}
{{- fail (printf "removedNodes has %s; expected ids from %s" . (join ", " $ids)) }}
{{- end }}
{{- end }}
{{- if and .Values.bootstrap (not .Release.IsInstall) }}
{{- fail "bootstrap is true in an upgrade; expected false. A node with a new volume recovers from its peers" }}
{{- end }}
