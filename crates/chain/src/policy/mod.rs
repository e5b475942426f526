//! Guesses: which validator to use, when to send, how much, and how long to wait. A mistake here costs
//! time. Nothing here can sign, or settle a key.

mod back_off;
mod brief_stays;
mod broken_uploads;
mod carriers;
mod clock_reports;
mod failover;
mod idle_time;
mod network;
mod notice;
mod parameters;
mod patience;
mod polls;
mod probes;
mod questions;
mod resigning;
mod stream;
mod survey;
mod upload_window;

pub(crate) use back_off::BackOff;
pub(crate) use carriers::{Carriers, Outstanding};
pub(crate) use idle_time::idle_batch_at;
pub(crate) use network::Network;
pub(crate) use polls::Polls;
pub(crate) use probes::Unsigned;
pub(crate) use questions::Questions;
pub(crate) use resigning::{Due, Resigning};
