//! Drafting and approving charters, with no process running.

mod coin;
mod consortium;
mod drafts;
mod files;
mod parties;
mod revocations;
mod room;
