"""The faults. Each one leaves every process running and connected."""
