"""Runs a cluster of real processes on loopback and injects faults."""
