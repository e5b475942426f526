//! Readers and verifiers beside nodes that lag, have left or have lost their keys.

pub mod forks;
mod gateway_limits;
mod lagging;
mod named_nodes;
mod retired_keys;
mod slow_reads;
mod stale;
