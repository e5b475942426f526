//! The machine that chooses a read's sources, alone and in simulated time.

mod endings;
mod liars;
mod mirrors;
mod overdue;
mod world;
