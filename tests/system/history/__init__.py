"""The black-box history audit (docs/testing.md). It relies only on documented behaviour."""
