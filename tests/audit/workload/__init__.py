"""The applications that load and observe the federation."""
