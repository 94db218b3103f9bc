apiVersion: v2
name: asterism
description: The nodes, randomness replicas or relays of an Asterism deployment. Each party installs one release.
type: application
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.25.0-0"
