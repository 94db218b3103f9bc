"""A client that implements docs/protocol.md and shares no code with the server."""
