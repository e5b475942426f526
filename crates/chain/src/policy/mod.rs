//! Guesses: which validator to use, when to send, how much, and how long to wait. A mistake here costs
//! time. Nothing here can sign, or settle a key.

mod back_off;
mod broken_uploads;
mod carriers;
mod choosing;
mod clock_reports;
mod contest;
mod flights;
mod hedging;
mod idle_time;
#[cfg(test)]
mod model;
mod network;
mod parameters;
mod patience;
mod penalty;
mod polls;
mod pool;
mod questions;
mod resigning;
mod speeds;
mod standing;
mod stream;
mod upload_times;
mod usual;

pub(crate) use back_off::BackOff;
pub(crate) use carriers::{Carriers, Outstanding};
pub(crate) use choosing::Unsigned;
pub(crate) use idle_time::idle_batch_at;
pub(crate) use network::Network;
pub(crate) use polls::Polls;
pub(crate) use questions::Questions;
pub(crate) use resigning::{Due, Resigning};
