//! The lab's tests, as one program.

mod links;
mod scenarios;
mod wire;
