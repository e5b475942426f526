//! The ordering half of a validator. It is the only place where the rules and the policy meet: it
//! tells the policy what has happened, asks it what to do, and has the rules do that.

mod catch_up;
mod clog;
mod handover;
mod machine;
mod own_lane;
mod views;

pub use machine::{Orderer, Setup};
