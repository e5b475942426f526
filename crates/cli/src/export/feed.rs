//! Reading the log while a write is under way.

use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_client::{Client, Entries, EntryReader, Error, ForkWatch, Landmark, Select, Stretch};
use tidelog_core::Slot;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::table::Rows;
use crate::access;

/// A write stops gathering at this size. With the write under way, that bounds the memory.
const WRITE_BYTES: usize = 16 << 20;
/// With nothing to read, the last slot is proven again this often.
const FORK_CHECK: Duration = Duration::from_secs(10);

/// A read, and what it has brought since the last write began.
pub struct Feed {
    /// `None` is the end of the read.
    pages: mpsc::Receiver<Result<Option<NextPage>, Error>>,
    /// It verifies pages on another thread, so that the database never waits for that. Dropping it ends the read.
    _reader: JoinSet<()>,
    client: Client,
    /// Earlier slots are read only for their [tail](super::tail), and lack their sealed payments.
    first: Slot,
    pub rows: Rows,
    bytes: usize,
    pub has_new_request: bool,
    ended: bool,
}

struct NextPage {
    page: Entries,
    /// Whether another request has brought it than the one before.
    is_new_request: bool,
    stretch: Stretch,
}

impl Feed {
    /// Starts a read that must continue the log of `landmark`, for the rows from `first` on.
    pub fn new(client: &Client, select: Select, first: Slot, landmark: Option<Landmark>) -> Self {
        let rows = Rows::none(select.from, client);
        let mut forks = client.fork_watch(landmark, select.follow);
        let mut reader =
            client.entries(select).needing_view_keys().opening_from(first).keeping_tails();
        let (sender, pages) = mpsc::channel(1);
        let _reader = JoinSet::from_iter([async move {
            while let Ok(room) = sender.reserve().await {
                room.send(next_page(&mut reader, &mut forks).await);
            }
        }]);
        let client = client.clone();
        Self { pages, _reader, first, rows, client, bytes: 0, has_new_request: false, ended: false }
    }

    pub fn wants_more(&self) -> bool {
        !self.ended && self.bytes < WRITE_BYTES
    }

    /// Takes the next page. An [`Error::Misled`] comes as it is, and any other with its remedy.
    pub async fn gather(&mut self) -> Result<()> {
        let next = self.pages.recv().await.context("the reader has stopped")?;
        let next = next.map_err(|error| match error {
            Error::Misled(_) => error.into(),
            _ => access::with_remedy(error),
        })?;
        let Some(NextPage { page, is_new_request, stretch }) = next else {
            self.ended = true;
            return Ok(());
        };
        self.bytes +=
            page.entries.iter().map(|it| size_of_val(it) + it.transaction.len()).sum::<usize>();
        self.rows.seen.add(stretch);
        self.rows.entries.extend(page.entries);
        self.rows.parties.pass_over(&self.client, &page.unreadable);
        (self.rows.next, self.rows.landmark) = (page.next, page.landmark.or(self.rows.landmark));
        self.has_new_request |= is_new_request;
        Ok(())
    }

    /// What has been gathered, and whether that is the end.
    pub fn take(&mut self) -> (Rows, bool) {
        let seen = self.rows.seen.clone();
        let empty = Rows { seen, ..Rows::none(self.rows.next, &self.client) };
        self.bytes = 0;
        self.rows.from = self.rows.from.max(self.first);
        (std::mem::replace(&mut self.rows, empty), self.ended)
    }
}

async fn next_page(
    reader: &mut EntryReader,
    forks: &mut ForkWatch,
) -> Result<Option<NextPage>, Error> {
    let (stretch, page) = loop {
        match timeout(FORK_CHECK, reader.peek()).await {
            Ok(Some(page)) => break page.map(|it| (it.stretch(), it.take()))?,
            Ok(None) => return Ok(None),
            Err(_) => forks.check().await?,
        }
    };
    let is_new_request = forks.admit(&page).await?;
    Ok(Some(NextPage { page, is_new_request, stretch }))
}
