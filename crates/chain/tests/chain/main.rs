//! Copies of one account's gateway against a model of the log, which makes real blocks and has no acks.

mod carriers;
mod clocks;
mod copy;
mod cut_over;
mod deadlines;
mod device;
mod log;
mod packing;
mod parties;
mod reading;
mod retention;
mod schedules;
mod sealing;
mod timing;
mod traps;
mod world;
