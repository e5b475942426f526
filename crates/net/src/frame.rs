//! What a connection carries: frames, each behind four bytes that give its kind and its length.

/// The top three bits of those four bytes, big-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// A message that was sent at once. An empty one is a heartbeat.
    Message,
    /// A [`Stamp`](crate::pacing::Stamp). One begins each write to a control connection.
    Stamp,
    /// A [`Bulletin`](crate::Bulletin).
    Bulletin,
    /// A message that is part of an upload, and so has waited for credit.
    Part,
    /// One byte: the sender has reached a later [`Pin`](crate::Pin) than its hello said.
    Pin,
}

const LENGTH_BITS: u32 = 29;

impl Kind {
    /// The four bytes before `body`, unless that is too long for any frame.
    pub fn prefix(self, body: &[u8]) -> Option<[u8; 4]> {
        let length = u32::try_from(body.len()).ok().filter(|length| length >> LENGTH_BITS == 0)?;
        Some(((self as u32) << LENGTH_BITS | length).to_be_bytes())
    }

    /// The kind and the length in a prefix, unless no wire version has that kind yet.
    pub fn parse(prefix: u32) -> Option<(Self, usize)> {
        let kinds = [Self::Message, Self::Stamp, Self::Bulletin, Self::Part, Self::Pin];
        let kind = kinds.get((prefix >> LENGTH_BITS) as usize)?;
        Some((*kind, (prefix % (1 << LENGTH_BITS)) as usize))
    }
}
