"""Process control, proxies and the recording HTTP client."""
