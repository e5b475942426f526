//! How many connections the port may hold, and how they are shared out.
//!
//! A process has one limit on open files. Its stores and its own connections come first, since a
//! validator that cannot open a file stops voting, and a gateway stops paying. Clients get what is left.

use rustix::process::{Resource, getrlimit};

use crate::error::Error;

const LEAST_CONNECTIONS: usize = 64;
/// One connection in this many is in no client's share.
const UNRECOGNISED_PART: usize = 8;
/// Strangers get one connection in this many, which leaves the rest of that part to newcomers.
const STRANGERS_PART: usize = 32;
/// What a client needs for submitting, following and asking, and one to replace a broken one.
const LEAST_PER_CLIENT: usize = 4;
/// How many more connections than requests a client may have.
const IDLE_PER_CLIENT: usize = 16;

/// The connections that this process can afford for clients, up to `most`, if the rest of it needs
/// `reserved` descriptors.
pub fn connection_limit(reserved: usize, most: usize) -> Result<usize, Error> {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let (least, ample) = (reserved + LEAST_CONNECTIONS, reserved + most);
    if limit < least {
        return Err(Error::Descriptors { limit, least, ample });
    }
    Ok(limit.min(ample) - reserved)
}

#[derive(Default)]
pub struct Shares {
    pub strangers: usize,
    per_client: usize,
}

impl Shares {
    /// Refuses more `clients` than so many `connections` are enough for.
    pub fn check(connections: usize, clients: usize) -> Result<(), Error> {
        let most = Self::of_clients(connections) / LEAST_PER_CLIENT;
        match clients.max(1) <= most {
            true => Ok(()),
            false => Err(Error::Crowded { listed: clients, connections, most }),
        }
    }

    pub fn new(connections: usize, clients: usize) -> Self {
        let per_client = (Self::of_clients(connections) / clients.max(1)).max(1);
        Self { strangers: connections / STRANGERS_PART, per_client }
    }

    /// One is kept free, so that a new connection can be accepted before another is evicted.
    fn of_clients(connections: usize) -> usize {
        connections.saturating_sub(connections / UNRECOGNISED_PART + 1)
    }

    /// The share of a client that may have `requests` open.
    pub fn client(&self, requests: usize) -> usize {
        self.per_client.min(requests + IDLE_PER_CLIENT)
    }
}
