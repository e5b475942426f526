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

use crate::{
    Accounts, Ack, Block, BlockNumber, Clocks, Contents, Digest, Fences, FullBlock, Generation,
    Header, HeaderPart, Height, Leaf, Minute, OrderProof, Signature, Slot, SlotKind, Tip,
    ValidatorId,
};

/// Writes `head`, and then `tail` if there is one.
fn write<S: Serializer>(
    serializer: S,
    head: impl Serialize,
    tail: Option<impl Serialize>,
) -> Result<S::Ok, S::Error> {
    write_two(serializer, head, tail, None::<()>)
}

/// The same with a `later` tail, which a later protocol has added.
fn write_two<S: Serializer>(
    serializer: S,
    head: impl Serialize,
    tail: Option<impl Serialize>,
    later: Option<impl Serialize>,
) -> Result<S::Ok, S::Error> {
    let length = 1 + usize::from(tail.is_some()) + usize::from(later.is_some());
    let mut tuple = serializer.serialize_tuple(length)?;
    tuple.serialize_element(&head)?;
    tail.map(|tail| tuple.serialize_element(&tail)).transpose()?;
    later.map(|later| tuple.serialize_element(&later)).transpose()?;
    tuple.end()
}

/// Reads a head, and then a tail if the head says that there is one.
fn read<'de, D: Deserializer<'de>, H: Deserialize<'de>, T: Deserialize<'de>>(
    deserializer: D,
    has_tail: fn(&H) -> bool,
) -> Result<(H, Option<T>), D::Error> {
    let (head, tail, _) = read_two::<_, _, _, ()>(deserializer, |head| [has_tail(head), false])?;
    Ok((head, tail))
}

type WithTails<H, T, L> = (H, Option<T>, Option<L>);

/// The same with a later tail.
fn read_two<
    'de,
    D: Deserializer<'de>,
    H: Deserialize<'de>,
    T: Deserialize<'de>,
    L: Deserialize<'de>,
>(
    deserializer: D,
    has_tails: impl Fn(&H) -> [bool; 2],
) -> Result<WithTails<H, T, L>, D::Error> {
    struct Parts<F, V>(F, PhantomData<V>);

    impl<'de, F, H, T, L> Visitor<'de> for Parts<F, (H, T, L)>
    where
        F: Fn(&H) -> [bool; 2],
        H: Deserialize<'de>,
        T: Deserialize<'de>,
        L: Deserialize<'de>,
    {
        type Value = WithTails<H, T, L>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a value, and the parts that it announces")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<Self::Value, A::Error> {
            let missing = |index| Error::invalid_length(index, &self);
            let head = seq.next_element()?.ok_or_else(|| missing(0))?;
            let [has_tail, has_later] = self.0(&head);
            let tail =
                has_tail.then(|| seq.next_element()?.ok_or_else(|| missing(1))).transpose()?;
            let later =
                has_later.then(|| seq.next_element()?.ok_or_else(|| missing(2))).transpose()?;
            Ok((head, tail, later))
        }
    }

    deserializer.deserialize_tuple(3, Parts(has_tails, PhantomData::<(H, T, L)>))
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

two_forms!(Ack, Header, Block, FullBlock, OrderProof, Leaf);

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

impl Block {
    /// The bit above the flag of its table.
    const HAS_MINUTE: u64 = Flagged::<u32>::FLAG << 1;

    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { number, parent, first_slot, slots_root, tips_root, cut, .. } = self;
        let mut slot_count = Flagged::new(self.slot_count, self.accounts_root.is_some());
        slot_count.0 |= self.minute.map_or(0, |_| Self::HAS_MINUTE);
        let head = (number, parent, first_slot, slot_count, slots_root, tips_root, cut);
        write_two(serializer, head, self.accounts_root, self.minute)
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        type Head = (BlockNumber, Digest, Slot, Flagged<u32>, Digest, Digest, Digest);
        let has_tails = |head: &Head| [head.3.flag(), head.3.0 & Self::HAS_MINUTE != 0];
        let (head, accounts_root, minute) = read_two(deserializer, has_tails)?;
        let (number, parent, first_slot, mut slot_count, slots_root, tips_root, cut) = head;
        slot_count.0 &= !Self::HAS_MINUTE;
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
        })
    }
}

impl FullBlock {
    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { block, headers, tips, fences, decision, accounts, counted, clocks } = self;
        let tail = block.accounts_root.map(|_| (accounts, counted));
        let offsets = block.minute.map(|it| clocks.offsets(it));
        write_two(serializer, (block, headers, tips, fences, decision), tail, offsets)
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        type Head = (Block, Vec<Header>, Vec<Tip>, Fences, Bytes);
        type Tail = (Accounts, BTreeMap<u32, Digest>);
        let has_tails =
            |(block, ..): &Head| [block.accounts_root.is_some(), block.minute.is_some()];
        let (head, tail, offsets) = read_two::<_, _, Tail, _>(deserializer, has_tails)?;
        let ((block, headers, tips, fences, decision), (accounts, counted)) =
            (head, tail.unwrap_or_default());
        let clocks =
            Clocks::from_offsets(block.minute.unwrap_or_default(), offsets.unwrap_or_default())
                .map_err(Error::custom)?;
        Ok(Self { block, headers, tips, fences, decision, accounts, counted, clocks })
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

    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tag = self.kind.number() << 1 | u32::from(self.contents.is_some());
        let tag = tag | self.minute.map_or(0, |_| Self::HAS_MINUTE);
        write_two(serializer, (self.slot, self.header, tag), self.contents, self.minute)
    }

    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let has_tails =
            |(.., tag): &(Slot, Digest, u32)| [tag & 1 == 1, tag & Self::HAS_MINUTE != 0];
        let ((slot, header, tag), contents, minute) =
            read_two::<_, _, Contents, Minute>(deserializer, has_tails)?;
        let kind = SlotKind::from_number((tag & !Self::HAS_MINUTE) >> 1)
            .ok_or_else(|| Error::custom("no such kind"))?;
        Ok(Self { slot, header, contents, kind, minute })
    }
}
