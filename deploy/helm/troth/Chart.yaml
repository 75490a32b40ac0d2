apiVersion: v2
name: troth
description: The replicas of one organization of a Troth federation
type: application
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.27.0-0"
