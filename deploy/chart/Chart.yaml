apiVersion: v2
name: dockslip
description: A Dockslip cluster, from the files of `dockslip init`. See docs/kubernetes.md.
version: 0.1.0
kubeVersion: ">=1.25.0-0"
