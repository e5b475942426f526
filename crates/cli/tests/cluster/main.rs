//! The `tidelog` binary from outside: real processes, sockets and disks.

mod blocked_logs;
mod changes;
mod clocks;
mod commands;
mod crashes;
mod credentials;
mod earlier_log;
mod exhaustion;
mod export;
mod failing_reads;
mod founding;
mod gateway;
mod harness;
mod homes;
mod liars;
mod manual;
mod members;
mod mirrors;
mod old_blocks;
mod old_disks;
mod operators;
mod outsiders;
mod payees;
mod payments;
mod port_claims;
mod ports;
mod read_errors;
mod readers;
mod receipt_texts;
mod reference;
mod refusals;
mod reloads;
mod revocations;
mod runbooks;
#[allow(dead_code, reason = "the store's tests use the rest")]
#[path = "../../../store/tests/store/s3_server.rs"]
mod s3_server;
mod secrecy;
mod signing;
mod small_disk;
mod storage;
mod survivors;
mod time;
mod upgrade;
mod wire_versions;
mod wrong_clocks;
