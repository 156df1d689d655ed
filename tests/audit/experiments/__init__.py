"""Runs in federations of their own, for promises that the random load would mask."""
