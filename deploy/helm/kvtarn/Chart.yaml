apiVersion: v2
name: kvtarn
description: A shared cache for the attention state of language models
type: application
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.27.0-0"
