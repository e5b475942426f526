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

use bytes::Bytes;
use object_store::{PutMode, PutResult};

use crate::{Archive, format::MAGIC};

/// The object on which the conditions are tried.
const PRESENT: &str = "conditions";
/// What the name of the missing one begins with.
const MISSING: &str = "conditions-ignored-";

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

/// The first flaw of the server behind `bucket`. The outer error is that the trial could not be made.
pub(super) fn run(bucket: &impl Conditional) -> io::Result<Result<(), Flaw>> {
    let [first, second] = [b"1", b"2"].map(|it| Bytes::from([&MAGIC[..], it].concat()));
    let Some(answer) = bucket.put_if(PRESENT, &first, bucket.download(PRESENT)?.1)? else {
        return Ok(Err(Flaw::RefusesTrueCondition));
    };
    let is_first = PutMode::Update(answer.into());
    if bucket.put_if(PRESENT, &second, is_first.clone())?.is_none() {
        return Ok(Err(Flaw::RefusesTrueCondition));
    }

    let (missing, kept) = (unused_name(bucket)?, Some(&second));
    for (name, condition, content, flaw) in [
        (PRESENT, is_first.clone(), kept, Flaw::OverwritesOnIfMatch),
        (PRESENT, PutMode::Create, kept, Flaw::OverwritesOnIfNoneMatch),
        (&missing, is_first, None, Flaw::CreatesOnIfMatch),
    ] {
        let is_taken = bucket.put_if(name, &first, condition)?.is_some();
        if is_taken || bucket.download(name)?.0.as_ref() != content {
            return Ok(Err(flaw));
        }
    }
    let is_taken = bucket.put_if(PRESENT, &first, bucket.download(PRESENT)?.1)?.is_some();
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
