//! A look back that takes long is not made twice, whatever becomes of the reader or of its memos.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tempfile::TempDir;
use tidelog_api::ReadRequest;
use tidelog_client::{Client, Options};
use tidelog_core::Position;
use tokio::time::{sleep, timeout};

use crate::floods::{Log, first_copies, flood, next_positions, open, pages};
use crate::validator::Script;

const FROM: u64 = 60;
/// Long enough for a memo to be due after each page.
const PAGE_TIME: Duration = Duration::from_millis(1100);
/// No page ends where one of the other readers of these tests starts.
const PAGE_SLOTS: usize = 17;
const DEADLINE: Duration = Duration::from_secs(120);

/// Its validator serves looks back slowly, and only so many pages of each.
fn client(log: &Log, memos: &Path, most_pages: usize) -> Client {
    client_with(log, memos, most_pages, Options::default().memo_bytes)
}

fn client_with(log: &Log, memos: &Path, most_pages: usize, memo_bytes: u64) -> Client {
    let log = Arc::clone(log);
    let answer = move |request: ReadRequest| {
        let pages = stream::iter(pages(&log, &request, PAGE_SLOTS));
        if request.until == 0 {
            return pages.boxed();
        }
        let pages = pages.take(most_pages).then(|page| async { (sleep(PAGE_TIME).await, page).1 });
        pages.chain(stream::pending()).boxed()
    };
    let options =
        Options { failover: false, memos: Some(memos.into()), memo_bytes, ..Options::default() };
    Script::Stream(Box::new(answer)).client_with(options)
}

async fn read(client: &Client, from: u64) -> Vec<Position> {
    let (mut reader, mut found) = (open(client, from), Vec::new());
    while let Some(positions) = next_positions(&mut reader).await {
        found.extend(positions);
    }
    found
}

fn files(folder: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    let files = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    files.filter(|path| path.metadata().unwrap().len() > 0)
}

/// Kills each reader once it has left a memo, until one gets through. None is served two pages of a look back.
async fn read_in_short_lives(log: &Log, folder: &Path) -> Vec<Position> {
    loop {
        let (client, before) = (client(log, folder, 1), files(folder).count());
        let left_a_memo = async {
            while files(folder).count() == before {
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            found = read(&client, FROM) => return found,
            () = left_a_memo => {}
        }
    }
}

#[tokio::test]
async fn a_reader_that_never_outlives_a_look_back_gets_through_it() {
    let (log, folder) = (flood(0), TempDir::new().unwrap());
    let found = timeout(DEADLINE, read_in_short_lives(&log, folder.path())).await;
    assert_eq!(found, Ok(first_copies(&log, FROM)));
}

#[tokio::test]
async fn memos_mislead_no_reader_wherever_it_starts_and_however_they_are_damaged() {
    let (log, folder) = (flood(1), TempDir::new().unwrap());
    timeout(DEADLINE, read_in_short_lives(&log, folder.path())).await.unwrap();
    let client = client(&log, folder.path(), usize::MAX);
    for from in [20, 40, 70] {
        assert_eq!(read(&client, from).await, first_copies(&log, from), "from {from}");
    }
    let paths = Vec::from_iter(files(folder.path()));
    let sound = Vec::from_iter(paths.iter().map(|path| std::fs::read(path).unwrap()));
    for (number, path) in paths.iter().enumerate() {
        let mut bytes = std::fs::read(path).unwrap();
        match number % 2 {
            0 => bytes.truncate(32),
            _ => bytes.iter_mut().skip(32).step_by(20).for_each(|byte| *byte ^= 1),
        }
        std::fs::write(path, bytes).unwrap();
    }
    assert_eq!(read(&client, FROM).await, first_copies(&log, FROM));
    for (path, of_other_slots) in paths.iter().zip(sound.iter().cycle().skip(1)) {
        std::fs::write(path, of_other_slots).unwrap();
    }
    assert_eq!(read(&client, FROM).await, first_copies(&log, FROM));
}

#[test]
fn memos_keep_to_their_share_of_the_disk() {
    let kept = |memo_bytes| {
        let (log, folder) = (flood(0), TempDir::new().unwrap());
        // A runtime that ends waits for the memos that are being saved.
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = client_with(&log, folder.path(), usize::MAX, memo_bytes);
            assert_eq!(read(&client, FROM).await, first_copies(&log, FROM));
        });
        files(folder.path()).count()
    };
    assert_eq!([kept(0), kept(500_000)], [0, 1]);
    assert!(kept(5_000_000) > 1);
}
