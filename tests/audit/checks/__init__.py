"""The checks of a history against the promises."""
