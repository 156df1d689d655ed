"""Runs a federation of real processes on loopback."""
