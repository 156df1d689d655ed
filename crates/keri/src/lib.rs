//! KERI 1.0 key event logs: CESR codec, validation and duplicity detection.
