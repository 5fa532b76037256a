"""The black-box history audit of documented behaviour (docs/development/testing.md)."""
