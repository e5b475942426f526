//! The conversions of minutes, and of the answer to `FindTime` (rule X16).

use tidelog_core::{Minute, TimeProof};

use crate::convert::{read_acks, write_acks};
use crate::{FoundTime, Malformed, present};

/// Reads a minute that may be absent.
pub fn minute(number: Option<u32>) -> Result<Option<Minute>, Malformed> {
    number.map(Minute::try_from).transpose().map_err(|_| Malformed("minute"))
}

impl From<TimeProof> for FoundTime {
    fn from(TimeProof { parent, block, acks }: TimeProof) -> Self {
        let [parent, block] = [parent, block].map(|it| Some((&it).into()));
        Self { parent, block, acks: write_acks(&acks), barrier: None }
    }
}

impl TryFrom<FoundTime> for TimeProof {
    type Error = Malformed;

    fn try_from(found: FoundTime) -> Result<Self, Malformed> {
        Ok(Self {
            parent: present(found.parent, "block")?.try_into()?,
            block: present(found.block, "block")?.try_into()?,
            acks: read_acks(found.acks)?,
        })
    }
}
