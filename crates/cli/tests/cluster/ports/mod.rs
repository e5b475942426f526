//! What a validator's port and a gateway's must do alike, and what their standards ask of them.

mod bursts;
mod certificates;
mod encodings;
mod quoted_keys;
mod revoked_streams;
mod secrets;
mod small_frames;
