{{- $role := include "asterism.role" . | fromYaml }}
{{- $hasInitialState := ne .Values.role "relay" }}
{{- range .Values.servers }}
---
# Each server has its own identity, configuration and zone, and so its own StatefulSet.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name | quote }}
  labels: {{- include "asterism.labels" $ | nindent 4 }}
spec:
  serviceName: {{ .name | quote }}
  replicas: 1
  # Otherwise `helm upgrade` would restart all servers at once.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      asterism/server: {{ .name | quote }}
  template:
    metadata:
      labels:
        {{- include "asterism.labels" $ | nindent 8 }}
        asterism/server: {{ .name | quote }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 40
      nodeSelector:
        topology.kubernetes.io/zone: {{ .zone | quote }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "asterism.labels" $ | nindent 18 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      {{- if $hasInitialState }}
      initContainers:
        # Without an archive, an empty claim tells `bootstrap` that this is no first start.
        - name: unpack
          image: {{ $.Values.shellImage | quote }}
          command:
            - sh
            - -euc
            - |
              cd /initial
              if [ -e data ]; then exit; fi
              rm -rf unfinished && mkdir -p unfinished/data
              if [ -e /archive/data.tar ]; then tar -xf /archive/data.tar -C unfinished; else touch unfinished/data/bootstrap-claim; fi
              sync && mv unfinished/data data && sync
          volumeMounts:
            - { name: initial, mountPath: /initial }
            - { name: archive, mountPath: /archive, readOnly: true }
          {{- include "asterism.containerSecurity" $ | nindent 10 }}
        - name: bootstrap
          image: {{ $.Values.image | quote }}
          args: [bootstrap, --config, /var/lib/asterism/config.toml, --from, /initial/data]
          volumeMounts:
            - { name: config, mountPath: /var/lib/asterism, readOnly: true }
            - { name: data, mountPath: /var/lib/asterism/data }
            - { name: initial, mountPath: /initial }
          {{- include "asterism.containerSecurity" $ | nindent 10 }}
      {{- end }}
      containers:
        - name: asterism
          image: {{ $.Values.image | quote }}
          args: [serve, --config, /var/lib/asterism/config.toml]
          ports:
            {{- range $index, $name := $role.ports }}
            - name: {{ $name }}
              containerPort: {{ add $role.basePort $index }}
            {{- end }}
          readinessProbe:
            httpGet: { path: /healthz, port: admin, scheme: {{ $role.scheme }} }
            periodSeconds: 5
            timeoutSeconds: 5
          # /healthz also fails while peers are down, which a restart does not repair.
          startupProbe:
            tcpSocket: { port: admin }
            failureThreshold: 360
          livenessProbe:
            tcpSocket: { port: admin }
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{- toYaml $.Values.resources | nindent 12 }}
          volumeMounts:
            - { name: config, mountPath: /var/lib/asterism, readOnly: true }
            - { name: data, mountPath: /var/lib/asterism/data }
            {{- if .certificateSecret }}
            - { name: certificate, mountPath: /var/lib/asterism/tls, readOnly: true }
            {{- end }}
            {{- if $.Values.reportLogClaim }}
            - { name: report-log, mountPath: /report-log }
            {{- end }}
          {{- include "asterism.containerSecurity" $ | nindent 10 }}
      volumes:
        - name: config
          secret: { secretName: {{ .name | quote }}, defaultMode: 0440 }
        {{- if $hasInitialState }}
        - name: archive
          secret: { secretName: {{ .name }}-initial, defaultMode: 0440, optional: true }
        {{- end }}
        {{- with .certificateSecret }}
        - name: certificate
          secret: { secretName: {{ . | quote }}, defaultMode: 0440 }
        {{- end }}
        {{- with $.Values.reportLogClaim }}
        - name: report-log
          persistentVolumeClaim: { claimName: {{ . | quote }} }
        {{- end }}
  volumeClaimTemplates:
    {{- $sizes := dict "data" ($.Values.storage.size | default $role.size) }}
    {{- if $hasInitialState }}{{ $_ := set $sizes "initial" "1Gi" }}{{ end }}
    {{- range $name, $size := $sizes }}
    - metadata:
        name: {{ $name }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests:
            storage: {{ $size }}
    {{- end }}
{{- end }}
