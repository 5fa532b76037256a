"""A black-box audit: workers record their calls during faults, and a checker judges the record."""
