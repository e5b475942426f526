//! The lab's tests, as one program.

mod scenarios;
