//! The client port and the client library together, on four validators inside this process.

mod access;
mod batch_receipts;
mod cheats;
mod connections;
mod http;
mod metrics;
mod raw;
mod reads;
mod reload;
mod retry_cache;
mod stalls;
mod submissions;
mod windows;
