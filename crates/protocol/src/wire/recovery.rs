//! What validators send each other about restarts.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Mac, Thresholds};

use super::agreement::ElectedCertificate;
use super::dispersal::SignedHeader;
use super::fits::Fits;

/// Each question has a nonce for its answer to repeat, since an answer to an earlier incarnation
/// could be out of date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryMessage {
    /// Keep this for me. It goes ahead of every vote and ack.
    Stamp(Stamp),
    /// What is the highest stamp of mine that you keep?
    WantStamp(u64),
    /// This one.
    YourStamp(u64, Option<Stamp>),
    /// I have lost my disk. How far has the cluster come?
    WantNewest(u64),
    /// This far.
    Newest(u64, Box<Newest>),
    /// I was not listening until now: send me again what I may lack.
    Resend,
    /// The same as `WantStamp`, but answer only if you trust your own disk (rule X18).
    WantSureStamp(u64),
    /// I do, and this is it.
    SureStamp(u64, Option<Stamp>),
}

/// How far a validator's safety records had come when it sent this (rule K2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The random name that it drew at its last start.
    pub incarnation: u64,
    /// A counter that rises with its safety records.
    pub counter: u64,
    /// The newest block that it can ever have had, which bounds what it can have promised.
    pub block: BlockNumber,
    /// Only the validator itself can make this, so a liar cannot send it into recovery.
    pub mac: Mac,
}

/// A [`Stamp`] as the validator's witness keeps it (rule X18). Its MAC is added and checked outside
/// the orderer, with the archive key, which outlasts a change of the signing key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are those of a stamp")]
pub struct WitnessStamp {
    pub incarnation: u64,
    pub counter: u64,
    pub block: BlockNumber,
}

impl From<Stamp> for WitnessStamp {
    fn from(Stamp { incarnation, counter, block, .. }: Stamp) -> Self {
        Self { incarnation, counter, block }
    }
}

/// The form that it has in the name of a file.
impl fmt::Display for WitnessStamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.counter, self.block, self.incarnation)
    }
}

impl FromStr for WitnessStamp {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let mut numbers = text.splitn(3, '-');
        let mut next = || numbers.next().unwrap_or_default().parse();
        Ok(Self { counter: next()?, block: BlockNumber(next()?), incarnation: next()? })
    }
}

/// What a recovering validator needs from each of q others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newest {
    /// The proof of the newest block that the sender has acked, unless that is the genesis.
    pub decision: Option<ElectedCertificate>,
    /// The highest unordered header of the asker's lane that the sender voted for.
    pub header: Option<SignedHeader>,
    /// The highest stamp of the asker's that the sender keeps.
    pub stamp: Option<Stamp>,
}

impl Fits for RecoveryMessage {
    fn fits(&self, thresholds: Thresholds) -> bool {
        match self {
            Self::Newest(_, newest) => newest.decision.fits(thresholds),
            _ => true,
        }
    }
}
