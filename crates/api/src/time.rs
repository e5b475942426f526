//! The conversions of times, and of the answer to `FindTime` (rule T3).

use tidelog_core::{self as core, Beat, BlockNumber, Minute, SlotTime, TimeProof, Timestamp};

use crate::fields::{read_acks, write_acks};
use crate::{ExactTime, FoundTime, Malformed, Timing, present};

/// Reads a time in milliseconds since 1970.
pub fn timestamp(millis: u64) -> Result<Timestamp, Malformed> {
    millis.try_into().map_err(|_| Malformed("time"))
}

pub(crate) fn minute(number: Option<u32>) -> Result<Option<Minute>, Malformed> {
    number.map(Minute::try_from).transpose().map_err(|_| Malformed("minute"))
}

/// Reads the two fields in which a message has the time of a slot.
pub fn slot_time(minutes: Option<u32>, exact: Option<ExactTime>) -> Result<SlotTime, Malformed> {
    let read =
        |ExactTime { time, checked }| Ok(core::ExactTime { time: timestamp(time)?, checked });
    SlotTime::of(minute(minutes)?, exact.map(read).transpose()?).ok_or(Malformed("time"))
}

/// Writes those two fields: `minute` and `exact`.
pub fn time_fields(time: SlotTime) -> (Option<u32>, Option<ExactTime>) {
    let write = |core::ExactTime { time, checked }| ExactTime { time: time.millis(), checked };
    (time.minute().map(Into::into), time.exact().map(write))
}

impl From<core::Timing> for Timing {
    fn from(core::Timing { time, checked, beat, floor }: core::Timing) -> Self {
        Self { time: time.millis(), checked, beat: beat.0, floor: floor.0 }
    }
}

impl TryFrom<Timing> for core::Timing {
    type Error = Malformed;

    fn try_from(Timing { time, checked, beat, floor }: Timing) -> Result<Self, Malformed> {
        Ok(Self { time: timestamp(time)?, checked, beat: Beat(beat), floor: BlockNumber(floor) })
    }
}

impl From<TimeProof> for FoundTime {
    fn from(TimeProof { parent, parent_acks, block, acks }: TimeProof) -> Self {
        let [parent, block] = [parent, block].map(|it| Some((&it).into()));
        let [parent_acks, acks] = [parent_acks, acks].map(|it| write_acks(&it));
        Self { parent, parent_acks, block, acks, barrier: None }
    }
}

impl TryFrom<FoundTime> for TimeProof {
    type Error = Malformed;

    fn try_from(found: FoundTime) -> Result<Self, Malformed> {
        Ok(Self {
            parent: present(found.parent, "block")?.try_into()?,
            parent_acks: read_acks(found.parent_acks)?,
            block: present(found.block, "block")?.try_into()?,
            acks: read_acks(found.acks)?,
        })
    }
}
