"""Offers probe and prefetch over HTTP, for routers. docs/routers.md describes the requests.

Each caller's token is tried on the pool as a client's own, so the pool alone decides what it may see.
"""
