//! What the two ends of a connection first say to each other (rule M2).
//!
//! | bytes | content |
//! | --- | --- |
//! | 4 | `TLOG` |
//! | 2 | the highest wire version that the sender speaks |
//! | 32 | the cluster id |
//! | 1 | the channel: 0 control, 1 chunks, 2 bulk |
//! | 2 | how many bytes follow: 75 to 1,024 |
//! | 2 | the lowest wire version that it speaks |
//! | 8 | the random id of its [process](crate::processes) |
//! | 32 | the digest of all lanes' quotas |
//! | 32 | the fingerprint of the payers in its cluster file |
//! | 1 | its [`Pin`] |
//!
//! Numbers are big-endian. A later release may append fields, which this one skips. It may change
//! nothing else, since a hello is read before a version has been agreed.

use std::io;
use std::ops::RangeInclusive;

use tidelog_core::{Digest, NodeId};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Channel;

/// The wire versions that this release speaks (rule J3). A change to the framing or to a message raises
/// the end. The start may rise only to the end of the release before, so that upgrades can roll, unless
/// the two releases share no protocol and so never run one epoch together.
pub const WIRE_VERSIONS: RangeInclusive<u16> = 7..=8;

const MAGIC: &[u8; 4] = b"TLOG";
const TAIL_BYTES: RangeInclusive<u16> = 75..=1024;

/// How far a validator is bound to the payers in its cluster file (rule M8). It only ever rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pin {
    /// It could still start with another list.
    Listed,
    /// Its disk says that it will pin no other list.
    Pinned,
    /// It knows that a quorum has pinned the list, and so it orders.
    InForce,
}

impl Pin {
    pub(crate) fn from_byte(byte: u8) -> Option<Self> {
        [Self::Listed, Self::Pinned, Self::InForce].get(usize::from(byte)).copied()
    }
}

/// What a node says about itself on every connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The wire versions that it speaks. Two nodes use the highest that both have.
    pub versions: RangeInclusive<u16>,
    /// The cluster id, which peers must share.
    pub cluster: Digest,
    /// The digest of all lanes' quotas. A difference is only reported, so that quotas can be changed
    /// at one validator after another.
    pub quotas: Digest,
    /// The fingerprint of its payers. Validators that differ exchange no ordering message.
    pub payers: Digest,
    /// How far it is bound to those.
    pub pin: Pin,
}

/// Why no connection came about.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// Caused by the network, or by a caller that is no peer. Trying again may help.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A peer is set up differently. An operator must act.
    #[error("{1}")]
    Mismatch(NodeId, Mismatch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Mismatch {
    #[error(
        "its newest wire version is {theirs}, and the oldest here is {ours}; upgrade that peer"
    )]
    TooOld { theirs: u16, ours: u16 },
    #[error(
        "its oldest wire version is {theirs}, and the newest here is {ours}; upgrade this node"
    )]
    TooNew { theirs: u16, ours: u16 },
    #[error("its cluster file describes another cluster; compare the fingerprints")]
    Cluster,
    #[error("its address is answered by node {0}; correct the address")]
    Address(NodeId),
    #[error("its hello is not Tidelog's")]
    Hello,
}

/// The first 39 bytes of a hello, after which a listener answers.
#[derive(Default)]
pub(crate) struct Head {
    magic: [u8; 4],
    highest: u16,
    cluster: [u8; 32],
    pub channel: u8,
}

impl Head {
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut head = Self::default();
        stream.read_exact(&mut head.magic).await?;
        head.highest = stream.read_u16().await?;
        stream.read_exact(&mut head.cluster).await?;
        head.channel = stream.read_u8().await?;
        Ok(head)
    }

    /// Reads the rest of the hello of `peer`, if it suits `ours`. Returns it with its channel and process.
    pub async fn read_rest(
        self,
        stream: &mut (impl AsyncRead + Unpin),
        peer: NodeId,
        ours: &Hello,
    ) -> Result<(Hello, Channel, u64), Failure> {
        let refuse = |mismatch| Failure::Mismatch(peer, mismatch);
        let channel = self.check(ours).map_err(refuse)?;
        let length = stream.read_u16().await?;
        if !TAIL_BYTES.contains(&length) {
            return Err(refuse(Mismatch::Hello));
        }
        let mut tail = vec![0; length.into()];
        stream.read_exact(&mut tail).await?;

        let (mut tail, mut quotas, mut payers) = (&tail[..], Digest::ZERO, Digest::ZERO);
        let (lowest, process) = (tail.read_u16().await?, tail.read_u64().await?);
        tail.read_exact(&mut quotas.0).await?;
        tail.read_exact(&mut payers.0).await?;
        let pin = Pin::from_byte(tail.read_u8().await?).filter(|_| lowest <= self.highest);
        let pin = pin.ok_or(refuse(Mismatch::Hello))?;
        if lowest > *ours.versions.end() {
            return Err(refuse(Mismatch::TooNew { theirs: lowest, ours: *ours.versions.end() }));
        }
        let (versions, cluster) = (lowest..=self.highest, ours.cluster);
        Ok((Hello { versions, cluster, quotas, payers, pin }, channel, process))
    }

    fn check(&self, ours: &Hello) -> Result<Channel, Mismatch> {
        if self.magic != *MAGIC {
            Err(Mismatch::Hello)
        } else if self.highest < *ours.versions.start() {
            Err(Mismatch::TooOld { theirs: self.highest, ours: *ours.versions.start() })
        } else if self.cluster != ours.cluster.0 {
            Err(Mismatch::Cluster)
        } else {
            Channel::ALL.get(usize::from(self.channel)).copied().ok_or(Mismatch::Hello)
        }
    }
}

impl Hello {
    pub(crate) fn encode(&self, channel: u8, process: u64) -> Vec<u8> {
        [
            &MAGIC[..],
            &self.versions.end().to_be_bytes(),
            &self.cluster.0,
            &[channel],
            &TAIL_BYTES.start().to_be_bytes(),
            &self.versions.start().to_be_bytes(),
            &process.to_be_bytes(),
            &self.quotas.0,
            &self.payers.0,
            &[self.pin as u8],
        ]
        .concat()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn hello(versions: RangeInclusive<u16>) -> Hello {
        let [cluster, quotas, payers] = [7, 8, 9].map(|byte| Digest([byte; 32]));
        Hello { versions, cluster, quotas, payers, pin: Pin::InForce }
    }

    /// What a node that speaks versions 6 and 7 makes of `bytes`, and the bytes that it leaves.
    async fn read(mut bytes: &[u8]) -> Result<((Hello, Channel, u64), &[u8]), Mismatch> {
        let head = Head::read(&mut bytes).await.unwrap();
        match head.read_rest(&mut bytes, NodeId(1), &hello(6..=7)).await {
            Ok(read) => Ok((read, bytes)),
            Err(Failure::Mismatch(_, mismatch)) => Err(mismatch),
            Err(Failure::Io(error)) => panic!("{error}"),
        }
    }

    #[test]
    fn the_bytes_of_a_hello_never_change() {
        let [cluster, quotas, payers] = ["07", "08", "09"].map(|byte| byte.repeat(32));
        let expected = format!("544c4f470007{cluster}02004b0006000000000000002a{quotas}{payers}02");
        assert_eq!(hex::encode(hello(6..=7).encode(2, 42)), expected);
    }

    #[tokio::test]
    async fn fields_that_a_later_release_appends_are_skipped() {
        let mut bytes = hello(7..=9).encode(2, 42);
        bytes[40] += 3;
        bytes.extend(b"newframe");
        assert_eq!(read(&bytes).await, Ok(((hello(7..=9), Channel::Bulk, 42), &b"frame"[..])));
    }

    #[tokio::test]
    async fn a_hello_without_a_common_version_says_which_end_to_upgrade() {
        // Up to version 5 a hello had 79 bytes, of which only the first 39 were as they are now.
        let old = [&hello(5..=5).encode(0, 42)[..39], &[0xff; 40]].concat();
        assert_eq!(read(&old).await, Err(Mismatch::TooOld { theirs: 5, ours: 6 }));
        let new = hello(8..=9).encode(0, 42);
        assert_eq!(read(&new).await, Err(Mismatch::TooNew { theirs: 8, ours: 7 }));
    }

    #[tokio::test]
    async fn a_malformed_hello_is_refused() {
        let (channel, length, lowest, pin) = (38, 39, 42, 115);
        for (at, byte) in
            [(0, 0), (channel, 3), (length, 4), (length + 1, 74), (lowest, 8), (pin, 3)]
        {
            let mut bytes = hello(6..=7).encode(0, 42);
            bytes[at] = byte;
            assert_eq!(read(&bytes).await, Err(Mismatch::Hello), "{byte} at {at}");
        }
    }
}
