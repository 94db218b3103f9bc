"""Scenarios that show the open bugs of docs/known-issues.md on real processes."""
