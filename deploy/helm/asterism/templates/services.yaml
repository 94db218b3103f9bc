{{- $role := include "asterism.role" . | fromYaml }}
{{- range .Values.servers }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name | quote }}
  labels: {{- include "asterism.labels" $ | nindent 4 }}
spec:
  clusterIP: None
  # A server becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector:
    asterism/server: {{ .name | quote }}
  ports:
    {{- range $index, $name := $role.ports }}
    - name: {{ $name }}
      port: {{ add $role.basePort $index }}
    {{- end }}
{{- if eq $.Values.service.type "LoadBalancer" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}-public
  labels: {{- include "asterism.labels" $ | nindent 4 }}
  annotations: {{- toYaml $.Values.service.annotations | nindent 4 }}
spec:
  type: LoadBalancer
  # The quotas need each client's own address.
  externalTrafficPolicy: Local
  # A server that is not ready still serves what it can, and relays report to any collector.
  publishNotReadyAddresses: true
  selector:
    asterism/server: {{ .name | quote }}
  ports:
    - name: public
      port: {{ add $role.basePort 0 }}
{{- end }}
{{- end }}
