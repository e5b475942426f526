//! Tries every case of a put's conditions that a witness relies on (rule X18).
//!
//! | the object | the condition | the server must |
//! | --- | --- | --- |
//! | is there | `If-Match` with the tag that a get or a put has just given | store it |
//! | is there | `If-Match` with the tag of its former content | refuse, and keep its content |
//! | is there | `If-None-Match` | refuse, and keep its content |
//! | is missing | `If-Match` | refuse, and create nothing |
//!
//! A server that refuses `If-None-Match` for a missing object never gets the first object of the trial.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use object_store::{PutMode, PutResult};

use crate::archive::bucket_answers::not_the_bucket;
use crate::{Archive, Owner, format::MAGIC};

/// What the name of the object begins with on which the conditions are tried. Each validator has
/// its own, so that several can share a prefix.
const PRESENT: &str = "conditions";
/// What the name of the missing one begins with.
const MISSING: &str = "conditions-ignored-";
const SHORTEST_PAUSE: Duration = Duration::from_secs(30);

/// An archive whose puts can have conditions.
pub(super) trait Conditional: Archive {
    /// What is answered for the object `name`, which may still be a proxy's page, and the condition for a put
    /// that it is still so.
    fn download(&self, name: &str) -> io::Result<(Option<Bytes>, PutMode)>;

    /// Puts an object on a `condition`. It is `None` if the server refuses that.
    fn put_if(
        &self,
        name: &str,
        bytes: &Bytes,
        condition: PutMode,
    ) -> io::Result<Option<PutResult>>;
}

/// A case in which a server does wrong.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub(super) enum Flaw {
    #[error("refuses a put whose condition holds")]
    RefusesTrueCondition,
    #[error("ignores If-Match for an object that has changed")]
    OverwritesOnIfMatch,
    #[error("ignores If-None-Match")]
    OverwritesOnIfNoneMatch,
    #[error("ignores If-Match for a missing object")]
    CreatesOnIfMatch,
}

/// What the trials of one server have shown. No verdict spares it the next trial.
#[derive(Default)]
pub(super) struct Trials {
    /// Whether it has ever passed. From then on no replacement goes without a condition.
    pub has_passed: bool,
    /// When the first and the last of a series of trials have left an object behind.
    littered: Option<(Instant, Instant)>,
}

impl Trials {
    /// Whether the last trial has left an object behind so recently that the next must wait. The
    /// pauses double, so a server that stays wrong gets few such objects.
    pub fn pauses(&self) -> bool {
        self.littered.is_some_and(|(first, last)| last.elapsed() < SHORTEST_PAUSE.max(last - first))
    }

    pub fn note(&mut self, verdict: Result<(), Flaw>) {
        let (now, has_littered) = (Instant::now(), verdict == Err(Flaw::CreatesOnIfMatch));
        self.has_passed |= verdict.is_ok();
        self.littered = has_littered.then(|| (self.littered.map_or(now, |it| it.0), now));
    }
}

/// The first flaw of the server behind `bucket`. The outer error is that the trial could not be made.
pub(super) fn run(bucket: &impl Conditional, owner: Owner) -> io::Result<Result<(), Flaw>> {
    let present = &format!("{PRESENT}.{}.{}", owner.node, owner.cluster);
    let [first, second] = [b"1", b"2"].map(|it| Bytes::from([&MAGIC[..], it].concat()));
    let Some(answer) = bucket.put_if(present, &first, bucket.download(present)?.1)? else {
        return Ok(Err(Flaw::RefusesTrueCondition));
    };
    let is_first = PutMode::Update(answer.into());
    if bucket.put_if(present, &second, is_first.clone())?.is_none() {
        return Ok(Err(Flaw::RefusesTrueCondition));
    }

    let (missing, kept) = (unused_name(bucket)?, Some(&second));
    for (name, condition, content, flaw) in [
        (present, is_first.clone(), kept, Flaw::OverwritesOnIfMatch),
        (present, PutMode::Create, kept, Flaw::OverwritesOnIfNoneMatch),
        (&missing, is_first, None, Flaw::CreatesOnIfMatch),
    ] {
        let is_taken = bucket.put_if(name, &first, condition)?.is_some();
        match bucket.download(name)?.0 {
            Some(found) if found == first => return Ok(Err(flaw)),
            found if is_taken || found.as_ref() != content => {
                return Err(not_the_bucket("the answers in the trial do not fit each other"));
            }
            _ => {}
        }
    }
    let is_taken = bucket.put_if(present, &first, bucket.download(present)?.1)?.is_some();
    Ok(is_taken.then_some(()).ok_or(Flaw::RefusesTrueCondition))
}

/// A wrong server creates the object, and the client deletes nothing. So the next trial needs another.
fn unused_name(bucket: &impl Conditional) -> io::Result<String> {
    let mut number = 0_u64;
    loop {
        let name = format!("{MISSING}{number}");
        if bucket.get(&name)?.is_none() {
            return Ok(name);
        }
        number += 1;
    }
}
