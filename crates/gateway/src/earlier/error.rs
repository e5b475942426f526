//! Why an earlier outbox cannot be imported or read.

use tidelog_core::Digest;

/// Something that the operator has to see to.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum ImportError {
    #[error(
        "--dir holds the outbox of cluster {found}, and this is {expected}\n\
         remedy: name that cluster's file with --cluster, or use another --dir"
    )]
    Foreign { found: Digest, expected: Digest },

    #[error(
        "--dir holds an outbox of format {0}, which no release has written\n\
         remedy: run the build that wrote it"
    )]
    Format(u32),

    #[error(
        "the earlier release's outbox in --dir cannot be read: {0}\n\
         remedy: see to the disk, and delete nothing, since a forgotten key can be paid twice"
    )]
    Store(#[from] tidelog_store::Error),

    #[error(
        "`imported/` in --dir is damaged, and cannot be deleted: {0}\nremedy: delete that folder"
    )]
    Undeletable(std::io::Error),
}
