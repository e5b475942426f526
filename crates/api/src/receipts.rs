//! The answer to `GetReceipt`, to and from the receipt of `tidelog-core`.

use tidelog_core::{self as core, Position};

use crate::convert::{Malformed, digests, path, present};
use crate::generated::Receipt;
use crate::generated::receipt::{ByCheckpoint, ByPages, Proof};

impl From<core::Receipt> for Receipt {
    fn from(receipt: core::Receipt) -> Self {
        let proof = match receipt.proof {
            core::Proof::Pages { order, pages } => {
                Proof::Pages(ByPages { order: Some((&order).into()), pages: Some(pages.into()) })
            }
            core::Proof::Compact { log, path: siblings } => {
                Proof::Compact(ByCheckpoint { log: Some((&log).into()), path: path(&siblings) })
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
        };
        Ok(core::Receipt { slot, index, transaction: self.transaction, proof })
    }
}
