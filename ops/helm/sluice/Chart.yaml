apiVersion: v2
name: sluice
description: A search cluster with OpenSearch's API, whose only durable state is a bucket
type: application
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.30.0-0"
