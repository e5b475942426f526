//! The lab's tests, as one program.

mod links;
mod made_up;
mod metrics;
mod promises;
mod report;
mod runs;
mod scenarios;
mod traffic;
mod wire;
