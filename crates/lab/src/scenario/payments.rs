//! The keys by which a load sends payments, and a reader follows them.

use std::time::Duration;

use tidelog_client::Receipts;
use toml::Spanned;

use super::file::{self, Mode, Via};
use super::mistake::Source;
use super::{Mistake, Node};

/// A payment's key is the start of its data, and its sealed envelope must still fit a transaction.
const DATA_BYTES: std::ops::RangeInclusive<usize> = 16..=999_500;
/// Each topic is a party, and so is each payer.
const TOPICS: std::ops::RangeInclusive<u32> = 1..=512;

/// How a load makes its payments.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PayerTerms {
    /// Each has one of this many topics, which are numbered from 0 and take turns.
    pub topics: u32,
    /// The share of keys that an application sends twice.
    pub resent_share: f64,
    /// Each must count within this long after it was due.
    pub deadline: Option<Duration>,
}

/// Which payments a reader follows, and how.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PayeeTerms {
    /// The topic that it reads, or `None` for the whole log.
    pub topic: Option<u32>,
    /// The rate of its own link, if it is behind one.
    pub mbps: Option<f64>,
    /// When it starts, near where the log then ends.
    pub from: Duration,
}

/// The nodes that vouch for a payee's topic.
#[derive(Clone, Debug, PartialEq)]
pub struct Signers {
    /// Validators or mirrors.
    pub nodes: Vec<Node>,
    /// How many of them must agree.
    pub agree: usize,
}

pub(super) fn payer(
    source: &Source,
    load: &file::Load,
    (least, most): (usize, usize),
) -> Result<Option<PayerTerms>, Mistake> {
    let file::Load { topics, resent_share, deadline_ms, via, receipts, .. } = load;
    if let Some(via) = via.as_ref().filter(|it| (*it.get_ref() == Via::Gateway) != topics.is_some())
    {
        let expected =
            "expected `topics` exactly if this is \"gateway\": only gateways send payments";
        return Err(source.at(via, expected));
    }
    let Some(topics) = topics else {
        let spans =
            [resent_share.as_ref().map(Spanned::span), deadline_ms.as_ref().map(Spanned::span)];
        return match spans.into_iter().flatten().next() {
            Some(span) => Err(source.at_byte(span.start, "expected this key only with `topics`")),
            None => Ok(None),
        };
    };
    if *receipts == Some(Receipts::Compact) {
        let expected = "expected no compact `receipts` with this: a gateway makes its own";
        return Err(source.at(topics, expected));
    }
    if !TOPICS.contains(topics.get_ref()) {
        return Err(source.at(topics, "expected at least one topic, and at most 512"));
    }
    if !DATA_BYTES.contains(&least) || !DATA_BYTES.contains(&most) {
        return Err(source.at(topics, "expected `tx_bytes` from 16 to 999500 for payments"));
    }
    if let Some(key) = resent_share.as_ref().filter(|it| it.get_ref().0 > 1.0) {
        return Err(source.at(key, "expected a share from 0 to 1"));
    }
    if let Some(key) = deadline_ms.as_ref().filter(|it| *it.get_ref() == 0) {
        return Err(source.at(key, "expected a time above 0"));
    }
    Ok(Some(PayerTerms {
        topics: *topics.get_ref(),
        resent_share: resent_share.as_ref().map_or(0.0, |it| it.get_ref().0),
        deadline: deadline_ms.as_ref().map(|it| Duration::from_millis((*it.get_ref()).into())),
    }))
}

/// The terms of `reader`, which must not have any unless it is a payee.
pub(super) fn payee(source: &Source, reader: &file::Reader) -> Result<PayeeTerms, Mistake> {
    let file::Reader { mode, verify, topic, mbps, from, .. } = reader;
    let is_payee = matches!(mode, Some(Mode::Payee));
    let amounts = mbps.iter().chain(from).map(|it| it.span());
    if let Some(span) = topic.iter().map(|it| it.span()).chain(amounts).find(|_| !is_payee) {
        return Err(source.at_byte(span.start, "expected this key only with mode = \"payee\""));
    }
    if let Some(key) = verify.as_ref().filter(|it| is_payee && !it.get_ref()) {
        return Err(source.at(key, "expected true, since a payee always verifies"));
    }
    if let Some(key) = mbps.as_ref().filter(|it| it.get_ref().0 == 0.0) {
        return Err(source.at(key, "expected a rate above 0"));
    }
    if let Some(key) = topic.as_ref().filter(|it| it.get_ref() >= TOPICS.end()) {
        return Err(source.at(key, "expected a topic from 0 to 511"));
    }
    Ok(PayeeTerms {
        topic: topic.as_ref().map(|it| *it.get_ref()),
        mbps: mbps.as_ref().map(|it| it.get_ref().0),
        from: from.as_ref().map_or(Duration::ZERO, |it| it.get_ref().seconds()),
    })
}

/// The signers of `reader`, whose key `signers` names these `nodes`.
pub(super) fn signers(
    source: &Source,
    reader: &file::Reader,
    nodes: Option<Vec<Node>>,
) -> Result<Option<Signers>, Mistake> {
    if let Some(key) = reader.signers.as_ref().filter(|_| reader.topic.is_none()) {
        return Err(source.at(key, "expected this key only with `topic`"));
    }
    let count = nodes.as_ref().map_or(0, Vec::len);
    if let Some(key) = reader.agree.as_ref().filter(|it| !(1..=count).contains(it.get_ref())) {
        return Err(source.at(key, "expected from 1 to the number of `signers`"));
    }
    let agree = reader.agree.as_ref().map_or(count, |it| *it.get_ref());
    Ok(nodes.map(|nodes| Signers { nodes, agree }))
}
