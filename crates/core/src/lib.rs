//! What a stranger needs to verify the log.
