//! The lab runs a [`scenario`] on real validator processes and judges what came of it.
//!
//! ```text
//!                  ┌─ links ──────┐
//! scenario ─▶ run ─┼─ validators ─┼─▶ gauges ─┬─▶ record ─▶ verdict ─▶ report
//!                  ├─ gateways ───┘           │
//!                  └─ clients ────────────────┘
//! ```
//!
//! Each of several [`machines`] runs its part and writes a record; the verdict merges them.

pub mod children;
pub mod clients;
mod gateways;
mod gauges;
pub mod links;
pub mod machines;
pub mod record;
pub mod report;
pub mod resident;
pub mod run;
pub mod scenario;
mod slow_disks;
pub mod validators;
pub mod verdict;
mod words;
