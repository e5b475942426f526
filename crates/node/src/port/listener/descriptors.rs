//! How many connections the port may hold, and how they are shared out.
//!
//! A process has one limit on open files. The mesh and the stores come first, since a validator
//! that cannot open a file stops voting. Clients get what is left.

use rustix::process::{Resource, getrlimit};

use crate::port::PortError;

/// For all but the mesh and the clients. The stores cache 32 open files, and each of some 30 threads
/// may hold two more. The rest is for the archive's connections, name look-ups, the runtimes and
/// the standard streams, with as much again to spare.
const STORE_DESCRIPTORS: usize = 256;
const MOST_CONNECTIONS: usize = 4096;
const LEAST_CONNECTIONS: usize = 64;
/// Strangers get one connection in this many.
const STRANGERS_PART: usize = 8;
/// What a client needs for submitting, following and asking, and one to replace a broken one.
const LEAST_PER_CLIENT: usize = 4;
/// How many more connections than requests a client may have.
const IDLE_PER_CLIENT: usize = 16;

/// The connections that this process can afford for clients, in a cluster of `validators`.
pub fn connection_limit(validators: usize) -> Result<usize, PortError> {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let reserved = tidelog_net::max_descriptors(validators) + STORE_DESCRIPTORS;
    let (least, ample) = (reserved + LEAST_CONNECTIONS, reserved + MOST_CONNECTIONS);
    if limit < least {
        return Err(PortError::Descriptors { limit, least, ample });
    }
    Ok(limit.min(ample) - reserved)
}

#[derive(Default)]
pub struct Shares {
    pub strangers: usize,
    per_client: usize,
}

impl Shares {
    pub fn new(connections: usize, clients: usize) -> Result<Self, PortError> {
        let strangers = connections / STRANGERS_PART;
        // One is kept free, so that a new connection can be accepted before another is evicted.
        let known = connections.saturating_sub(strangers + 1);
        let per_client = known / clients.max(1);
        if per_client < LEAST_PER_CLIENT {
            return Err(PortError::Setting {
                problem: format!(
                    "`port.clients` has {clients} entries, and {connections} connections are \
                     enough for {}",
                    known / LEAST_PER_CLIENT
                ),
                remedy: match connections < MOST_CONNECTIONS {
                    true => "list fewer, or raise the limit on open files (`ulimit -n`)",
                    false => "list fewer, and let them share a gateway",
                }
                .into(),
            });
        }
        Ok(Self { strangers, per_client })
    }

    /// The share of a client that may have `requests` open.
    pub fn client(&self, requests: usize) -> usize {
        self.per_client.min(requests + IDLE_PER_CLIENT)
    }
}
