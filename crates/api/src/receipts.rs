//! The answer to `GetReceipt`, to and from the receipt of `tidelog-core`.

use tidelog_core::{self as core, Position, WholeBatch};

use crate::convert::{read_chunks, write_chunks};
use crate::fields::{Malformed, digests, path, present};
use crate::generated::receipt::by_whole_batch::Body;
use crate::generated::receipt::{ByCheckpoint, ByPages, ByWholeBatch, Proof};
use crate::generated::{Chunks, Receipt};

impl From<core::Receipt> for Receipt {
    fn from(receipt: core::Receipt) -> Self {
        let proof = match receipt.proof {
            core::Proof::Pages { order, pages } => {
                Proof::Pages(ByPages { order: Some((&order).into()), pages: Some(pages.into()) })
            }
            core::Proof::Compact { log, path: siblings } => {
                Proof::Compact(ByCheckpoint { log: Some((&log).into()), path: path(&siblings) })
            }
            core::Proof::Whole { order, body } => {
                let body = match body {
                    WholeBatch::Batch(bytes) => Body::Batch(bytes),
                    WholeBatch::Chunks(it) => Body::Chunks(Chunks { chunks: write_chunks(&it) }),
                };
                Proof::Whole(ByWholeBatch { order: Some((&order).into()), body: Some(body) })
            }
        };
        Self { transaction: receipt.transaction, proof: Some(proof) }
    }
}

impl Receipt {
    /// The receipt that this claims to be for `position`. It is not verified.
    pub fn at(self, Position { slot, index }: Position) -> Result<core::Receipt, Malformed> {
        let proof = match present(self.proof, "proof")? {
            Proof::Pages(ByPages { order, pages }) => core::Proof::Pages {
                order: present(order, "order proof")?.try_into()?,
                pages: present(pages, "page proof")?.try_into()?,
            },
            Proof::Compact(ByCheckpoint { log, path }) => core::Proof::Compact {
                log: present(log, "checkpoint proof")?.try_into()?,
                path: digests(&path)?,
            },
            Proof::Whole(ByWholeBatch { order, body }) => core::Proof::Whole {
                order: present(order, "order proof")?.try_into()?,
                body: match present(body, "batch")? {
                    Body::Batch(bytes) => WholeBatch::Batch(bytes),
                    Body::Chunks(Chunks { chunks }) => WholeBatch::Chunks(read_chunks(chunks)?),
                },
            },
        };
        Ok(core::Receipt { slot, index, transaction: self.transaction, proof, disclosure: None })
    }
}
