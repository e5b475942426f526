//! The client port and the client library together, on four validators inside this process.

mod cheats;
mod cluster;
mod door;
mod http;
mod reads;
mod submissions;
