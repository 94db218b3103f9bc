{{/* What differs between the roles. The ports are consecutive, and the second has /healthz. */}}
{{- define "asterism.role" -}}
{{- $roles := dict
  "node" (dict "basePort" 7400 "ports" (list "public" "admin" "peer") "scheme" "HTTPS" "size" "250Gi")
  "randomness" (dict "basePort" 7500 "ports" (list "public" "admin") "scheme" "HTTP" "size" "1Gi")
  "relay" (dict "basePort" 7600 "ports" (list "public" "admin" "peer") "scheme" "HTTP" "size" "1Ti") -}}
{{- mergeOverwrite (get $roles .Values.role) (dict "basePort" (.Values.basePort | default (get $roles .Values.role).basePort)) | toYaml -}}
{{- end -}}

{{- define "asterism.labels" -}}
app.kubernetes.io/name: asterism
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: {{ .Values.role }}
{{- end -}}

{{- define "asterism.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
{{- end -}}
