//! The JSON of the types whose time was a minute before protocol 5.
//!
//! Receipts and statements are kept for good, so both forms are read. Each form has fields of its
//! own, and a verifier that knows only minutes refuses the later one.

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::blob;
use crate::{
    Contents, Digest, ExactTime, Heading, Leaf, Minute, Slot, SlotKind, SlotTime, Timestamp,
    TopicContents, TopicSlot,
};

pub(crate) fn slot_time<E: Error>(
    minute: Option<Minute>,
    exact: Option<ExactTime>,
) -> Result<SlotTime, E> {
    SlotTime::of(minute, exact).ok_or_else(|| E::custom("a slot has both `minute` and `exact`"))
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Leaf", deny_unknown_fields)]
struct LeafText {
    slot: Slot,
    header: Digest,
    contents: Option<Contents>,
    #[serde(default, skip_serializing_if = "SlotKind::is_legacy")]
    kind: SlotKind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    minute: Option<Minute>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    exact: Option<ExactTime>,
}

/// These two are its text form, which `optional_parts` chooses or not.
impl Leaf {
    pub(crate) fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { slot, header, contents, kind, time } = *self;
        LeafText { slot, header, contents, kind, minute: time.minute(), exact: time.exact() }
            .serialize(serializer)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(text: D) -> Result<Self, D::Error> {
        let LeafText { slot, header, contents, kind, minute, exact } = LeafText::deserialize(text)?;
        Ok(Self { slot, header, contents, kind, time: slot_time(minute, exact)? })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "TopicSlot", deny_unknown_fields)]
struct TopicSlotText {
    header: Digest,
    contents: Option<TopicContents>,
    #[serde(default, skip_serializing_if = "SlotKind::is_legacy")]
    kind: SlotKind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    minute: Option<Minute>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    exact: Option<ExactTime>,
}

impl Serialize for TopicSlot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { header, contents, kind, time } = self.clone();
        TopicSlotText { header, contents, kind, minute: time.minute(), exact: time.exact() }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TopicSlot {
    fn deserialize<D: Deserializer<'de>>(text: D) -> Result<Self, D::Error> {
        let TopicSlotText { header, contents, kind, minute, exact } =
            TopicSlotText::deserialize(text)?;
        Ok(Self { header, contents, kind, time: slot_time(minute, exact)? })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Heading", deny_unknown_fields)]
struct HeadingText {
    cluster: Digest,
    #[serde(with = "blob")]
    topic: Bytes,
    #[serde(default, skip_serializing)]
    since: Option<Minute>,
    #[serde(default, skip_serializing)]
    until: Option<Minute>,
    since_ms: Option<Timestamp>,
    until_ms: Option<Timestamp>,
}

impl Serialize for Heading {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (cluster, topic) = (self.cluster, self.topic.clone());
        let (since_ms, until_ms) = (Some(self.since), Some(self.until));
        HeadingText { cluster, topic, since: None, until: None, since_ms, until_ms }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Heading {
    fn deserialize<D: Deserializer<'de>>(text: D) -> Result<Self, D::Error> {
        let HeadingText { cluster, topic, since, until, since_ms, until_ms } =
            HeadingText::deserialize(text)?;
        let (since, until) = match (since, until, since_ms, until_ms) {
            (None, None, Some(since), Some(until)) => (since, until),
            (Some(since), Some(until), None, None) => (since.into(), until.into()),
            _ => return Err(Error::custom("a period needs `since_ms` and `until_ms`")),
        };
        Ok(Self { cluster, topic, since, until })
    }
}
