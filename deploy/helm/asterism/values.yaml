# "node", "randomness" or "relay". Required.
role: ""
# The image of deploy/Dockerfile in your registry. Required.
image: ""
# Unpacks the initial state of nodes and randomness replicas. It needs sh and tar.
shellImage: busybox:1.37

# One entry per process. Required. A Secret of the same name has the files of its directory.
servers: []
# - name: node-1
#   zone: eu-west-1a                  # The value of topology.kubernetes.io/zone
#   certificateSecret: node-1-public  # Optional: a kubernetes.io/tls Secret, mounted as tls/

# The --base-port of the party's `init` command. The default is 7400, 7500 or 7600, by role.
basePort: 0

storage:
  # The default is 250Gi for a node, 1Gi for a randomness replica and 1Ti for a relay.
  size: ""
  # It must provide ext4 or XFS without snapshots. The default is the cluster's.
  className: ""

# A PersistentVolumeClaim that all nodes share, if the report log is the directory /report-log.
reportLogClaim: ""

resources:
  requests:
    cpu: "4"
    memory: 8Gi

service:
  # LoadBalancer adds a Service per server for the port that other parties and clients use.
  type: ClusterIP
  annotations: {}
