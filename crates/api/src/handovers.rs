//! The messages of `GetHandovers` and `ProposeCharter`, to and from the types of `tidelog-core`.

use std::sync::Arc;

use prost::Message;
use tidelog_core as core;

use crate::fields::{Malformed, present, read_acks, write_acks};
use crate::{ApprovedCharter, Handover, Handovers, Membership};

impl Handovers {
    /// A list ends with the handover that takes it past this size.
    const ENOUGH_BYTES: usize = 1 << 20;
    /// The largest honest answer: a full list, and then the largest charter with its signatures and its table.
    pub const MAX_BYTES: usize = Self::ENOUGH_BYTES + core::Charter::MAX_BYTES + (256 << 10);

    /// The answer to a client in `from_epoch`, given `all` the handovers since epoch 0.
    pub fn page(all: &[Arc<core::Handover>], from_epoch: u64) -> Self {
        let (mut handovers, mut bytes) = (Vec::new(), 0);
        let mut rest = all.iter().skip(from_epoch.try_into().unwrap_or(usize::MAX));
        while bytes <= Self::ENOUGH_BYTES
            && let Some(next) = rest.next()
        {
            let next = Handover::from(&**next);
            bytes += next.encoded_len();
            handovers.push(next);
        }
        Self { handovers, epoch: all.len() as u64, notice_ms: Some(0) }
    }
}

impl From<&core::Handover> for Handover {
    fn from(core::Handover { proof, accounts }: &core::Handover) -> Self {
        Self {
            block: Some((&proof.block).into()),
            charter: proof.charter.clone(),
            signatures: write_acks(&proof.signatures),
            accounts: Some(accounts.into()),
        }
    }
}

impl TryFrom<Handover> for core::Handover {
    type Error = Malformed;

    fn try_from(it: Handover) -> Result<Self, Malformed> {
        let proof = core::HandoverProof {
            block: present(it.block, "block")?.try_into()?,
            charter: it.charter,
            signatures: read_acks(it.signatures)?,
        };
        Ok(Self { proof, accounts: present(it.accounts, "table of accounts")?.try_into()? })
    }
}

impl From<&core::ApprovedCharter> for ApprovedCharter {
    fn from(it: &core::ApprovedCharter) -> Self {
        Self { charter: it.charter.clone(), approvals: write_acks(&it.approvals) }
    }
}

impl TryFrom<ApprovedCharter> for core::ApprovedCharter {
    type Error = Malformed;

    fn try_from(it: ApprovedCharter) -> Result<Self, Malformed> {
        Ok(Self { charter: it.charter, approvals: read_acks(it.approvals)? })
    }
}

impl Membership {
    /// The word for it in JSON, metrics and tables.
    pub fn name(self) -> &'static str {
        match self {
            Self::Member => "member",
            Self::Newcomer => "newcomer",
            Self::Leaving => "leaving",
            Self::Left => "left",
            Self::Outdated => "outdated",
        }
    }
}

pub(crate) fn named<S: serde::Serializer>(number: &i32, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(Membership::try_from(*number).map_or("unknown", Membership::name))
}
