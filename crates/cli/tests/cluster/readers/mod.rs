//! Readers and verifiers beside nodes that lag, have left or have lost their keys.

mod lagging;
mod named_nodes;
mod retired_keys;
