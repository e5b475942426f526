//! What an operator can get wrong, and why a request is turned away. Each server adds its own remedies.

use std::io;
use std::net::SocketAddr;

/// Why a port cannot open, or take on new settings.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("clients will reject the certificate, which {0}")]
    Certificate(&'static str),
    #[error("{listed} clients are listed, and {connections} connections are enough for {most}")]
    Crowded { listed: usize, connections: usize, most: usize },
    #[error("this process may open only {limit} files; it needs {least}, and can use {ample}")]
    Descriptors { limit: usize, least: usize, ample: usize },
}

/// Why a certificate and a key cannot be served.
#[derive(Debug, thiserror::Error)]
#[error("{part}: {problem}")]
pub struct UnusablePem {
    /// `certificate` or `key`.
    pub part: &'static str,
    /// What is wrong with it.
    pub problem: String,
}

/// Why a request has no permit, or its body was not taken. Nothing was done.
#[derive(Clone, Debug)]
pub enum Denial {
    /// It shows no credential that is on the list.
    Unknown,
    /// It has no token, and may come from a web page of another origin.
    Foreign,
    /// Its client is at one of its limits.
    Busy(String),
    /// It is malformed.
    Invalid(String),
    /// A gRPC message is flagged as compressed, in a call that names no compression.
    Misframed,
    /// It took too long, or its connection is closing.
    Unavailable(String),
}

impl Denial {
    pub(crate) fn busy(client: &str, what: &str) -> Self {
        Self::Busy(format!("client \"{client}\" {what}"))
    }
}
