//! The topics inside a payment: their number, and then each with its length, rising.

use bytes::{Buf, BufMut};

use crate::PaymentError;
use crate::envelope_limits::{MAX_TOPICS, check_topic};

/// The bytes of a list that [`TopicList::skip`] has accepted.
#[derive(Clone, Copy)]
pub(crate) struct TopicList<'a>(pub &'a [u8]);

impl<'a> TopicList<'a> {
    /// The `given` topics in rising order and without repeats, if a payment can have them.
    pub fn sorted<T: AsRef<[u8]>>(given: &'a [T]) -> Result<Vec<&'a [u8]>, PaymentError> {
        let mut topics: Vec<&[u8]> = given.iter().map(T::as_ref).collect();
        topics.sort_unstable();
        topics.dedup();
        if topics.len() > MAX_TOPICS {
            return Err(PaymentError::Topics(topics.len()));
        }
        topics.iter().try_for_each(|topic| check_topic(topic))?;
        Ok(topics)
    }

    /// How many bytes [`Self::write`] writes.
    pub fn length(topics: &[&[u8]]) -> usize {
        1 + topics.iter().map(|topic| 1 + topic.len()).sum::<usize>()
    }

    pub fn write(topics: &[&[u8]], bytes: &mut Vec<u8>) {
        bytes.put_u8(topics.len() as u8);
        for topic in topics {
            bytes.put_u8(topic.len() as u8);
            bytes.put_slice(topic);
        }
    }

    /// Moves `rest` past the list that it starts with, or fails if that is malformed.
    pub fn skip(rest: &mut &[u8]) -> Option<()> {
        let count = rest.try_get_u8().ok().filter(|it| usize::from(*it) <= MAX_TOPICS)?;
        // Not `&[]`: its address is unmapped, which makes glibc's `memcmp` very slow with AVX-512.
        let mut last = None;
        for _ in 0..count {
            last = Some(take(rest).filter(|it| Some(*it) > last && check_topic(it).is_ok())?);
        }
        Some(())
    }

    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        let mut rest = &self.0[1..];
        std::iter::from_fn(move || take(&mut rest))
    }

    /// The topics, or the empty one if there are none.
    pub fn or_empty(self) -> impl Iterator<Item = &'a [u8]> {
        self.iter().chain((self.0[0] == 0).then_some(&[][..]))
    }
}

fn take<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = rest.try_get_u8().ok()?;
    rest.split_off(..length.into())
}
