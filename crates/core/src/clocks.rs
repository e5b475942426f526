//! Agreed time (rule X16): each lane names the minute of its clock in a *tick*, and a block has their median.
//!
//! The median is the highest minute that more than half of all lanes have reached. That is always more than f + 1
//! lanes, so f liars and one wrong clock cannot move it ahead. It is never more than n − f, so the liars cannot hold it back.

use serde::{Deserialize, Serialize};

use crate::{Batch, Commitment, Digest, Header, Minute, TimeError, Tip, ValidatorId};

/// What a tick's nonce begins with. Its minute follows, and then random bytes.
const TICK: &[u8; 12] = b"tidelog/tick";

impl Header {
    /// The tick that names `minute`, after `parent`.
    pub fn tick(parent: &Tip, minute: Minute, random: [u8; 16]) -> Self {
        let nonce = [&TICK[..], &minute.number().to_be_bytes(), &random].concat();
        let nonce = Digest(nonce.try_into().expect("the three parts have 32 bytes"));
        Self::after(parent, &Batch::default(), Commitment::EMPTY, nonce)
    }

    /// The minute that it names, if it is a tick.
    pub fn minute(&self) -> Option<Minute> {
        let named =
            self.nonce.0.strip_prefix(TICK).filter(|_| self.length == 0 && self.part.is_none());
        u32::from_be_bytes(*named?.first_chunk()?).try_into().ok()
    }
}

/// The minute of each lane's newest tick, after some block. It has no lane until the log's first tick.
///
/// A lane's minute may fall, so that a clock which was set right counts as right again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Clocks(Vec<Minute>);

impl Clocks {
    /// What an epoch of so many `lanes` inherits from the last block before it: its agreed `minute` in each lane.
    /// A later one could be a former liar's, and would add to those of the new epoch's liars.
    pub(crate) fn inherited(minute: Option<Minute>, lanes: usize) -> Self {
        Self(minute.map(|minute| vec![minute; lanes]).unwrap_or_default())
    }

    /// The minutes of so many `lanes` once `headers` are ordered.
    pub fn after(&self, headers: &[Header], lanes: usize) -> Self {
        let mut minutes = self.0.clone();
        for (lane, minute) in headers.iter().filter_map(|it| Some((it.lane, it.minute()?))) {
            minutes.resize(lanes, Minute::UNKNOWN);
            minutes.get_mut(lane.index()).into_iter().for_each(|it| *it = minute);
        }
        Self(minutes)
    }

    /// The highest minute that more than half of the lanes have reached.
    pub fn median(&self) -> Option<Minute> {
        let middle = self.0.len().checked_sub(1)? / 2;
        Some(*self.0.clone().select_nth_unstable(middle).1)
    }

    /// The minute of `lane`.
    pub fn of(&self, lane: ValidatorId) -> Minute {
        self.0.get(lane.index()).copied().unwrap_or_default()
    }

    /// That of each lane, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Minute> {
        self.0.iter().copied()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How far each lane is from `base`, which takes one byte to store unless its clock is an hour off.
    pub(crate) fn offsets(&self, base: Minute) -> Vec<i32> {
        self.iter().map(|it| it.number().wrapping_sub(base.number()).cast_signed()).collect()
    }

    pub(crate) fn from_offsets(base: Minute, offsets: Vec<i32>) -> Result<Self, TimeError> {
        let minute = |offset| base.number().wrapping_add_signed(offset).try_into();
        offsets.into_iter().map(minute).collect::<Result<_, _>>().map(Self)
    }
}
