apiVersion: v2
name: holdup
description: A live critical-path analyzer for dataflow jobs
version: 0.7.0
appVersion: "0.7.0"
kubeVersion: ">=1.25.0-0"
