//! Why a gateway cannot start or use its outbox, in words that say what to do.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use tidelog_core::{Digest, Slot, Validity};

/// Something that the operator has to see to.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error(
        "others can reach {0}, and could pay in this firm's name\n\
         remedy: listen on 127.0.0.1, or give both --listen-identity and --applications"
    )]
    Exposed(SocketAddr),

    #[error("the applications' token is empty\nremedy: write `openssl rand -hex 32` to its file")]
    EmptyToken,

    #[error(
        "{path}: {1}\nremedy: mend it as \"Access\" in docs/gateway.md describes",
        path = .0.display()
    )]
    Applications(PathBuf, String),

    #[error(
        "cannot open {path}: {1}\nremedy: give --audit-log a file that the gateway may write",
        path = .0.display()
    )]
    AuditLog(PathBuf, io::Error),

    #[error("{0}{remedy}", remedy = port_remedy(.0))]
    Port(#[from] tidelog_listener::Error),

    #[error("a lifetime must be 1 to {} slots", Validity::LONGEST)]
    Lifetime,

    #[error(
        "the outbox belongs to cluster {found}, and this is {expected}\n\
         remedy: name that cluster's file with --cluster, or use another --dir or --outbox"
    )]
    Foreign { found: Digest, expected: Digest },

    #[error(
        "there is no outbox at that place, and a new one would not know what has been paid\n\
         remedy: check the path and that its disk is mounted, or the database's address. Only if this gateway has never paid, \
         start it once with --new. Otherwise see \"A lost or damaged outbox\" in docs/gateway.md"
    )]
    NoOutbox,

    #[error(
        "this outbox is old or a copy: the log has a payment at slot {0} that another state of it has \
         sent, so it does not know all that has been paid\n\
         remedy: start the gateway on its newest outbox. If that is lost, or two copies have both \
         paid, see \"A lost or damaged outbox\" in docs/gateway.md"
    )]
    OldOrCopied(Slot),

    #[error("the outbox has format {0}, which is unknown\nremedy: run the release that wrote it")]
    Format(u32),

    #[error("{0}{remedy}", remedy = remedy(.0))]
    Store(tidelog_store::Error),

    #[error(
        "this database has lost commits, so it does not know all that has been paid: it is a backup, a \
         copy, or a standby that was not synchronous\n\
         remedy: name the newest database in --outbox. If that is lost, see \"A lost or old database\" \
         in docs/shared-outbox.md"
    )]
    OldDatabase,

    #[error(
        "the outbox's database: {0:#}\n\
         remedy: check --outbox, --outbox-password-file and --outbox-ca, and the rights that \
         docs/shared-outbox.md lists"
    )]
    Database(anyhow::Error),

    #[error("the index of keys failed: {0}")]
    Index(String),

    #[error("a payment that was not waiting for an outcome was given one")]
    Unasked,

    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

impl From<tidelog_store::Error> for Error {
    fn from(error: tidelog_store::Error) -> Self {
        Self::Store(error)
    }
}

fn port_remedy(error: &tidelog_listener::Error) -> &'static str {
    use tidelog_listener::Error::*;
    match error {
        Listen(..) => "\nremedy: choose another --listen, or stop what uses it",
        Tls { .. } => "\nremedy: put the certificate chain and its key in one PEM file",
        Certificate(_) => "",
        Crowded { .. } | Descriptors { .. } => {
            "\nremedy: raise the hard limit on open files (`ulimit -n`, or `LimitNOFILE`)"
        }
    }
}

fn remedy(error: &tidelog_store::Error) -> &'static str {
    match error {
        tidelog_store::Error::Damaged(_) => {
            "\nremedy: delete nothing, since a forgotten key can be paid twice; see \"A lost or \
             damaged outbox\" in docs/gateway.md"
        }
        _ => "",
    }
}
