//! The outbox in PostgreSQL, against real servers. `checks/all` installs one.
//!
//! `contract`, `rivals` and `room` call the outbox itself, with outcomes that are made up. `faults` and
//! `losses` run real gateways and validators.

mod contract;
mod faults;
mod fixture;
mod losses;
mod rivals;
mod room;
