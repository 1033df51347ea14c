{{/*
One set spans all zones, so that an upgrade stops one node at a time. With a set for each zone, all would roll at once.
It takes the chart's "root", the "role" (node or search), the nodes' "settings" and their "count", which is nil if something else sets it.
*/}}
{{- define "sluice.statefulSet" -}}
{{- $root := .root }}
{{- $values := .root.Values }}
{{- $store := $values.store }}
{{- $name := include "sluice.name" $root }}
{{- $selector := printf "%s\napp.kubernetes.io/component: %s" (include "sluice.selector" $root) .role }}
{{- if eq (empty $store.keysSecret) (not $store.awsCredentials) }}{{ fail "set either store.keysSecret or store.awsCredentials" }}{{ end -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ .role }}
  labels: {{- include "sluice.labels" $root | nindent 4 }}
spec:
  {{- if not (kindIs "invalid" .count) }}
  replicas: {{ .count }}
  {{- end }}
  serviceName: {{ $name }}-nodes
  # No node is ready before its shards have their other copies, so an ordered start would never end.
  podManagementPolicy: Parallel
  {{- if eq .role "search" }}
  persistentVolumeClaimRetentionPolicy: {whenScaled: Delete, whenDeleted: Delete}
  {{- end }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      annotations: {{- toYaml $values.podAnnotations | nindent 8 }}
    spec:
      serviceAccountName: {{ $name }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml $values.image.pullSecrets | nindent 8 }}
      # The notice, then up to 30 s to hand its primaries over, and 10 s to finish its requests.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {{- toYaml .settings.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .settings.tolerations | nindent 8 }}
      topologySpreadConstraints:
        {{- with $values.zoneLabel }}
        - topologyKey: {{ . | quote }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          # A lost zone's machines must not hold the other zones back.
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
        {{- end }}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "sluice.selector" $root | nindent 14 }}
      {{- if $values.zoneLabel }}
      # A pod cannot see its machine's labels. Only this container has a token to ask for them.
      initContainers:
        - name: zone
          {{- include "sluice.container" $root | nindent 10 }}
          command:
            - bash
            - -euo
            - pipefail
            - -c
            - |
              api=$KUBERNETES_SERVICE_HOST
              if [[ $api == *:* ]]; then api="[$api]"; fi
              curl --silent --show-error --fail --retry 5 --cacert /run/sluice/api/ca.crt \
                --header @<(echo "Authorization: Bearer $(</run/sluice/api/token)") \
                "https://$api:$KUBERNETES_SERVICE_PORT/api/v1/nodes/$MACHINE" |
                jq --raw-output '.metadata.labels[env.LABEL] // error("the machine has no label " + env.LABEL)' >/run/sluice/zone/name
          env:
            - {name: LABEL, value: {{ $values.zoneLabel | quote }}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          resources: {{- toYaml .settings.resources | nindent 12 }}
          volumeMounts:
            - {name: api, mountPath: /run/sluice/api, readOnly: true}
            - {name: zone, mountPath: /run/sluice/zone}
      {{- end }}
      containers:
        - name: sluice
          {{- include "sluice.container" $root | nindent 10 }}
          {{- if $values.zoneLabel }}
          command: [bash, -c, 'exec /opt/sluice/bin/sluice "$@" "--zone=$(</run/sluice/zone/name)"', sluice]
          {{- end }}
          args:
            - node
            - --name=$(POD_NAME)
            - --advertise=$(POD_NAME).{{ include "sluice.domain" $root }}
            - {{ print "--bind=" $values.bindAddress | quote }}
            - --port={{ $values.ports.https }}
            - --transport-port={{ $values.ports.transport }}
            # A volume's root may hold lost+found.
            - --dir=/var/lib/sluice/node
            - --security=/run/sluice/security
            - --stop-notice=10s
            - {{ required "set store.bucket" $store.bucket | print "--bucket=" | quote }}
            - --store-rps={{ $store.requestsPerSecond }}
            {{- with $store.url }}
            - {{ print "--store-url=" . | quote }}
            {{- end }}
            {{- with $store.region }}
            - {{ print "--region=" . | quote }}
            {{- end }}
            {{- if $store.awsCredentials }}
            - --aws-credentials
            {{- end }}
            {{- if $store.caSecret }}
            - --store-ca=/run/sluice/store/ca.pem
            {{- end }}
            {{- with $values.clusterUuid }}
            - {{ print "--cluster-uuid=" . | quote }}
            {{- end }}
            {{- if eq .role "search" }}
            - --search-only
            {{- end }}
            {{- range $values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            {{- if and (dig "requests" "cpu" "" (.settings.resources | default dict)) (not (dig "limits" "cpu" "" .settings.resources)) }}
            # The JVM sees a limit, but ignores a request, and would take the whole machine for its own.
            - {name: SLUICE_PROCESSORS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
            {{- end }}
            {{- range $key := $store.keysSecret | empty | ternary list (list "SLUICE_STORE_ACCESS_KEY" "SLUICE_STORE_SECRET_KEY") }}
            - {name: {{ $key }}, valueFrom: {secretKeyRef: {name: {{ quote $store.keysSecret }}, key: {{ $key }}}}}
            {{- end }}
            {{- with $values.extraEnv }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          ports:
            - {name: https, containerPort: {{ $values.ports.https }}}
            - {name: transport, containerPort: {{ $values.ports.transport }}}
          # A node may be unready for an hour while it loads its shards, so only its port shows that it lives.
          startupProbe: {tcpSocket: {port: https}, periodSeconds: 2, failureThreshold: 150}
          livenessProbe: {tcpSocket: {port: https}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /_ready, port: https, scheme: HTTPS}, periodSeconds: 1, failureThreshold: 2}
          resources: {{- toYaml .settings.resources | nindent 12 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/sluice}
            - {name: tmp, mountPath: /tmp}
            - {name: security, mountPath: /run/sluice/security, readOnly: true}
            {{- if $store.caSecret }}
            - {name: store-ca, mountPath: /run/sluice/store, readOnly: true}
            {{- end }}
            {{- if $values.zoneLabel }}
            - {name: zone, mountPath: /run/sluice/zone, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: security
          secret:
            secretName: {{ required "set securitySecret to a Secret with the files of `sluice secure`" $values.securitySecret | quote }}
            defaultMode: 0440
        {{- with $store.caSecret }}
        - name: store-ca
          secret: {secretName: {{ quote . }}, items: [{key: ca.pem, path: ca.pem}]}
        {{- end }}
        {{- if $values.zoneLabel }}
        - {name: zone, emptyDir: {}}
        - name: api
          projected:
            sources:
              - serviceAccountToken: {path: token, expirationSeconds: 600}
              - configMap: {name: kube-root-ca.crt}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .settings.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .settings.storage.size }}}
{{- end }}
