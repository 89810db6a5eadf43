apiVersion: v2
name: tiermem
description: Tiered long-term memory for AI agents
type: application
version: 0.1.0
appVersion: 0.1.0
