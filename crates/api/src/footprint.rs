//! The memory that a message will take, found before it is decoded.
//!
//! A limit on a message's length is not enough: two bytes can stand for an empty element of a list,
//! which takes hundreds in memory. So the gRPC stubs first walk over the bytes, add up what each field
//! will allocate, and refuse a message that would take more than any honest one.

use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use prost::Message;
use prost::encoding::{WireType, decode_key, decode_varint};
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

/// The densest honest message is a raw batch of empty indices: two bytes for each [`Bytes`].
const MOST_PER_BYTE: usize = size_of::<Bytes>() / 2;
/// For honest messages with many empty parts, such as the overview of a cluster that is down.
const FREE_BYTES: usize = 1 << 20;
/// Room for the most indices that a batch can have.
const MOST_BYTES: usize = 96 << 20;
/// A key, a value, and their share of a tree's node.
const MAP_ENTRY_BYTES: usize = 64;

/// What the lists and texts of a message of `length` bytes may take. A list can reserve up to four times what it uses.
pub fn footprint_limit(length: usize) -> usize {
    (FREE_BYTES + MOST_PER_BYTE * length).min(MOST_BYTES)
}

/// Decodes `bytes`, unless they are malformed or would take more than [`footprint_limit`].
pub fn decode_bounded<M: Footprint>(bytes: Bytes) -> Result<M, Status> {
    let footprint =
        M::footprint(&bytes).ok_or_else(|| Status::internal("a message is malformed"))?;
    if footprint > footprint_limit(bytes.len()) {
        return Err(Status::resource_exhausted("a message has too many parts for its length"));
    }
    M::decode(bytes).map_err(|error| Status::internal(error.to_string()))
}

/// A message whose memory can be told from its bytes. `build.rs` implements this from the schema.
pub trait Footprint: Message + Default {
    /// What one occurrence of a field allocates. `value` is empty unless the field has a length.
    fn of_field(number: u32, value: &[u8]) -> Option<usize>;

    /// What decoding `bytes` allocates, or `None` if they are malformed.
    fn footprint(mut bytes: &[u8]) -> Option<usize> {
        let mut total = 0;
        while !bytes.is_empty() {
            let (number, kind) = decode_key(&mut bytes).ok()?;
            let length = match kind {
                WireType::Varint => decode_varint(&mut bytes).ok().map(|_| 0)?,
                WireType::LengthDelimited => decode_varint(&mut bytes).ok()?.try_into().ok()?,
                WireType::ThirtyTwoBit => 4,
                WireType::SixtyFourBit => 8,
                WireType::StartGroup | WireType::EndGroup => return None,
            };
            total += Self::of_field(number, bytes.split_off(..length)?)?;
        }
        Some(total)
    }
}

#[allow(unused_variables, clippy::match_single_binding, reason = "generated")]
mod generated {
    use super::{Bytes, Footprint, MAP_ENTRY_BYTES};

    include!(concat!(env!("OUT_DIR"), "/footprints.rs"));
}

/// Protobuf, in which `Sent` is encoded as usual, and `Received` by [`decode_bounded`].
pub(crate) struct BoundedCodec<Sent, Received>(PhantomData<(Sent, Received)>);

impl<Sent, Received> Default for BoundedCodec<Sent, Received> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Sent: Message + 'static, Received: Footprint + 'static> Codec
    for BoundedCodec<Sent, Received>
{
    type Encode = Sent;
    type Decode = Received;
    type Encoder = ProstEncoder<Sent>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(BufferSettings::default())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Sent, Received: Footprint> Decoder for BoundedCodec<Sent, Received> {
    type Item = Received;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Received>, Status> {
        decode_bounded(buffer.copy_to_bytes(buffer.remaining())).map(Some)
    }
}
