//! The binary forms of the types that have an optional part.
//!
//! Acks, headers, blocks, leaves and proofs are stored for good, and archives are never rewritten. So a value
//! without the part has the bytes that it had before the part existed. The part is announced in a bit
//! that a number's own type cannot reach: postcard writes a number alike in every width.
//!
//! In JSON the part is a field that may be left out, which each type derives for itself.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;
use std::num::NonZeroU64;

use bytes::Bytes;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::timed_texts::slot_time;
use crate::{
    Account, Accounts, Ack, BatchContext, Block, BlockNumber, Clocks, Contents, Digest, ExactTime,
    Fences, FullBlock, Generation, Header, HeaderPart, Height, Leaf, Minute, OrderProof, Parking,
    PayerPart, Signature, Slot, SlotKind, SlotTime, Term, Timestamp, Tip, ValidatorId,
};

/// Writes `head`, and then `tail` if there is one.
fn write<S: Serializer>(
    serializer: S,
    head: impl Serialize,
    tail: Option<impl Serialize>,
) -> Result<S::Ok, S::Error> {
    write_three(serializer, head, (tail, None::<()>, None::<()>))
}

/// The same with up to three tails, which later protocols have added one by one.
fn write_three<S: Serializer>(
    serializer: S,
    head: impl Serialize,
    (first, second, third): Tails<impl Serialize, impl Serialize, impl Serialize>,
) -> Result<S::Ok, S::Error> {
    let tails = [first.is_some(), second.is_some(), third.is_some()].map(usize::from);
    let mut tuple = serializer.serialize_tuple(1 + tails.iter().sum::<usize>())?;
    tuple.serialize_element(&head)?;
    first.map(|tail| tuple.serialize_element(&tail)).transpose()?;
    second.map(|tail| tuple.serialize_element(&tail)).transpose()?;
    third.map(|tail| tuple.serialize_element(&tail)).transpose()?;
    tuple.end()
}

/// Reads a head, and then a tail if the head says that there is one.
fn read<'de, D: Deserializer<'de>, H: Deserialize<'de>, T: Deserialize<'de>>(
    deserializer: D,
    has_tail: fn(&H) -> bool,
) -> Result<(H, Option<T>), D::Error> {
    let has_tails = |head: &H| [has_tail(head), false, false];
    let (head, (tail, ..)) = read_three::<_, _, _, (), ()>(deserializer, has_tails)?;
    Ok((head, tail))
}

type Tails<A, B, C> = (Option<A>, Option<B>, Option<C>);
type WithTails<H, A, B, C> = (H, Tails<A, B, C>);

/// The same with up to three tails.
fn read_three<'de, D, H, A, B, C>(
    deserializer: D,
    has_tails: impl Fn(&H) -> [bool; 3],
) -> Result<WithTails<H, A, B, C>, D::Error>
where
    D: Deserializer<'de>,
    H: Deserialize<'de>,
    A: Deserialize<'de>,
    B: Deserialize<'de>,
    C: Deserialize<'de>,
{
    struct Parts<F, V>(F, PhantomData<V>);

    fn next<'de, S: SeqAccess<'de>, T: Deserialize<'de>>(seq: &mut S) -> Result<T, S::Error> {
        seq.next_element()?.ok_or_else(|| Error::custom("an announced part is missing"))
    }

    impl<'de, F, H, A, B, C> Visitor<'de> for Parts<F, (H, A, B, C)>
    where
        F: Fn(&H) -> [bool; 3],
        H: Deserialize<'de>,
        A: Deserialize<'de>,
        B: Deserialize<'de>,
        C: Deserialize<'de>,
    {
        type Value = WithTails<H, A, B, C>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a value, and the parts that it announces")
        }

        fn visit_seq<S: SeqAccess<'de>>(self, mut seq: S) -> Result<Self::Value, S::Error> {
            let head = next(&mut seq)?;
            let [has_first, has_second, has_third] = self.0(&head);
            let first = has_first.then(|| next(&mut seq)).transpose()?;
            let second = has_second.then(|| next(&mut seq)).transpose()?;
            let third = has_third.then(|| next(&mut seq)).transpose()?;
            Ok((head, (first, second, third)))
        }
    }

    deserializer.deserialize_tuple(4, Parts(has_tails, PhantomData::<(H, A, B, C)>))
}

/// A number of type `N`, with a flag in the bit just above that type.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(transparent, bound = "")]
struct Flagged<N>(u64, #[serde(skip)] PhantomData<N>);

impl<N: Into<u64> + TryFrom<u64>> Flagged<N> {
    const FLAG: u64 = 1 << (8 * size_of::<N>());

    fn new(number: N, flag: bool) -> Self {
        Self(number.into() | if flag { Self::FLAG } else { 0 }, PhantomData)
    }

    fn flag(&self) -> bool {
        self.0 & Self::FLAG != 0
    }

    fn number<E: Error>(&self) -> Result<N, E> {
        N::try_from(self.0 & !Self::FLAG).map_err(|_| E::custom("a number is out of range"))
    }
}

/// Gives `$type` the form that it derives in text, and that of its `write` and `read` otherwise.
macro_rules! two_forms {
    ($($type:ty),*) => {$(
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match serializer.is_human_readable() {
                    true => Self::serialize(self, serializer),
                    false => self.write(serializer),
                }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                match deserializer.is_human_readable() {
                    true => Self::deserialize(deserializer),
                    false => Self::read(deserializer),
                }
            }
        }
    )*};
}

two_forms!(Ack, Header, PayerPart, Block, FullBlock, OrderProof, Leaf);

impl Ack {
    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let epoch = NonZeroU64::new(self.epoch);
        write(serializer, (Flagged::new(self.signer.0, epoch.is_some()), self.signature), epoch)
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ((signer, signature), epoch) =
            read::<_, (Flagged<u16>, Signature), NonZeroU64>(deserializer, |head| head.0.flag())?;
        let (signer, epoch) = (ValidatorId(signer.number()?), epoch.map_or(0, u64::from));
        Ok(Self { signer, signature, epoch })
    }
}

impl Header {
    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { lane, generation, height, parent, length, count, root, prints, nonce, part } =
            self;
        let lane = Flagged::new(lane.0, part.is_some());
        let head = (lane, generation, height, parent, length, count, root, prints, nonce);
        write(serializer, head, part.as_ref())
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        type Head = (Flagged<u16>, Generation, Height, Digest, u32, u32, Digest, Digest, Digest);
        let (head, part) = read::<_, Head, HeaderPart>(deserializer, |head| head.0.flag())?;
        let (lane, generation, height, parent, length, count, root, prints, nonce) = head;
        let lane = ValidatorId(lane.number()?);
        Ok(Self { lane, generation, height, parent, length, count, root, prints, nonce, part })
    }
}

impl PayerPart {
    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { account, term, previous, elapsed, topics, signature, context } = self;
        let account = Flagged::new(account.0, context.is_some());
        write(serializer, (account, term, previous, elapsed, topics, signature), context.as_ref())
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        type Head = (Flagged<u16>, Term, Digest, u64, Digest, Signature);
        let ((account, term, previous, elapsed, topics, signature), context) =
            read::<_, Head, BatchContext>(deserializer, |head| head.0.flag())?;
        let account = Account(account.number()?);
        Ok(Self { account, term, previous, elapsed, topics, signature, context })
    }
}

impl Block {
    /// The two bits above the flag of its table.
    const HAS_MINUTE: u64 = Flagged::<u32>::FLAG << 1;
    const HAS_TIMING: u64 = Flagged::<u32>::FLAG << 2;

    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { number, parent, first_slot, slots_root, tips_root, cut, .. } = self;
        let mut slot_count = Flagged::new(self.slot_count, self.accounts_root.is_some());
        slot_count.0 |= self.minute.map_or(0, |_| Self::HAS_MINUTE);
        slot_count.0 |= self.timing.map_or(0, |_| Self::HAS_TIMING);
        let head = (number, parent, first_slot, slot_count, slots_root, tips_root, cut);
        write_three(serializer, head, (self.accounts_root, self.minute, self.timing))
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        type Head = (BlockNumber, Digest, Slot, Flagged<u32>, Digest, Digest, Digest);
        let flags = [Flagged::<u32>::FLAG, Self::HAS_MINUTE, Self::HAS_TIMING];
        let has_tails = |head: &Head| flags.map(|flag| head.3.0 & flag != 0);
        let (head, (accounts_root, minute, timing)) = read_three(deserializer, has_tails)?;
        let (number, parent, first_slot, mut slot_count, slots_root, tips_root, cut) = head;
        slot_count.0 &= !(Self::HAS_MINUTE | Self::HAS_TIMING);
        let slot_count = slot_count.number()?;
        Ok(Self {
            number,
            parent,
            first_slot,
            slot_count,
            slots_root,
            tips_root,
            cut,
            accounts_root,
            minute,
            timing,
        })
    }
}

impl FullBlock {
    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            block,
            headers,
            tips,
            fences,
            decision,
            accounts,
            counted,
            clocks,
            parking,
            parked,
        } = self;
        let tail = block.accounts_root.map(|_| (accounts, counted));
        let offsets = block.minute.map(|it| clocks.offsets(it));
        write_three(
            serializer,
            (block, headers, tips, fences, decision),
            (tail, offsets, block.timing.map(|_| (parking, parked))),
        )
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Default, Deserialize)]
        #[serde(transparent)]
        struct Headers(#[serde(deserialize_with = "crate::codec::of_large_items")] Vec<Header>);
        type Head = (Block, Headers, Vec<Tip>, Fences, Bytes);
        type Tail = (Accounts, BTreeMap<u32, Digest>);
        let has_tails = |(block, ..): &Head| {
            [block.accounts_root.is_some(), block.minute.is_some(), block.timing.is_some()]
        };
        let (head, (tail, offsets, waiting)) =
            read_three::<_, _, Tail, _, (Parking, Headers)>(deserializer, has_tails)?;
        let (parking, Headers(parked)) = waiting.unwrap_or_default();
        let ((block, Headers(headers), tips, fences, decision), (accounts, counted)) =
            (head, tail.unwrap_or_default());
        let clocks =
            Clocks::from_offsets(block.minute.unwrap_or_default(), offsets.unwrap_or_default())
                .map_err(Error::custom)?;
        Ok(Self {
            block,
            headers,
            tips,
            fences,
            decision,
            accounts,
            counted,
            clocks,
            parking,
            parked,
        })
    }
}

impl OrderProof {
    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { block, acks, slot, header, path, before } = self;
        write(serializer, (block, acks, slot, header, path), header.payer().map(|_| before))
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        type Head = (Block, Vec<Ack>, Slot, Header, Vec<Digest>);
        let ((block, acks, slot, header, path), before) =
            read::<_, Head, Option<Digest>>(deserializer, |head| head.3.payer().is_some())?;
        Ok(Self { block, acks, slot, header, path, before: before.flatten() })
    }
}

/// A leaf's kind shares a number with the byte that says whether it has contents.
impl Leaf {
    /// A bit above every kind, which leaves that number three bytes long.
    const HAS_MINUTE: u32 = 1 << 20;
    /// Two bits above the kinds of all listed accounts, which leave it two bytes long. With six
    /// bytes of time, such a leaf is no longer than one with a minute, and fits the store's rows.
    const IS_EXACT: u32 = 1 << 12;
    const IS_CHECKED: u32 = 1 << 13;

    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tag = self.kind.number() << 1 | u32::from(self.contents.is_some());
        let flags = match self.time {
            SlotTime::Unknown => 0,
            SlotTime::Minute(_) => Self::HAS_MINUTE,
            SlotTime::Exact(ExactTime { checked: false, .. }) => Self::IS_EXACT,
            SlotTime::Exact(ExactTime { checked: true, .. }) => Self::IS_EXACT | Self::IS_CHECKED,
        };
        let millis = self.time.exact().map(|it| {
            let [_, _, low @ ..] = it.time.millis().to_be_bytes();
            low
        });
        let tails = (self.contents, self.time.minute(), millis);
        write_three(serializer, (self.slot, self.header, tag | flags), tails)
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let has_tails = |(.., tag): &(Slot, Digest, u32)| {
            [1, Self::HAS_MINUTE, Self::IS_EXACT].map(|flag| tag & flag != 0)
        };
        let ((slot, header, mut tag), (contents, minute, millis)) =
            read_three::<_, _, Contents, Minute, [u8; 6]>(deserializer, has_tails)?;
        let mut exact = None;
        if let Some([a, b, c, d, e, f]) = millis {
            let time = Timestamp::try_from(u64::from_be_bytes([0, 0, a, b, c, d, e, f]));
            let (time, checked) = (time.map_err(Error::custom)?, tag & Self::IS_CHECKED != 0);
            exact = Some(ExactTime { time, checked });
            tag &= !(Self::IS_EXACT | Self::IS_CHECKED);
        }
        let kind = SlotKind::from_number((tag & !Self::HAS_MINUTE) >> 1)
            .ok_or_else(|| Error::custom("no such kind"))?;
        Ok(Self { slot, header, contents, kind, time: slot_time(minute, exact)? })
    }
}
