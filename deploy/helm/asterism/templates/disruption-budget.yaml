apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-{{ .Values.role }}
  labels: {{- include "asterism.labels" . | nindent 4 }}
spec:
  minAvailable: {{ sub (len .Values.servers) 1 }}
  selector:
    matchLabels: {{- include "asterism.labels" . | nindent 6 }}
