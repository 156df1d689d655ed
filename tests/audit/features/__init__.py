"""Workloads for transcripts, files, channels, delegations and access lists."""
