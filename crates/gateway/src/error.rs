//! Why a gateway cannot start or use its outbox, in words that say what to do.

use std::io;
use std::net::SocketAddr;

use tidelog_core::{Digest, Validity};

const RUNBOOK: &str = "see \"A lost or damaged outbox\" in docs/gateway.md";

/// Something that the operator has to see to.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error(
        "others can reach {0}, and could pay in this firm's name\n\
         remedy: listen on 127.0.0.1, or give both --listen-identity and --listen-token-file"
    )]
    Exposed(SocketAddr),

    #[error("the applications' token is empty\nremedy: write `openssl rand -hex 32` to its file")]
    EmptyToken,

    #[error(
        "the gateway's certificate or key is unusable: {0}\n\
         remedy: put the certificate chain and its key in one PEM file"
    )]
    Tls(String),

    #[error("cannot listen on {0}: {1}\nremedy: choose another --listen, or stop what uses it")]
    Listen(SocketAddr, io::Error),

    #[error("{0}\nremedy: raise the hard limit on open files (`ulimit -n`, or `LimitNOFILE`)")]
    Descriptors(tidelog_listener::Error),

    #[error("a lifetime must be 1 to {} slots", Validity::LONGEST)]
    Lifetime,

    #[error(
        "--dir holds no outbox\n\
         remedy: check the path, and that its disk is mounted. Give --new only for a gateway's first \
         start, since a new outbox knows no key; if one is lost, {RUNBOOK}"
    )]
    NoOutbox,

    #[error(
        "{0}/ is older than the rest of the outbox, and lacks keys that have been paid\n\
         remedy: delete nothing, and put the newer one in its place; if that is lost, {RUNBOOK}"
    )]
    PutBack(&'static str),

    #[error(
        "the outbox belongs to cluster {found}, and this is {expected}\n\
         remedy: name that cluster's file with --cluster, or use another --dir"
    )]
    Foreign { found: Digest, expected: Digest },

    #[error("the outbox has format {0}, which is unknown\nremedy: run the release that wrote it")]
    Format(u32),

    #[error("{0}{remedy}", remedy = remedy(.0))]
    Store(tidelog_store::Error),

    #[error("the index of keys failed: {0}")]
    Index(String),

    #[error("a payment that was not waiting for an outcome was given one")]
    Unasked,

    #[error("cannot start the outbox's thread: {0}")]
    Thread(io::Error),
}

impl From<tidelog_store::Error> for Error {
    fn from(error: tidelog_store::Error) -> Self {
        Self::Store(error)
    }
}

impl From<tidelog_listener::Error> for Error {
    fn from(error: tidelog_listener::Error) -> Self {
        use tidelog_listener::Error::*;
        match error {
            Listen(address, error) => Self::Listen(address, error),
            Certificate(problem) => Self::Tls(problem.into()),
            Crowded { .. } | Descriptors { .. } => Self::Descriptors(error),
        }
    }
}

fn remedy(error: &tidelog_store::Error) -> String {
    match error {
        tidelog_store::Error::Damaged(_) => {
            format!("\nremedy: delete nothing, since a forgotten key can be paid twice; {RUNBOOK}")
        }
        _ => String::new(),
    }
}
