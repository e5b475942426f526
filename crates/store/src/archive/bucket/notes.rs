//! Writing a witness's note, which votes wait for (rule X18).
//!
//! A put that fails or hangs may have landed, and may yet land. One that is refused may have been
//! refused for its own effect, when the library has repeated it. So only a read tells:
//!
//! | the read shows | it means |
//! | --- | --- |
//! | the new note | success, since no other process draws the same nonce |
//! | the old note | try again: a put that lands late has the same bytes, and a condition |
//! | anything else | another process has written there |

use std::{
    hash::{BuildHasher, RandomState},
    io, thread,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use object_store::{ObjectStore, PutMode, PutResult, path::Path};

use super::{
    BucketArchive,
    note_state::{PAUSE, THROTTLED_WRITES},
    with_root_cause,
};
use crate::archive::{
    Archive,
    bucket_answers::{has_checksum_of, is_not_implemented, is_throttled},
    patience::SILENCE,
};

/// A call gets at least this long. Then it is dropped, and its connection with it.
const SHORTEST_LIMIT: Duration = Duration::from_secs(1);
/// A call may be this many times slower than the last that worked.
const SLOWDOWN: u32 = 4;

/// Two processes that were resumed from one snapshot have the same stamps and the same state of any
/// generator. They differ in the time, and most often in what the kernel draws.
pub(super) fn nonce() -> u64 {
    let mut entropy = [0; 8];
    getrandom::fill(&mut entropy).ok();
    RandomState::new().hash_one((entropy, SystemTime::now()))
}

/// One replacement of a note.
pub(super) struct Writing<'a> {
    pub bucket: &'a BucketArchive,
    pub name: &'a str,
    pub old: Option<&'a Bytes>,
    pub new: &'a Bytes,
    pub was_throttled: bool,
    /// Whether the server has refused the credentials, which no waiting mends.
    pub is_forbidden: bool,
}

/// What a read has shown.
enum Found {
    Old(PutMode),
    New,
    Other,
}

impl Writing<'_> {
    /// Returns whether the note was replaced. It begins no attempt once its `patience` has run out.
    pub fn run(mut self, patience: Duration) -> io::Result<bool> {
        let end = Instant::now() + patience;
        let last = self.bucket.notes.lock().last.take();
        let last = last.filter(|(name, note, _)| name == self.name && Some(note) == self.old);
        let mut outcome = self.attempt(last.map(|(.., unchanged)| unchanged));
        while outcome.is_err() && !self.is_forbidden && Instant::now() < end {
            outcome = self.attempt(None);
            if outcome.is_err() {
                thread::sleep(PAUSE);
            }
        }
        let throttled = &mut self.bucket.notes.lock().throttled;
        *throttled = match self.was_throttled {
            true => (*throttled + 1).min(2 * THROTTLED_WRITES),
            false => throttled.saturating_sub(1),
        };
        outcome
    }

    /// After an error the outcome is still unknown.
    fn attempt(&mut self, unchanged: Option<PutMode>) -> io::Result<bool> {
        let unchanged = match unchanged.map_or_else(|| self.read(), |it| Ok(Found::Old(it)))? {
            Found::Old(unchanged) => unchanged,
            found => return Ok(matches!(found, Found::New)),
        };
        use object_store::Error::{AlreadyExists, PermissionDenied, Precondition, Unauthenticated};
        let (is_refused, failure) = match self.put(unchanged) {
            Ok(Ok(answer)) if has_checksum_of(&answer, self.new) => {
                self.remember(PutMode::Update(answer.into()));
                return Ok(true);
            }
            Ok(Ok(_)) => (false, super::put_that_does_not_come_back()),
            Ok(Err(error)) => {
                self.was_throttled |= is_throttled(&error);
                self.is_forbidden =
                    matches!(error, PermissionDenied { .. } | Unauthenticated { .. });
                let is_refused = matches!(error, Precondition { .. } | AlreadyExists { .. });
                (is_refused || is_not_implemented(&error), with_root_cause(error))
            }
            Err(too_slow) => (false, too_slow),
        };
        match self.read() {
            // A note that no vote waits for may be at a server that refuses even a true condition.
            Ok(Found::Old(_)) if is_refused && !self.bucket.keeps_conditions() => {
                self.bucket.put(self.name, self.new.clone()).map(|()| true)
            }
            Ok(Found::Old(_)) | Err(_) => Err(failure),
            Ok(found) => Ok(matches!(found, Found::New)),
        }
    }

    fn put(&self, condition: PutMode) -> io::Result<object_store::Result<PutResult>> {
        let (bucket, path) = (self.bucket.uploads.clone(), Path::from(self.name));
        let note = self.new.clone();
        let answer =
            self.call(async move { bucket.put_opts(&path, note.into(), condition.into()).await });
        if let Ok(Ok(PutResult { version, .. })) = &answer {
            // A bucket whose versioning is suspended calls its one version "null".
            self.bucket.notes.lock().has_versions = version.as_ref().is_some_and(|it| it != "null");
        }
        answer
    }

    fn read(&self) -> io::Result<Found> {
        let (found, unchanged) =
            self.call(self.bucket.fetch(self.name))?.map_err(with_root_cause)?;
        if found.as_ref() == Some(self.new) {
            self.remember(unchanged);
            return Ok(Found::New);
        }
        if found.as_ref() == self.old {
            return Ok(Found::Old(unchanged));
        }
        // It may be a proxy's page, which only the slower read tells from an object.
        match self.bucket.get(self.name)? == found {
            true => Ok(Found::Other),
            false => Err(io::Error::other("two reads of the note differ")),
        }
    }

    fn remember(&self, unchanged: PutMode) {
        self.bucket.notes.lock().last = Some((self.name.to_owned(), self.new.clone(), unchanged));
    }

    /// The limit doubles when a call outlasts it, so that a server which is only slow is waited for.
    fn call<T: Send + 'static>(
        &self,
        call: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<object_store::Result<T>> {
        let limit = self.bucket.notes.lock().limit.clamp(SHORTEST_LIMIT, SILENCE);
        let began = Instant::now();
        let outcome = self.bucket.wait_at_most(limit, call);
        self.bucket.notes.lock().limit = match &outcome {
            // One quick read must not take back what the puts have needed.
            Ok(_) => (began.elapsed() * SLOWDOWN).max(limit * 7 / 8),
            Err(_) => 2 * limit,
        };
        outcome
    }
}
