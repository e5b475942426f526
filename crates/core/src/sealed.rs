//! Sealed envelopes (rules Y3 and Y4): HKDF-SHA-256 and AES-256-GCM, with a commitment to the key.
//!
//! ```text
//! clear  = magic ‖ kind ‖ deadline ‖ topics
//! head   = clear ‖ salt ‖ commitment ‖ number of wraps ‖ wraps
//! body   = key's length ‖ key ‖ codec ‖ data
//! sealed = head ‖ GCM(body, associated: cluster ‖ account ‖ head)
//! ```
//!
//! Each envelope has a key of its own, its **disclosure**. The first reader derives that from the
//! salt, and each further reader unwraps it. Two things must hold:
//!
//! - **No key encrypts two texts,** since every nonce is zero. So the salt is a keyed hash of all
//!   that goes into the envelope. That also makes sealing repeatable, which a gateway needs to make
//!   a signed batch again from its journal.
//! - **No two keys open one envelope,** which GCM alone would allow. So the commitment is checked
//!   before the tag, whichever way has led to the disclosure.

use aes_gcm::aead::inout::InOutBuf;
use aes_gcm::{AeadInOut, Aes256Gcm, KeyInit, Nonce};
use bytes::{Buf, BufMut, Bytes};
use hkdf::Hkdf;
use hmac::Mac;

use crate::codec::byte_array;
use crate::envelope_frame::{Frame, MAGIC};
use crate::topic_list::TopicList;
use crate::view_key::{Pair, expand};
use crate::{Account, Digest, Envelope, MAX_TRANSACTION_BYTES, Timestamp, ViewPublicKey};

const SALT_BYTES: usize = 16;
const KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
const WRAP_BYTES: usize = KEY_BYTES + TAG_BYTES;
/// A payment has no more readers than topics, and the first needs no wrap.
const MAX_WRAPS: usize = Envelope::MAX_TOPICS - 1;
/// The salt, the commitment and the number of wraps.
const FIXED_HEAD_BYTES: usize = SALT_BYTES + KEY_BYTES + 1;
const MAX_CLEAR_BYTES: usize =
    MAGIC.len() + 1 + 8 + 1 + Envelope::MAX_TOPICS * (1 + Envelope::MAX_TOPIC_BYTES);
const MAX_ASSOCIATED_BYTES: usize =
    32 + 8 + MAX_CLEAR_BYTES + FIXED_HEAD_BYTES + MAX_WRAPS * WRAP_BYTES;
/// The codec that leaves the data as it is. There is no other.
const UNPACKED: u8 = 0;

const FIRST_READER: &[u8] = b"tidelog/payment/";
const FURTHER_READER: &[u8] = b"tidelog/wrap/";

byte_array! {
    /// What opens one sealed envelope, and no other.
    Disclosure[32]
}

impl Disclosure {
    /// The key of the body, and the commitment.
    fn derive(&self) -> [[u8; KEY_BYTES]; 2] {
        let keys = Hkdf::from_prk(&self.0).expect("it is as long as a hash");
        let both = expand::<{ 2 * KEY_BYTES }>(&keys, &[b"tidelog/seal/"]);
        [0, 1].map(|half| both.as_chunks().0[half])
    }
}

/// A transaction with the frame of a sealed envelope. Whether it opens is another question. Clones
/// share its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sealed {
    pub(crate) bytes: Bytes,
    pub(crate) frame: Frame,
}

/// What a sealed envelope holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    /// The envelope as it was before it was sealed.
    pub envelope: Envelope,
    /// What lets anybody else open it.
    pub disclosure: Disclosure,
}

/// Why a sealed envelope was not opened.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// No view key at hand names its payer or one of its readers.
    #[error("it is sealed for other parties")]
    Foreign,
    /// No honest gateway has made it, or the disclosure is not its own.
    #[error("it does not open, so it was not sealed as the rules say")]
    Broken {
        /// The idempotency key that it uses up all the same, if only its data is at fault.
        key: Option<Bytes>,
    },
    /// A party whose other keys are at hand could open it with this one.
    #[error("the view key {public} of {party} is missing")]
    LacksKey {
        /// That party's name.
        party: String,
        /// The public half of the key.
        public: ViewPublicKey,
    },
}

impl Unreadable {
    pub(crate) const UNOPENED: Self = Self::Broken { key: None };
}

/// What follows the topics.
struct Parts<'a> {
    salt: &'a [u8],
    commitment: &'a [u8],
    wraps: &'a [[u8; WRAP_BYTES]],
    head: &'a [u8],
    body: &'a [u8],
    tag: &'a [u8; TAG_BYTES],
}

impl Sealed {
    /// What sealing adds to an envelope that has one reader.
    pub const OVERHEAD_BYTES: usize = FIXED_HEAD_BYTES + 1 + TAG_BYTES;
    /// The largest envelope that can be sealed, whatever its readers.
    pub const MAX_ENVELOPE_BYTES: usize =
        MAX_TRANSACTION_BYTES - Self::OVERHEAD_BYTES - MAX_WRAPS * WRAP_BYTES;

    /// The sealed envelope that `transaction` is. Only [`Meaning::of`](crate::Meaning::of) says what
    /// it does in a slot.
    pub fn parse(transaction: Bytes) -> Option<Self> {
        let frame = Frame::of(&transaction).filter(|it| it.kind.is_sealed())?;
        Some(Self { bytes: transaction, frame })
    }

    /// The most bytes that `envelope` has once it is sealed, whoever owns its topics.
    pub fn most_bytes(envelope: &Envelope) -> usize {
        let wraps = envelope.topics().count().saturating_sub(1);
        envelope.bytes().len() + Self::OVERHEAD_BYTES + wraps * WRAP_BYTES
    }

    /// Appends `envelope` to `bytes`, sealed for a batch of `account` that names these `parties`.
    /// `own` is the payer's pair with itself, and `readers` are its pairs with those.
    pub(crate) fn write<'a>(
        (cluster, account, parties): (&Digest, Account, u64),
        own: &Pair,
        mut readers: impl ExactSizeIterator<Item = &'a Pair>,
        Envelope { bytes: plain, frame }: &Envelope,
        bytes: &mut Vec<u8>,
    ) {
        let (first, further) = (readers.next().expect("there is a reader"), readers);
        let (start, prefix) = (bytes.len(), frame.prefix_length());
        bytes.put_slice(&plain[..prefix]);
        bytes[start + MAGIC.len()] = frame.kind.counterpart() as u8;
        bytes.put_slice(frame.topics(plain).0);
        let clear_length = bytes.len() - start;
        let head_length = clear_length + FIXED_HEAD_BYTES + further.len() * WRAP_BYTES;
        bytes.resize(start + head_length, 0);
        bytes.put_slice(&plain[prefix..frame.key.end]);
        bytes.put_u8(UNPACKED);
        bytes.put_slice(&plain[frame.data_start..]);

        let (head, body) = bytes[start..].split_at_mut(head_length);
        let (clear, mut rest) = head.split_at_mut(clear_length);
        let numbers = [u64::from(account.0), parties].map(u64::to_be_bytes);
        let salts = own.salts.clone().chain_update(numbers.as_flattened());
        let hash = salts.chain_update(clear).chain_update(&*body).finalize().into_bytes();
        let salt = &hash[..SALT_BYTES];
        let disclosure = Disclosure(first.key(FIRST_READER, salt));
        let [key, commitment] = disclosure.derive();
        rest.put_slice(salt);
        rest.put_slice(&commitment);
        rest.put_u8(further.len() as u8);
        for pair in further {
            let mut wrapped = disclosure.0;
            let tag = encrypt(pair.key(FURTHER_READER, salt), &[], &mut wrapped);
            rest.put_slice(&wrapped);
            rest.put_slice(&tag);
        }
        let tag = with_associated(cluster, account, head, |it| encrypt(key, it, body));
        bytes.put_slice(&tag);
    }

    /// Opens it as an envelope of `account`, which must be the one in its slot's mark.
    pub fn open(
        &self,
        cluster: &Digest,
        account: Account,
        disclosure: &Disclosure,
    ) -> Result<Opened, Unreadable> {
        let Parts { commitment, head, body, tag, .. } = self.parts().ok_or(Unreadable::UNOPENED)?;
        let [key, committed] = disclosure.derive();
        // The commitment is public, so the time of this comparison tells nothing.
        if committed != commitment {
            return Err(Unreadable::UNOPENED);
        }
        // The data is decrypted into its place in the clear envelope, where topics replace the codec.
        let (prefix, topics) = (self.frame.prefix_length(), self.topic_list().0);
        let body_start = prefix + topics.len() - 1;
        let mut bytes = vec![0; body_start + body.len()];
        let plain = &mut bytes[body_start..];
        with_associated(cluster, account, head, |it| decrypt(key, it, body, tag, plain))
            .ok_or(Unreadable::UNOPENED)?;

        let mut rest = &bytes[body_start..];
        let key = rest.try_get_u16().ok().and_then(|length| rest.split_off(..length.into()));
        let key = key.filter(|it| Envelope::check_key(it).is_ok()).ok_or(Unreadable::UNOPENED)?;
        let has_needless_data = self.is_cancellation() && rest.len() > 1;
        if rest.first() != Some(&UNPACKED) || has_needless_data {
            return Err(Unreadable::Broken { key: Some(Bytes::copy_from_slice(key)) });
        }
        let key = prefix + size_of::<u16>()..prefix + size_of::<u16>() + key.len();
        let (kind, data_start) = (self.frame.kind.counterpart(), key.end + topics.len());
        bytes.copy_within(body_start..body_start + key.end - prefix, prefix);
        bytes[..prefix].copy_from_slice(&head[..prefix]);
        bytes[MAGIC.len()] = kind as u8;
        bytes[key.end..data_start].copy_from_slice(topics);
        let frame = Frame { kind, key, data_start, ..self.frame };
        Ok(Opened { envelope: Envelope { bytes: bytes.into(), frame }, disclosure: *disclosure })
    }

    /// The disclosure that the reader at `place` comes to with its `pair`. It may be a false one.
    pub(crate) fn disclosure_for(&self, place: usize, pair: &Pair) -> Option<Disclosure> {
        let Parts { salt, wraps, .. } = self.parts()?;
        let Some(wrap) = place.checked_sub(1) else {
            return Some(Disclosure(pair.key(FIRST_READER, salt)));
        };
        let (wrapped, tag) = wraps.get(wrap)?.split_last_chunk()?;
        let mut disclosure = Disclosure([0; KEY_BYTES]);
        decrypt(pair.key(FURTHER_READER, salt), &[], wrapped, tag, &mut disclosure.0)?;
        Some(disclosure)
    }

    fn parts(&self) -> Option<Parts<'_>> {
        let mut rest = &self.bytes[self.frame.data_start..];
        let (salt, commitment) = (rest.split_off(..SALT_BYTES)?, rest.split_off(..KEY_BYTES)?);
        let count = rest.try_get_u8().ok().map(usize::from).filter(|it| *it <= MAX_WRAPS)?;
        let wraps = rest.split_off(..count * WRAP_BYTES)?.as_chunks().0;
        let head = &self.bytes[..self.bytes.len() - rest.len()];
        let (body, tag) = rest.split_last_chunk()?;
        Some(Parts { salt, commitment, wraps, head, body, tag })
    }

    /// All of it, which is the transaction.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Whether it pays nothing. It then has no topics.
    pub fn is_cancellation(&self) -> bool {
        self.frame.kind.is_cancellation()
    }

    /// The last time at which it can count, if it has a deadline (rule T7).
    pub fn not_after(&self) -> Option<Timestamp> {
        self.frame.not_after
    }

    /// Its topics, rising.
    pub fn topics(&self) -> impl Iterator<Item = &[u8]> {
        self.topic_list().iter()
    }

    /// As [`Envelope::listed_under`].
    pub fn listed_under(&self) -> impl Iterator<Item = &[u8]> {
        self.topic_list().or_empty().filter(|_| !self.is_cancellation())
    }

    fn topic_list(&self) -> TopicList<'_> {
        self.frame.topics(&self.bytes)
    }
}

/// Calls `use_it` with the associated data of a body, which it puts on the stack.
fn with_associated<T>(
    cluster: &Digest,
    account: Account,
    head: &[u8],
    use_it: impl FnOnce(&[u8]) -> T,
) -> T {
    let mut associated = [0; MAX_ASSOCIATED_BYTES];
    let mut rest = &mut associated[..];
    rest.put_slice(&cluster.0);
    rest.put_u64(account.0.into());
    rest.put_slice(head);
    let length = MAX_ASSOCIATED_BYTES - rest.len();
    use_it(&associated[..length])
}

fn encrypt(key: [u8; KEY_BYTES], associated: &[u8], text: &mut [u8]) -> [u8; TAG_BYTES] {
    let cipher = Aes256Gcm::new(&key.into());
    let tag = cipher.encrypt_inout_detached(&Nonce::default(), associated, text.into());
    tag.expect("GCM takes far more than a transaction").into()
}

fn decrypt(
    key: [u8; KEY_BYTES],
    associated: &[u8],
    text: &[u8],
    tag: &[u8; TAG_BYTES],
    plain: &mut [u8],
) -> Option<()> {
    let (cipher, buffers) = (Aes256Gcm::new(&key.into()), InOutBuf::new(text, plain).ok()?);
    cipher.decrypt_inout_detached(&Nonce::default(), associated, buffers, tag.into()).ok()
}
