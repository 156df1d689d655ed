"""A black-box audit of the documented promises. See README.md."""
