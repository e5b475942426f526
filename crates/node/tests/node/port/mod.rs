//! The client port and the client library together, on four validators inside this process.

mod access;
mod archive;
mod behind;
mod browsers;
mod carrying;
mod cheats;
mod connections;
mod cut_off;
mod http;
mod liars;
mod metrics;
mod old_retries;
mod page_receipts;
mod payments;
mod rates;
mod raw;
mod reads;
mod recalls;
mod reload;
mod retry_cache;
mod stalls;
mod submissions;
mod topics;
mod vote_only;
mod windows;
mod write_errors;
