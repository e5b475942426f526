//! How values are written down when they are neither hashed nor signed: postcard on the wire and
//! on disk, and hex or base64 inside JSON and TOML.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

const KNOWN_LENGTHS: &str = "our types have sequences of known length";

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// They end early or hold an impossible value.
    #[error("malformed bytes: {0}")]
    Malformed(#[from] postcard::Error),
    /// They go on after the value.
    #[error("{0} bytes are left over")]
    LeftOver(usize),
}

/// The wire and disk form of `value`. It is measured first, so that no buffer grows and it is copied only once.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    encode_behind(0, value).into()
}

/// The same behind so many `zeros`, in which the caller can put a head.
pub fn encode_behind<T: Serialize + ?Sized>(zeros: usize, value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(zeros + length(value));
    bytes.resize(zeros, 0);
    append(&mut bytes, value);
    bytes
}

/// The length of that form.
pub fn length<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect(KNOWN_LENGTHS)
}

/// Adds that form to `bytes`.
pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    postcard::to_io(value, bytes).expect(KNOWN_LENGTHS);
}

/// The most memory that decoding `length` bytes from a peer may take. Tests and fuzzing hold every
/// message to it. One byte can be a number of eight, and the rest is for lists of
/// [`at_most`] so many items, and for room that is made for items which then do not come.
pub const fn most_memory(length: usize) -> usize {
    8 * length + (2 << 20)
}

/// The value that `bytes` encode, all of them.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::LeftOver(rest.len())),
    }
}

/// The value with which `bytes` begin.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?.0)
}

/// For `#[serde(deserialize_with)]` on a list whose items take far more memory than bytes on the wire.
/// It refuses a list of over `N` items before it has made room for them.
pub fn at_most<'de, const N: usize, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    /// The most items for which it makes room on the word of the length alone.
    const FIRST_ROOM: usize = 1024;
    struct Bounded<const N: usize, T>(PhantomData<T>);

    impl<'de, const N: usize, T: Deserialize<'de>> Visitor<'de> for Bounded<N, T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "at most {N} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<Vec<T>, A::Error> {
            let mut items = Vec::with_capacity(seq.size_hint().unwrap_or(0).min(N).min(FIRST_ROOM));
            while let Some(item) = seq.next_element()? {
                if items.len() == N {
                    return Err(Error::invalid_length(N + 1, &self));
                }
                if items.len() == items.capacity() {
                    items.reserve_exact(items.len() / 4 + 1);
                }
                items.push(item);
            }
            Ok(items)
        }
    }

    deserializer.deserialize_seq(Bounded::<N, T>(PhantomData))
}

/// The same for a list that only its bytes bound, such as one of headers. Its room grows by a quarter
/// at a time, since doubling it could take more than [`most_memory`] allows.
pub fn of_large_items<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    at_most::<{ usize::MAX }, D, T>(deserializer)
}

/// For `#[serde(with)]` on a byte array: hex in text, and bare bytes otherwise.
pub mod fixed {
    use std::fmt;

    use serde::de::{Error, SeqAccess, Visitor};
    use serde::ser::SerializeTuple;
    use serde::{Deserialize, Deserializer, Serializer};

    /// Writes the array.
    pub fn serialize<S: Serializer, const N: usize>(
        bytes: &[u8; N],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            // A receipt has dozens of these, and `hex::encode` allocates and goes by characters.
            let mut pairs = [[0; 2]; N];
            let digits = pairs.as_flattened_mut();
            hex::encode_to_slice(bytes, digits).expect("there are two digits for each byte");
            return serializer.serialize_str(str::from_utf8(digits).expect("digits are ASCII"));
        }
        let mut tuple = serializer.serialize_tuple(N)?;
        bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }

    /// Reads the array.
    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        deserializer: D,
    ) -> Result<[u8; N], D::Error> {
        if !deserializer.is_human_readable() {
            return deserializer.deserialize_tuple(N, Array);
        }
        let mut bytes = [0; N];
        hex::decode_to_slice(String::deserialize(deserializer)?, &mut bytes)
            .map_err(|_| D::Error::custom(format!("expected {} hex digits", 2 * N)))?;
        Ok(bytes)
    }

    struct Array<const N: usize>;

    impl<'de, const N: usize> Visitor<'de> for Array<N> {
        type Value = [u8; N];

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "{N} bytes")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<[u8; N], A::Error> {
            let mut bytes = [0; N];
            for (read, byte) in bytes.iter_mut().enumerate() {
                *byte = seq.next_element()?.ok_or_else(|| Error::invalid_length(read, &self))?;
            }
            Ok(bytes)
        }
    }
}

/// For `#[serde(with)]` on [`Bytes`]: base64 in text, and a length and the bytes otherwise.
pub mod blob {
    use base64::Engine;
    use base64::engine::general_purpose::STANDARD;
    use bytes::Bytes;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    /// Writes the bytes.
    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&STANDARD.encode(bytes))
        } else {
            serializer.serialize_bytes(bytes)
        }
    }

    /// Reads the bytes.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        if !deserializer.is_human_readable() {
            return Bytes::deserialize(deserializer);
        }
        let text = String::deserialize(deserializer)?;
        STANDARD.decode(text).map(Bytes::from).map_err(D::Error::custom)
    }
}

/// Declares a public wrapper of a byte array that is shown and written in text as hex.
macro_rules! byte_array {
    ($(#[$doc:meta])* $name:ident[$length:expr]) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(#[serde(with = "crate::codec::fixed")] pub [u8; $length]);

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}…", hex::encode(&self.0[..4]))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }
    };
}
pub(crate) use byte_array;
