//! The lab runs a [`scenario`] on real validator processes and judges what came of it.

pub mod children;
pub mod links;
pub mod machines;
pub mod scenario;
