//! TLS links, the group-commit store and the state machine driver.
