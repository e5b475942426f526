//! Following the log. The next page is verified while Python takes the one before.
//!
//! A reader has connections of its own, since its caller may stop taking pages for any time.

use bytes::Bytes;
use pyo3::prelude::*;
use tidelog_client::{Entry, Read, Reason, Select};
use tidelog_core::Position;

use crate::patience::Patience;
use crate::results::{Data, Outlet};

/// The most rows that become Python objects at once. A liar's batch can have 2 million transactions.
const MOST_ROWS: usize = 4096;

/// Gives lists of `(slot, index, transaction)`, until it fails.
pub async fn transactions(patience: Patience, from: Position, outlet: Outlet) -> PyResult<()> {
    let mut reader =
        patience.client.separate().read(Read { from, follow: true, ..Read::default() });
    loop {
        let page = patience.follow(reader.next(), false).await?;
        let rows = page.entries().map(|(at, bytes)| (at.slot.0, at.index, Data(bytes.clone())));
        give_in_parts(Vec::from_iter(rows).into_iter(), &outlet).await;
    }
}

/// Gives lists of [`Row`]s, until it fails or its period is over.
pub async fn entries(patience: Patience, select: Select, outlet: Outlet) -> PyResult<()> {
    let has_topic = select.topic.is_some();
    let mut reader = patience.client.separate().entries(select);
    loop {
        let peek = async { Some(reader.peek().await.transpose().map(|it| it.is_some())) };
        if !patience.follow(peek, has_topic).await? {
            return Ok(());
        }
        // The page stays with the reader until then, which reads it again if it has become doubtful.
        outlet.wait_until_asked().await;
        let next = async { Some(reader.next().await.transpose()) };
        let Some(page) = patience.follow(next, has_topic).await? else { return Ok(()) };
        give_in_parts(page.into_all().into_iter().map(row), &outlet).await;
    }
}

/// A slot, an index and a time in milliseconds. Then a signed payment's data with what else it
/// has, or any other transaction whole.
type Row = (u64, u32, Option<u64>, Data, Option<Signed>);
/// A payer's name, the account, the key, the topics, a deadline in milliseconds, the disclosure,
/// and the reason if it is unreadable. The data is then the sealed transaction.
type Signed = (String, u16, Data, Vec<Data>, Option<u64>, Option<Data>, Option<&'static str>);

fn row(entry: Entry) -> Row {
    let (slot, index) = (entry.position.slot.0, entry.position.index);
    let millis = entry.time.map(Into::into);
    let Some((name, account)) = entry.payer().zip(entry.account()) else {
        return (slot, index, millis, Data(entry.transaction), None);
    };
    let copy = |bytes: &[u8]| Data(Bytes::copy_from_slice(bytes));
    let (key, topics) = (copy(entry.key().unwrap_or_default()), entry.topics());
    let topics = topics.into_iter().map(copy).collect();
    let (not_after, reason) = (entry.not_after().map(Into::into), entry.reason().map(Reason::name));
    let disclosure = entry.disclosure().map(|it| copy(&it.0));
    let signed = (name.into(), account.0, key, topics, not_after, disclosure, reason);
    let data = if reason.is_some() { entry.transaction } else { entry.data() };
    (slot, index, millis, Data(data), Some(signed))
}

async fn give_in_parts<T>(mut rows: impl ExactSizeIterator<Item = T>, outlet: &Outlet)
where
    T: for<'py> IntoPyObject<'py> + Send + 'static,
{
    while rows.len() > 0 {
        outlet.give(Vec::from_iter(rows.by_ref().take(MOST_ROWS))).await;
    }
}
