//! Memos: files that each list the valid copies in some slots, as a look back has found them.
//!
//! A memo is a fact of the log, so any reader of the same topic can use it, in any process. One that is missing
//! or damaged only makes its slots be read again. So nothing here is synced, and no failure stops a read.
//!
//! A file is named `SUBJECT-FIRST-END`. It has a digest of its name and the rest, and then for each copy its
//! slot and its expiry, counted from `FIRST` in 4 bytes each, and the payment's id.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use tidelog_core::{Digest, Hasher, Slot, ValidCopy};
use tokio::task::spawn_blocking;

const COPY_BYTES: usize = 4 + 4 + 32;
/// A file counts as at least this large, so that the folder stays quick to list.
const LEAST_FILE_BYTES: u64 = 256 << 10;

/// Readers save in turns, or each would take the same room.
static SAVING: Mutex<()> = Mutex::new(());

/// The memos about one part of one log.
#[derive(Clone)]
pub(crate) struct Memos {
    folder: PathBuf,
    folder_bytes: u64,
    /// How their names begin.
    subject: String,
}

impl Memos {
    pub fn new(
        folder: PathBuf,
        folder_bytes: u64,
        cluster: Digest,
        topic: Option<&[u8]>,
        verified: bool,
    ) -> Self {
        let subject = Hasher::new(b"tidelog/memo/").digest(&cluster).number(verified);
        let subject = subject.number(topic.is_some()).bytes(topic.unwrap_or_default()).finish();
        Self { folder, folder_bytes, subject: format!("{subject}-") }
    }

    /// The slots of each.
    pub async fn list(&self) -> Vec<Range<Slot>> {
        let Self { folder, subject, .. } = self.clone();
        let slots = move |file: fs::DirEntry| {
            let name = file.file_name();
            let (first, end) = name.to_str()?.strip_prefix(&subject)?.split_once('-')?;
            Some(Slot(first.parse().ok()?)..Slot(end.parse().ok()?))
        };
        let list = move || {
            fs::read_dir(folder).into_iter().flatten().flatten().filter_map(slots).collect()
        };
        spawn_blocking(list).await.unwrap_or_default()
    }

    /// The copies in `slots`, if there is a sound memo of just those.
    pub async fn load(&self, slots: Range<Slot>) -> Option<Vec<ValidCopy>> {
        let (name, folder) = (self.name(&slots), self.folder.clone());
        let load = move || {
            let bytes = fs::read(folder.join(&name)).ok()?;
            let (seal, body) = bytes.split_first_chunk()?;
            let copy = |mut bytes: &[u8]| {
                let mut slot = || slots.start.plus(bytes.get_u32().into());
                let (slot, expiry) = (slot(), slot());
                Some(ValidCopy { slot, expiry, id: Digest(bytes.try_into().ok()?) })
            };
            (Digest(*seal) == checksum(&name, body)).then_some(())?;
            body.chunks_exact(COPY_BYTES).map(copy).collect()
        };
        spawn_blocking(load).await.ok()?
    }

    /// Notes in the background that `copies` are all the valid ones in `slots`.
    pub fn save(&self, slots: Range<Slot>, copies: Vec<ValidCopy>) {
        let (name, folder, most) = (self.name(&slots), self.folder.clone(), self.folder_bytes);
        spawn_blocking(move || {
            let mut body = Vec::with_capacity(copies.len() * COPY_BYTES);
            for ValidCopy { slot, expiry, id } in copies {
                body.put_u32(slot.minus(slots.start.0).0 as u32);
                body.put_u32(expiry.minus(slots.start.0).0 as u32);
                body.put_slice(&id.0);
            }
            let bytes = [&checksum(&name, &body).0[..], &body].concat();
            let Some(rest) = most.checked_sub(LEAST_FILE_BYTES.max(bytes.len() as u64)) else {
                return;
            };
            let _turn = SAVING.lock();
            let saved = make_room(&folder, rest).and_then(|()| fs::write(folder.join(name), bytes));
            if let Err(error) = saved {
                tracing::warn!(%error, ?folder, "cannot keep the progress of a look back");
            }
        });
    }

    fn name(&self, slots: &Range<Slot>) -> String {
        format!("{}{}-{}", self.subject, slots.start.0, slots.end.0)
    }
}

fn checksum(name: &str, body: &[u8]) -> Digest {
    Hasher::new(&Digest::of(name.as_bytes()).0).bytes(body).finish()
}

/// Deletes the oldest files beyond `most_bytes`. Another process may be doing the same.
fn make_room(folder: &Path, most_bytes: u64) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let describe = |file: fs::DirEntry| {
        let about = file.metadata().ok()?;
        Some((about.modified().ok()?, about.len().max(LEAST_FILE_BYTES), file.path()))
    };
    let mut files = Vec::from_iter(fs::read_dir(folder)?.flatten().filter_map(describe));
    files.sort_unstable();
    let mut total = 0;
    for (_, bytes, path) in files.into_iter().rev() {
        total += bytes;
        if total > most_bytes {
            let _ = fs::remove_file(path);
        }
    }
    Ok(())
}
