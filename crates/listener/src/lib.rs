//! The front of a validator's client port, and of a gateway's port.

pub mod browsers;
