//! Why a gateway cannot start or use its folder, in words that say what to do.

use std::io;
use std::net::SocketAddr;

use tidelog_client::STALE_FILE_ADVICE;
use tidelog_core::{Account, Digest, FileError, Slot};

/// Something that the operator has to see to.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error(
        "others can reach {0}, and could pay in this firm's name\n\
         remedy: listen on 127.0.0.1, or give --listen-identity with --applications or --listen-token-file"
    )]
    Exposed(SocketAddr),

    #[error("the applications' token is empty\nremedy: write `openssl rand -hex 32` to its file")]
    EmptyToken,

    #[error(
        "the gateway's certificate or key is unusable: {0}\n\
         remedy: put the certificate chain and its key in one PEM file"
    )]
    Tls(String),

    #[error("applications would reject the new certificate of --listen-identity, which {0}")]
    Certificate(&'static str),

    #[error(transparent)]
    File(#[from] FileError),

    #[error(
        "{0}\nremedy: list fewer applications, or raise a low limit on open files (`ulimit -n`)"
    )]
    Crowded(tidelog_listener::Error),

    #[error("cannot listen on {0}: {1}\nremedy: choose another --listen, or stop what uses it")]
    Listen(SocketAddr, io::Error),

    #[error("{0}\nremedy: raise the hard limit on open files (`ulimit -n`, or `LimitNOFILE`)")]
    Descriptors(tidelog_listener::Error),

    #[error(
        "the cluster lists no payer with this key in epoch {0}\n\
         remedy: check --payer-key and --cluster; `tidelog charter draft --add-payer` lists new payers"
    )]
    UnknownPayer(u64),

    #[error(
        "the cluster file lists no payer with this key, and no validator says whether a later charter does: {0}\n\
         remedy: check --payer-key and --cluster, and that a validator runs; {STALE_FILE_ADVICE}"
    )]
    UnconfirmedPayer(tidelog_client::Error),

    #[error(
        "the charter of epoch {0} has struck this key off\n\
         remedy: give a key that the account still has as --payer-key, with the same --dir"
    )]
    StruckOff(u64),

    #[error(
        "--dir belongs to cluster {found}, and this is {expected}\n\
         remedy: name that cluster's file with --cluster, or use another --dir"
    )]
    OtherCluster { found: Digest, expected: Digest },

    #[error(
        "--dir belongs to account {found}, and the key to account {expected}\n\
         remedy: give that account's key as --payer-key, or use another --dir"
    )]
    OtherAccount { found: Account, expected: Account },

    #[error(
        "the log has forked: the validators contradict a slot that the gateway of this --dir had proof of\n\
         remedy: keep this folder as evidence, and tell the other members. Once they have restored the true \
         log, delete its file `forked`; to pay in the forked log, use another --dir"
    )]
    Forked,

    #[error(
        "the disk of --dir cannot hold all keys of the account, which a gateway needs for one retention after \
         the cut-over to protocol 5. It is full with {0} MB of them, at slot {1}\n\
         remedy: make room there, and run this again before the cut-over"
    )]
    NoRoomForCutOver(u64, Slot),

    #[error("--dir has format {0}, which is unknown\nremedy: run the release that wrote it")]
    Format(u32),

    #[error(transparent)]
    Earlier(#[from] crate::earlier::ImportError),

    #[error(transparent)]
    Store(#[from] tidelog_store::Error),

    #[error("cannot use `{path}` in --dir: {cause}")]
    Disk { path: String, cause: io::Error },

    #[error("{0} is damaged, and is made anew")]
    DamagedIndex(String),

    #[error("the gateway has stopped this work")]
    Stopped,

    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

impl Error {
    /// Whether it ends once the folder's disk has more room.
    pub(crate) fn is_for_room(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Disk { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

impl From<tidelog_listener::Error> for Error {
    fn from(error: tidelog_listener::Error) -> Self {
        use tidelog_listener::Error::*;
        match error {
            Listen(address, error) => Self::Listen(address, error),
            Certificate(problem) => Self::Certificate(problem),
            Crowded { .. } => Self::Crowded(error),
            Descriptors { .. } => Self::Descriptors(error),
        }
    }
}
